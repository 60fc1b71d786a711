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

// Any package can fill in a message, so the types Reportable and Dispensable cannot see to this by themselves.
func TestTheLeaderAnnouncesAndDeletesOnlyWithLeave(t *testing.T) {
	for home, acts := range map[string]string{
		"confirm/reportable.go":  `(Kind|State)(:| =) +"(saved|durable)"|return "(saved|durable)"|pb\.Outcome\{[^}]*\bId:`,
		"collect/dispensable.go": `\b(Drop|Dispensable)(:| =) |[dD]own\.Forget =|Entry_Collect\{|storejob\.Sweep\{`,
	} {
		var found []string
		sources, pattern := os.DirFS(filepath.Join(root, leader)), regexp.MustCompile(acts)
		require.NoError(t, fs.WalkDir(sources, ".", func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(sources, path)
			if pattern.Match(source) {
				found = append(found, path)
			}
			return err
		}))
		require.Equal(t, []string{home}, found, acts)
	}
}
