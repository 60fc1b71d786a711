package tree

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheOrderOfASaveNamesFunctionsThatExist(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(root, "internal/node/save/doc.go"))
	require.NoError(t, err)
	steps := regexp.MustCompile(`\(([\w/]+\.(?:go|c)): (\w+)\)`).FindAllStringSubmatch(string(text), -1)
	require.NotEmpty(t, steps)
	for _, step := range steps {
		path := step[1]
		if !strings.HasPrefix(path, "client/") {
			path = "internal/" + path
		}
		source, err := os.ReadFile(filepath.Join(root, path))
		require.NoError(t, err)
		defined := regexp.MustCompile(`(?m)^\S.*[ *]` + step[2] + `\(.*\{`).Match(source)
		require.True(t, defined, "%s no longer defines %s; mend the order of a save in internal/node/save/doc.go", path, step[2])
	}
}
