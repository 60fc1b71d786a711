package tree

import (
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// A variable that is left in a job's environment must not change how Kedge behaves. So only
// files with the build tag "lab" may read a switch for tests, and only the benchmark may set one.
func TestAnOrdinaryBuildHasNoSwitchForTests(t *testing.T) {
	aSwitch, exempt := regexp.MustCompile(`KEDGE_TEST\w*`), regexp.MustCompile(`_test\.go$|/tests/|/internal/lab/bench/`)
	behindTag := 0
	for _, dir := range []string{"client", "cmd", "internal", "reader"} {
		require.NoError(t, filepath.WalkDir(filepath.Join(root, dir), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() || exempt.MatchString(path) {
				return err
			}
			text, err := os.ReadFile(path)
			name, built := aSwitch.Find(text), true
			if name != nil && filepath.Ext(path) == ".go" {
				built, err = build.Default.MatchFile(filepath.Split(path))
			}
			if name != nil && built {
				t.Errorf("%s has the switch %s", path, name)
			} else if name != nil {
				behindTag++
			}
			return err
		}))
	}
	require.NotZero(t, behindTag, "the search must find the switch that is known")
}
