package topology

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzFile has any file give a rack with a name, or an error.
func FuzzFile(f *testing.F) {
	for _, text := range []string{
		"n[1-4],n9 hall/row 1/rack1\n",
		"Racks\nnode;row;rack;pdu\nn1;a;1;p\n\"n[2,3]\";b;1;q\n",
		"n1,rack1,row1\nn2,rack1,row1\n",
		"SwitchName=s1 Nodes=n[1-2]\nSwitchName=top Switches=s[1-2],top\n",
		"BlockName=b1 Nodes=n1\nBlockName=b2 \\\n Nodes=n2\nBlockSizes=1,2\n",
	} {
		f.Add([]byte(text))
	}
	path := filepath.Join(f.TempDir(), "topology")
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		if at, err := Locate("n1", "", path); err == nil {
			require.NotEmpty(t, at.Rack)
			require.NotContains(t, at.Within, "")
		}
	})
}

// FuzzHostList has a list that is taken come back from its folded form, with no name longer than a host's can be.
func FuzzHostList(f *testing.F) {
	f.Add("n[008-011,40],gpu[1-2]a[9-10] login1")
	f.Add(strings.Repeat("n", 300) + "[1-9]")
	f.Add("n[" + strings.Repeat("0", 300) + "1-9]")
	f.Fuzz(func(t *testing.T, list string) {
		hosts, err := Expand(list)
		if err != nil {
			return
		}
		for _, host := range hosts {
			if len(host) > maxNameBytes {
				t.Fatalf("a name has %d bytes", len(host))
			}
		}
		again, err := Expand(Fold(hosts))
		require.NoError(t, err)
		require.Equal(t, hosts, again)
	})
}
