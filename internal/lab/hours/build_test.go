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

var (
	long    = flag.Bool("long", false, "also run the tests whose names end in Long")
	planted = flag.String("planted", "", "FILE=COPY: build with a copy of one file, which has a bug")
)

// frame is what the faketime runtime puts before each write to standard output.
var frame = regexp.MustCompile(`\x00\x00PB`)

const frameBytes = 12 // after the match: a time and a length

// TestHours builds this package's other tests for the simulated clock, and runs each in a process of its own. Arguments after -- are passed on.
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
			cmd := testenv.Command(t, binary, append([]string{"-test.v", "-test.run=^" + name + "$"}, flag.Args()...)...)
			// With more, one may stop to read the network while another moves the clock.
			cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
			out, err := cmd.CombinedOutput()
			t.Log(unframed(string(out)))
			require.NoError(t, err)
		})
	}
}

// edits are made to copies of these files.
var edits = map[string]map[string]string{
	"$GOROOT/src/runtime/proc.go": {
		// The runtime takes cgo's spare thread for one that runs, and would never move the clock.
		"if !iscgo && cgoHasExtraM && extraMLength.Load() > 0 {": "if iscgo {",
		// The monitor thread wakes at each move of the clock, which doubles the cost.
		`const haveSysmon = GOARCH != "wasm"`: "const haveSysmon = false",
		// So does a look at every goroutine, which only checks the runtime itself.
		"grunning := 0\n\tforEachG(": "grunning := 1\n\tfunc(func(*g)) {}(",
	},
	// A campaign keeps its nodes' disks in memory.
	"../../base/medium/medium.go": {"unix.TMPFS_MAGIC:": "0:"},
}

func overlay(t *testing.T, dir string) string {
	root := strings.TrimSpace(testenv.Output(t, testenv.Command(t, "go", "env", "GOROOT")))
	replaced := map[string]string{}
	if *planted != "" {
		original, edited, _ := strings.Cut(*planted, "=")
		replaced[original] = edited
	}
	for name, changes := range edits {
		path := strings.Replace(name, "$GOROOT", root, 1)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for old, edited := range changes {
			require.True(t, bytes.Contains(source, []byte(old)), "%s no longer has %q", path, old)
			source = bytes.Replace(source, []byte(old), []byte(edited), 1)
		}
		replaced[path] = filepath.Join(dir, filepath.Base(path))
		require.NoError(t, os.WriteFile(replaced[path], source, 0o600))
	}
	text, err := json.Marshal(map[string]any{"Replace": replaced})
	require.NoError(t, err)
	list := filepath.Join(dir, "overlay.json")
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
