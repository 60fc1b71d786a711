package watched

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The old watcher froze with its order in hand. By the time that it thaws, a later launch has written on.
func TestAThawedWatcherLeavesALaterLaunchsFilesAlone(t *testing.T) {
	t.Chdir(t.TempDir())
	patterns := Patterns{Restart: []string{"r.{step}"}, Output: []string{"history={step}"}}
	begun := func(run string) *watcher {
		w := &watcher{greeting: greeting{Patterns: patterns, Run: run}, saved: &record{Patterns: savedPatterns{patterns.Restart, patterns.OutputFiles()}, Label: "1"}}
		var err error
		w.matcher, err = patterns.compile()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(w.sign("."), nil, 0o600))
		return w
	}
	old, later := begun("launch-a-1"), begun("launch-a-2")
	_, err := later.prepare(order{})
	require.NoError(t, err)
	later.removeSigns()
	for _, path := range []string{"r.2", "history"} {
		require.NoError(t, os.WriteFile(path, []byte("2\n"), 0o600))
	}
	_, err = old.prepare(order{})
	require.ErrorContains(t, err, "a later launch")
	left, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Len(t, left, 2)
	require.FileExists(t, "r.2")
	require.FileExists(t, "history")
}
