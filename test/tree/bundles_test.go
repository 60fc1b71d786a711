package tree

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A summary lists no bundles, and nor does a record that could not be read. Record's methods answer for those too.
func TestNothingTakesARecordToHaveAFirstBundle(t *testing.T) {
	sources, bare := os.DirFS(filepath.Join(root, "internal")), regexp.MustCompile(`Bundles(\(\))?\[\d+\]`)
	require.NoError(t, fs.WalkDir(sources, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "lab/") {
			return err
		}
		source, err := fs.ReadFile(sources, path)
		require.Empty(t, string(bare.Find(source)), path)
		return err
	}))
}
