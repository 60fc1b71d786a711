package tree

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sourcesWith returns the files under dir, other than tests, in which the pattern is found.
func sourcesWith(t *testing.T, dir, pattern string) (files []string) {
	wanted := regexp.MustCompile(pattern)
	require.NoError(t, fs.WalkDir(os.DirFS(root), dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := os.ReadFile(filepath.Join(root, path))
		if wanted.Match(text) {
			files = append(files, path)
		}
		return err
	}))
	return files
}

func TestOnlyFleetAndHandoverAskWhoIsADonor(t *testing.T) {
	files := sourcesWith(t, "internal", `\.Donor\(\)|\bfleet\.(Donor\b|Node\)\.Donor\b)`)
	require.NotEmpty(t, files)
	for _, file := range files {
		require.Contains(t, []string{leader + "fleet", leader + "handover"}, filepath.Dir(file), "%s must ask the node's role a question", file)
	}
}

// The packages that place, count, repair or drop copies may neither compare two holders' domains nor collect them.
func TestOnlyPlacementDecidesWhetherCopiesAreFarEnoughApart(t *testing.T) {
	const (
		domain = `\.(Get)?Domain\b(\(\))?`
		byHand = `CountDomains\(|` + domain + ` [!=]= [\w.]+` + domain + `|` + domain + `\] = true|(append|Contains)\(\w+, [\w.]+` + domain
	)
	require.NotEmpty(t, sourcesWith(t, leader+"fleet", byHand), "the pattern no longer finds anything")
	dirs := []string{"internal/node"}
	for _, name := range strings.Fields("copies confirm attempts collect repair keepers handover orders recall") {
		dirs = append(dirs, leader+name)
	}
	for _, dir := range dirs {
		require.Empty(t, sourcesWith(t, dir, byHand), "use a placement.Cover")
	}
	counting := sourcesWith(t, leader+"roles", `CountDomains\(`)
	require.Empty(t, slices.DeleteFunc(counting, func(file string) bool { return filepath.Base(file) == "voters.go" }), "use a placement.Cover")
}
