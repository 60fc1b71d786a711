//go:build !faketime

package hours

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

var long = flag.Bool("long", false, "also run the tests whose names end in Long")

// frame is what the faketime runtime puts before each write to standard output.
var frame = regexp.MustCompile(`\x00\x00PB`)

const frameBytes = 12 // after the match: a time and a length

// TestHours builds this package's other tests for the simulated clock, and runs each in a process of its own.
func TestHours(t *testing.T) {
	dir := t.TempDir()
	binary := filepath.Join(dir, "hours.test")
	testenv.Output(t, testenv.Command(t, "go", "test", "-c", "-vet=off", "-tags=faketime", "-overlay="+overlay(t, dir), "-o", binary, "."))
	for _, name := range strings.Fields(unframed(testenv.Output(t, testenv.Command(t, binary, "-test.list=.")))) {
		t.Run(strings.TrimPrefix(name, "Test"), func(t *testing.T) {
			if strings.HasSuffix(name, "Long") && !*long {
				t.Skip("give -long")
			}
			t.Parallel()
			cmd := testenv.Command(t, binary, "-test.v", "-test.run=^"+name+"$")
			// With more, one may stop to read the network while another moves the clock.
			cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
			out, err := cmd.CombinedOutput()
			t.Log(unframed(string(out)))
			require.NoError(t, err)
		})
	}
}

// runtimeEdits are made to a copy of runtime/proc.go.
var runtimeEdits = map[string]string{
	// The runtime takes cgo's spare thread for one that runs, and would never move the clock.
	"if !iscgo && cgoHasExtraM && extraMLength.Load() > 0 {": "if iscgo {",
	// The monitor thread wakes at each move of the clock, which doubles the cost.
	`const haveSysmon = GOARCH != "wasm"`: "const haveSysmon = false",
}

func overlay(t *testing.T, dir string) string {
	path := filepath.Join(strings.TrimSpace(testenv.Output(t, testenv.Command(t, "go", "env", "GOROOT"))), "src", "runtime", "proc.go")
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	for old, edited := range runtimeEdits {
		require.True(t, bytes.Contains(source, []byte(old)), "this release of Go no longer has %q", old)
		source = bytes.Replace(source, []byte(old), []byte(edited), 1)
	}
	changed, list := filepath.Join(dir, "proc.go"), filepath.Join(dir, "overlay.json")
	require.NoError(t, os.WriteFile(changed, source, 0o600))
	text, err := json.Marshal(map[string]any{"Replace": map[string]string{path: changed}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(list, text, 0o600))
	return list
}

func unframed(out string) string {
	pieces := frame.Split(out, -1)
	for i := 1; i < len(pieces); i++ {
		pieces[i] = pieces[i][min(frameBytes, len(pieces[i])):]
	}
	return strings.Join(pieces, "")
}
