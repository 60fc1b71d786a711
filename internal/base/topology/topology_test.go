package topology

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExpand(t *testing.T) {
	hosts, err := Expand("n[008-010,40],r[1-2]g[9-10]a login")
	require.NoError(t, err)
	require.Equal(t, []string{"n008", "n009", "n010", "n40", "r1g9a", "r1g10a", "r2g9a", "r2g10a", "login"}, hosts)
	for _, list := range []string{"n[1-", "n1]", "n[]", "n[3-1]", "n[a-b]", "n[1-99999999999]", "n[1-2000][1-2000]"} {
		_, err := Expand(list)
		require.ErrorContains(t, err, "n[001-032,40]", list)
	}
}

func lookUp(t *testing.T, node, text string) (string, error) {
	file := t.TempDir() + "/topology"
	require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
	return Domain(node, "", file)
}

func TestFilesAsTyped(t *testing.T) {
	for _, text := range []string{
		"n01 rack1\nn02 rack2",
		"\ufeffN02\tRack2 # new\r\n\r\n",
		"\xff\xfen\x000\x002\x00 \x00r\x00a\x00c\x00k\x002\x00",
		"node,rack\n\"n02\",\"rack2\"\n,\n",
		"n[01, 02], n07  rack2\nn02 RACK2",
		"n02.example.org;rack2",
		"n02\u00a0rack2\u200b\u00a0\rn01 rack1",
		"\"n01,n02\", “rack2”,,\n\"\",\"\"",
		"switchname=rack2\u00a0nodes=n02",
		"SwitchName=top Switches=rack[1-2]\nswitchname = rack2 Nodes=n[01-04],\\\n  n09 LinkSpeed=10",
		"BlockName=rack2 Nodes=n[01-04]\nBlockSizes=4,8",
	} {
		for _, node := range []string{"n02", "N02.example.org"} {
			domain, err := lookUp(t, node, text)
			require.NoError(t, err, text)
			require.Equal(t, "rack2", domain, text)
		}
	}
}

func TestDoubtfulFilesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"n01 rack1":                    "n02 is not listed",
		"n02 a\nn[01-03] b":            "n02 is in a and b",
		"# racks\nn02":                 "line 2",
		"n02 rack 2":                   "line 1",
		"n02,r2,row1":                  "line 1",
		"n02, r2, u10":                 "two columns",
		"n02; r2; u10":                 "two columns",
		"n02\tr2\tu10":                 "two columns",
		"n02,rack2 u10\nn03,rack2":     "commas separate",
		"n02,,u10":                     "two columns",
		`n02,"rack2" u10`:              "two columns",
		`n02 "rack2`:                   "two columns",
		"n02,rack2 u10\nn03,rack2 u11": "rack2 is in u10 and u11",
		"n02,Rack A\nn03,Rack B":       "quote a name",
		"rack2 n[01-03]":               "line 1",
		"n[01-03 rack2":                "brackets",
		"Swich=a Nodes=n[1-2]":         "SwitchName=",
	} {
		_, err := lookUp(t, "n02", text)
		require.ErrorContains(t, err, want, text)
	}
}

func TestAQuotedDomainKeepsItsSpaces(t *testing.T) {
	for _, text := range []string{`n1,"Rack A"`, "n1\t'rack\u00a0 a'"} {
		domain, err := lookUp(t, "n1", text)
		require.NoError(t, err, text)
		require.Equal(t, "rack a", domain, text)
	}
}

func TestFlagThenSlurm(t *testing.T) {
	for _, c := range []struct{ flag, address, pattern, want string }{
		{" Rack9", "top.leaf.n1", "switch.switch.node", "rack9"},
		{"", "top.leaf.n1.example.org", "switch.switch.node", "leaf"},
		{"", "top..n1", "switch.switch.node", "top"},
		{"", "b1.n1", "block.node", "b1"},
		{"", "n1", "node", ""},
		{"", "", "", ""},
	} {
		t.Setenv("SLURM_TOPOLOGY_ADDR", c.address)
		t.Setenv("SLURM_TOPOLOGY_ADDR_PATTERN", c.pattern)
		domain, err := Domain("n1", c.flag, "")
		require.Equal(t, c.want, domain)
		require.Equal(t, c.want == "", err != nil)
	}
}
