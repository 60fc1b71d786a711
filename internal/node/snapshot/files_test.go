package snapshot

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
)

func writeFile(t *testing.T, c *client.Client, name string, data []byte) string {
	t.Helper()
	path, err := c.WritePath(name)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

// requireDeleted waits for a file or directory to lose its last name.
func requireDeleted(t *testing.T, f *os.File) {
	t.Helper()
	defer f.Close()
	waitUntil(t, func() bool {
		var info unix.Stat_t
		return unix.Fstat(int(f.Fd()), &info) == nil && info.Nlink == 0
	})
}

func mustOpen(t *testing.T, path string) *os.File {
	f, err := os.Open(path)
	require.NoError(t, err)
	return f
}

// Not parallel: until its exec, another test's child would hold the directories' locks.
func TestFilesMixWithRegions(t *testing.T) {
	eachMode(t, func(t *testing.T, _, setting string, flags client.Flags) {
		h := newHost(t)
		c, region := open(t, h, client.Options{Snapshot: setting}), random(3*mib+1)
		require.NoError(t, c.Protect("field", region))
		files := map[string][]byte{"ice.nc": random(5*mib + 7), "a b/c/empty": {}, "./a b//small": random(9)}
		var path string
		for name, data := range files {
			path = writeFile(t, c, name, data)
		}
		_, err := c.WritePath("never/written")
		require.NoError(t, err)
		require.NoError(t, c.Unprotect("never/written"))
		written := mustOpen(t, path)
		require.NoError(t, c.Checkpoint(1, flags))
		require.NoFileExists(t, path)
		requireSaved(h, 1, "field", region)
		requireSaved(h, 1, "a b/small", files["./a b//small"])
		require.Len(t, h.outcome(0, 1).Regions, 4)
		requireDeleted(t, written)

		_, err = c.Restore()
		require.NoError(t, err)
		for name, want := range files {
			path, err = c.ReadPath(name)
			require.NoError(t, err)
			got, err := os.ReadFile(path)
			require.NoError(t, err)
			same(t, want, got, name)
		}
		_, err = c.ReadPath("never/written")
		requireError(t, err, client.ErrMismatch, "never/written")
		restored := mustOpen(t, path)
		save(t, c, 2)
		require.Len(t, h.outcome(0, 2).Regions, 1)
		requireDeleted(t, restored)
	})
}

func TestBadFiles(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{})
	require.NoError(t, c.Protect("taken", nil))
	for _, name := range []string{"", "/abs", "../up", "a/../../up", "a\nb", "taken", strings.Repeat("n", 256), strings.Repeat("n/", 600)} {
		_, err := c.WritePath(name)
		require.ErrorIs(t, err, client.ErrInvalid, name)
	}
	path := writeFile(t, c, "kept", []byte("data"))
	link := filepath.Join(filepath.Dir(path), "link")
	require.NoError(t, os.Symlink("kept", link))
	requireError(t, c.Checkpoint(1, 0), client.ErrInvalid, `"link" is a link`)
	require.NoError(t, os.Remove(link))
	save(t, c, 1)
	requireSaved(h, 2, "kept", []byte("data"))

	// A saved name is checked too, since it came from storage.
	saved := h.outcome(0, 2)
	h.locked(func() { saved.Regions[1].Name = "../escaped" })
	_, err := c.Restore()
	requireError(t, err, client.ErrInvalid, "../escaped")
	require.NoFileExists(t, filepath.Join(filesHome(), "escaped"))
}

func TestAFileThatWasAskedForMustBeWritten(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{})
	ask := func(name string) string {
		path, err := c.WritePath(name)
		require.NoError(t, err)
		return path
	}
	ask(".")
	requireError(t, c.Checkpoint(1, 0), client.ErrInvalid, `the path of "."`)
	writeFile(t, c, "ocean", []byte("day 1"))
	ask("./ice")
	require.NoError(t, os.Mkdir(ask("tracers"), 0o700))
	for range 2 {
		requireError(t, c.Checkpoint(1, 0), client.ErrInvalid, `the path of "ice", "tracers", and wrote no file`)
	}

	// The file that the failed call left must not stand in for the next day's.
	ask("ocean")
	writeFile(t, c, "ice", []byte("day 2"))
	requireError(t, c.Checkpoint(2, 0), client.ErrInvalid, `the path of "ocean", and`)
	require.NoError(t, os.WriteFile(filepath.Join(ask("tracers"), "salt"), []byte("day 3"), 0o600))
	save(t, c, 3)
	requireSaved(h, 5, "tracers/salt", []byte("day 3"))

	ask("ice")
	require.ErrorIs(t, c.Skip("no ice"), client.ErrSkipped)
	save(t, c, 4)
}

func TestFileThatChangesAfterTheCallIsNotSaved(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{})
	stillOpen, err := os.OpenFile(writeFile(t, c, "log", []byte("one")), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer stillOpen.Close()
	h.locked(func() {
		h.onBegin = func(context.Context, Request) error {
			_, err := stillOpen.WriteString("two")
			return err
		}
	})
	require.NoError(t, c.Checkpoint(1, 0))
	requireVoid(h, 1, "void", `"log" changed`)
}

func TestNoFilesAreLeftBehind(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	p := startRank(h)
	p.do("malloc a 8")
	written := mustOpen(t, filepath.Dir(p.do("file f 8")))
	sweep()
	require.DirExists(t, written.Name())
	require.NoError(t, p.Process.Kill())
	requireDeleted(t, written)

	c := open(t, h, client.Options{})
	written = mustOpen(t, writeFile(t, c, "f", nil))
	h.stop()
	require.ErrorIs(t, c.Checkpoint(1, 0), client.ErrSkipped)
	requireDeleted(t, written)
}
