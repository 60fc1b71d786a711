package watched

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALaunchClearsOnlyItsOwnJobsScratchFiles(t *testing.T) {
	for name, c := range map[string]struct {
		store, pattern string
		same           bool
	}{
		"the same job":               {"/a", "a.{step}", true},
		"its store has another name": {"/link", "a.{step}", true},
		"its pattern was corrected":  {"/a", "a.{step}.nc", true},
		"a neighbour":                {"/b", "b.{step}", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			begun := func(run, store, pattern string) *watcher {
				patterns := Patterns{Restart: []string{pattern}}
				m, err := patterns.compile()
				require.NoError(t, err)
				w := &watcher{greeting: greeting{Patterns: patterns, Run: run, Owner: ownerOf(store, patterns.Restart)}, matcher: m, saved: &record{Label: "1"}}
				require.NoError(t, os.WriteFile(w.sign("."), nil, 0o600))
				return w
			}
			first, second := begun("launch-a-1", "/a", "a.{step}"), begun("launch-b-1", c.store, c.pattern)
			files := []string{first.unfinished("a.1")}
			for _, path := range files {
				require.NoError(t, os.WriteFile(path, []byte("1"), 0o600))
			}
			_, err := second.prepare(order{})
			require.NoError(t, err)
			require.Equal(t, c.same, first.checkCurrent() != nil)
			for _, path := range files {
				require.Equal(t, c.same, stampOf(path) == stamp{})
			}
		})
	}
}
