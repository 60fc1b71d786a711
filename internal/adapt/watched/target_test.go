package watched

import (
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func watcherOf(t *testing.T, p Patterns) *watcher {
	w := newWatcher()
	w.greeting = greeting{Patterns: p, Run: "a-1", Store: "/store", Rank: 1}
	var err error
	w.matcher, err = p.compile()
	require.NoError(t, err)
	t.Cleanup(w.leaveFirst)
	return w
}

func TestForgedNamesAreRefused(t *testing.T) {
	w := watcherOf(t, Patterns{Restart: []string{"r.{step}"}, Output: []string{"out={step}"}})
	link := slice{Path: "r.1/l", Mode: fs.ModeSymlink}
	require.NoError(t, w.matcher.checkNames(&record{Slices: []slice{link, {Path: "r.1/f"}}, Marks: map[string]mark{"out": {}}}))
	for _, path := range []string{"r.1/l/f", "r.1/l/../f", "r.1/../../f", "/r.1/f", "r.1/"} {
		require.Error(t, w.matcher.checkNames(&record{Slices: []slice{link, {Path: path}}}), path)
	}
	require.Error(t, w.matcher.checkNames(&record{Marks: map[string]mark{"r.1/l/../../out": {}}}))
}

func TestARestoreFollowsOnlyLinksThatLeadToSets(t *testing.T) {
	t.Chdir(t.TempDir())
	disk, outside := t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(disk, "rank0"))
	require.NoError(t, os.Symlink(outside, "rank0/r.2"))
	w := watcherOf(t, Patterns{Restart: []string{"rank{rank}/r.{step}"}})
	write := func(root *os.Root, name string) error { return root.WriteFile(name, nil, 0o600) }
	require.NoError(t, w.matcher.inTarget("rank0/r.1", write))
	require.FileExists(t, filepath.Join(disk, "r.1"))
	require.Error(t, w.matcher.inTarget("rank0/r.2/f", write))
	require.NoFileExists(t, filepath.Join(outside, "f"))
}

func TestTheStartNoteOfRelease030IsRead(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("r.0", []byte("input"), 0o600))
	require.NoError(t, os.WriteFile("out", []byte("of a failed launch"), 0o600))
	require.NoError(t, os.WriteFile("r.1", []byte("torn"), 0o600))
	text, err := json.Marshal(map[string]any{"store": "/store", "output": []string{"out"}, "inputs": map[string]int64{"r.0": stampOf("r.0").ModifiedNs}, "lengths": map[string]int64{}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(".kedge-first.json", text, 0o600))
	w := watcherOf(t, Patterns{Restart: []string{"r.{step}"}, Output: []string{"out={step}"}})
	_, _, err = w.firstState(".")
	require.ErrorContains(t, err, "may have written r.1")

	require.NoError(t, os.Remove("r.1"))
	marks, stale, err := w.firstState(".")
	require.NoError(t, err)
	require.Empty(t, stale)
	require.Empty(t, marks, "the output did not exist at the start")
	require.NoFileExists(t, ".kedge-first.json")
}
