package outputs

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
)

func TestPatterns(t *testing.T) {
	for _, text := range []string{"", "dir/", "a\nb", "\xff", "log={step} ", "*.txt", "{rank}.{rank}", "{rank:0}", "{rank:9}", "{rank", strings.Repeat("n", 251)} {
		require.Equal(t, errcode.Invalid, errcode.CodeOf(Check([]string{text})), text)
	}
	require.Equal(t, []string{"/job/100%d $HOME=1"}, pattern("100%d $HOME=1").names("/job", 2))
	require.Equal(t, []string{"/out/000.txt", "/out/001.txt"}, pattern("/out/{rank:3}.txt").names("/job", 2))
}

// enrol does as a rank does, for a file with some rows.
func enrol(t *testing.T, roll, name string) {
	require.NoError(t, os.WriteFile(name, []byte("rows\n"), 0o600))
	require.NoError(t, os.Symlink(name, filepath.Join(roll, linkName(name))))
}

func wantText(t *testing.T, path, want string) {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, want, string(text))
}

func TestLaunchesThatNeverRestoreLoseNothing(t *testing.T) {
	roll, name := t.TempDir(), filepath.Join(t.TempDir(), "out")
	enrol(t, roll, name)
	k, err := New(roll, nil, false)
	require.NoError(t, err)
	for _, header := range []string{"one\n", "ro", "two\n"} {
		require.NoError(t, k.SetAside(t.Context(), 1))
		require.NoError(t, os.WriteFile(name, []byte(header), 0o600))
		require.NoError(t, os.RemoveAll(roll)) // the store is down
	}
	require.NoError(t, k.PutInPlace(t.Context(), "run"))
	for ending, text := range map[string]string{"": "rows\n", ".cut-1": "one\n", ".cut-2": "two\n"} {
		wantText(t, name+ending, text)
	}
}

func TestAnOutputThatTheJobNoLongerHasComesBackAndIsForgotten(t *testing.T) {
	roll, name := t.TempDir(), filepath.Join(t.TempDir(), "out")
	enrol(t, roll, name)
	k, err := New(roll, nil, false)
	require.NoError(t, err)
	require.NoError(t, k.SetAside(t.Context(), 1))
	require.NoFileExists(t, name)
	require.NoError(t, k.ReturnUnused(t.Context()))
	wantText(t, name, "rows\n")
	require.Empty(t, k.named)
}

func TestOnlyAGivenOutputMustBeAFile(t *testing.T) {
	roll, dir := t.TempDir(), t.TempDir()
	for _, name := range []string{dir, dir + "/gone/out"} {
		require.NoError(t, os.Symlink(name, filepath.Join(roll, linkName(name))))
	}
	setAside := func(ctx context.Context, given ...string) error {
		k, err := New(roll, given, false)
		require.NoError(t, err)
		return k.SetAside(ctx, 1)
	}
	require.NoError(t, setAside(t.Context()))
	require.Equal(t, errcode.Invalid, errcode.CodeOf(setAside(t.Context(), dir)))
	require.NoError(t, os.Remove(dir), "it is still there, and empty")
}

// The descriptor stands for another node's cache of the name.
func TestTheFileThatHadAGivenNameNoLongerHasItsRows(t *testing.T) {
	name := filepath.Join(t.TempDir(), "out")
	require.NoError(t, os.WriteFile(name, []byte("rows\n"), 0o600))
	cached, err := os.OpenFile(name, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer cached.Close()
	k, err := New(t.TempDir(), []string{name}, false)
	require.NoError(t, err)
	require.NoError(t, k.SetAside(t.Context(), 1))
	require.NoError(t, cached.Truncate(0))
	require.NoError(t, k.PutInPlace(t.Context(), "run"))
	wantText(t, name, "rows\n")
}
