package outputs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
)

func TestPatterns(t *testing.T) {
	for _, text := range []string{"", "dir/", "a\nb", "\xff", "log={step} ", "*.txt", "{rank}.{rank}", "{rank:0}", "{rank:9}", "{rank", strings.Repeat("n", 251)} {
		require.Equal(t, errcode.Invalid, errcode.CodeOf(Check([]string{text}, false)), text)
	}
	require.ErrorContains(t, Check([]string{"log"}, true), "--watch")
	require.Equal(t, []string{"/job/100%d $HOME=1"}, pattern("100%d $HOME=1").names("/job", 2))
	require.Equal(t, []string{"/out/000.txt", "/out/001.txt"}, pattern("/out/{rank:3}.txt").names("/job", 2))
}

// enrol does as a rank does, for a file with some rows.
func enrol(t *testing.T, roll, name string) {
	require.NoError(t, os.MkdirAll(roll, 0o700))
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
	roll, name := filepath.Join(t.TempDir(), "roll"), filepath.Join(t.TempDir(), "out")
	enrol(t, roll, name)
	k, err := New(roll, nil)
	require.NoError(t, err)
	for _, header := range []string{"one\n", "ro", "two\n"} {
		require.NoError(t, k.SetAside(t.Context(), 1, Epoch{}))
		require.NoError(t, os.WriteFile(name, []byte(header), 0o600))
		require.NoError(t, os.RemoveAll(filepath.Dir(roll))) // the store is down
	}
	require.NoError(t, k.PutInPlace(t.Context(), "run", Epoch{}))
	for ending, text := range map[string]string{"": "rows\n", ".cut-1": "one\n", ".cut-2": "two\n"} {
		wantText(t, name+ending, text)
	}
}

func TestAnOutputThatTheJobNoLongerHasComesBackAndIsForgotten(t *testing.T) {
	roll, name := t.TempDir(), filepath.Join(t.TempDir(), "out")
	enrol(t, roll, name)
	k, err := New(roll, nil)
	require.NoError(t, err)
	require.NoError(t, k.SetAside(t.Context(), 1, Epoch{}))
	require.NoFileExists(t, name)
	require.NoError(t, k.ReturnUnused(t.Context()))
	k.striking.Wait()
	wantText(t, name, "rows\n")
	require.Empty(t, k.named)
}

func TestOnlyAGivenOutputMustBeAFile(t *testing.T) {
	roll, dir := t.TempDir(), t.TempDir()
	for _, name := range []string{dir, dir + "/gone/out"} {
		require.NoError(t, os.Symlink(name, filepath.Join(roll, linkName(name))))
	}
	setAside := func(ctx context.Context, given ...string) error {
		k, err := New(roll, given)
		require.NoError(t, err)
		return k.SetAside(ctx, 1, Epoch{})
	}
	require.NoError(t, setAside(t.Context()))
	require.Equal(t, errcode.Invalid, errcode.CodeOf(setAside(t.Context(), dir)))
	require.NoError(t, os.Remove(dir), "it is still there, and empty")
}

// The descriptor stands for another node's cache of the name.
func TestTheFileThatHadAGivenNameNoLongerHasItsRows(t *testing.T) {
	name := filepath.Join(t.TempDir(), "out")
	require.NoError(t, os.WriteFile(name, []byte("rows\n"), 0o600))
	cached, err := os.Open(name)
	require.NoError(t, err)
	defer cached.Close()
	k, err := New(t.TempDir(), []string{name})
	require.NoError(t, err)
	require.NoError(t, k.SetAside(t.Context(), 1, Epoch{}))
	require.NoError(t, os.Truncate(fmt.Sprint("/proc/self/fd/", cached.Fd()), 0))
	require.NoError(t, k.PutInPlace(t.Context(), "run", Epoch{}))
	wantText(t, name, "rows\n")
}

func TestAFirstLaunchWaitsForTheRoll(t *testing.T) {
	t.Chdir(t.TempDir()) // for the shelter
	roll, name := filepath.Join(t.TempDir(), "store", "roll"), filepath.Join(t.TempDir(), "out")
	k, err := New(roll, nil)
	require.NoError(t, err)
	require.NoError(t, k.SetAside(t.Context(), 1, Epoch{}), "a job with no outputs needs no store")
	k.NoteSaved()
	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.Error(t, k.SetAside(brief, 1, Epoch{}))
	enrol(t, roll, name)
	require.NoError(t, k.SetAside(t.Context(), 1, Epoch{}))
	require.NoFileExists(t, name)
}

// The job has run in a, with its store there too. Each script leaves the store and the working directory that it names.
func TestAJobThatHasMovedKeepsItsOutputsAndACopyLeavesTheOriginals(t *testing.T) {
	for script, c := range map[string]struct{ store, work, aside, stays string }{
		"mv a b":                        {"b/store", "b", "b/out", ""},
		"mv a/store store":              {"store", "a", "a/out", ""},
		"mkdir b; mv a/out b":           {"a/store", "b", "b/out", ""},
		"cp -a a b":                     {"b/store", "b", "b/out", "a/out"},
		"cp -a a/store a/another-store": {"a/another-store", "a", "", "a/out"},
	} {
		t.Run(script, func(t *testing.T) {
			top, err := filepath.EvalSymlinks(t.TempDir())
			require.NoError(t, err)
			rollOf := func(store string) string { return filepath.Join(top, store, RollPrefix+linkName(store)) }
			launch := func(store, work string) *Guard {
				t.Chdir(filepath.Join(top, work))
				k, err := New(rollOf(store), nil)
				require.NoError(t, err)
				require.NoError(t, k.SetAside(t.Context(), 1, Epoch{}))
				return k
			}
			enrol(t, rollOf("a/store"), top+"/a/out")
			require.NoError(t, launch("a/store", "a").PutInPlace(t.Context(), "run", Epoch{}))
			t.Chdir(top)
			require.NoError(t, exec.Command("sh", "-ec", script).Run())
			launch(c.store, c.work)
			if c.aside != "" {
				require.NoFileExists(t, filepath.Join(top, c.aside))
			}
			if c.stays != "" {
				require.FileExists(t, filepath.Join(top, c.stays))
			}
		})
	}
}

// A rank named last month's output, and died before it reached the leader. The next launch has finished that output.
func TestAFormerOutputIsTidiedAtTheEnd(t *testing.T) {
	roll, dir := t.TempDir(), t.TempDir()
	enrol(t, roll, dir+"/out")
	require.NoError(t, os.MkdirAll(dir+"/.out.kedge/0123456789abcdef", 0o700))
	k, err := New(roll, nil)
	require.NoError(t, err)
	require.NoError(t, k.SetAside(t.Context(), 1, Epoch{}))
	require.NoError(t, os.Rename(dir+"/.out.kedge-aside", dir+"/out"))
	require.NoError(t, os.Remove(filepath.Join(roll, linkName(dir+"/out"))))
	require.NoError(t, k.ReturnUnused(t.Context()))
	k.striking.Wait()
	require.NoError(t, k.PutInPlace(t.Context(), "run", Epoch{}))
	require.NoDirExists(t, dir+"/.out.kedge")
	wantText(t, dir+"/out", "rows\n")
}

func TestALaterEpochsOutputIsMovedOnlyOnTheStoresWord(t *testing.T) {
	t.Chdir(t.TempDir()) // for the shelter
	roll, dir := filepath.Join(t.TempDir(), "roll"), t.TempDir()
	name := filepath.Join(dir, "out")
	enrol(t, roll, name)
	require.NoError(t, os.Mkdir(filepath.Join(dir, ".out.kedge"), 0o700))
	require.NoError(t, os.Symlink("3", filepath.Join(dir, ".out.kedge", "0123456789abcdef.epoch")))
	k, err := New(roll, nil)
	require.NoError(t, err)
	k.NoteSaved()
	answer := os.ErrDeadlineExceeded
	epoch := Epoch{Number: 2, Confirm: func(context.Context) error { return answer }}
	require.ErrorIs(t, k.SetAside(t.Context(), 1, epoch), answer)
	require.ErrorIs(t, k.PutInPlace(t.Context(), "run", epoch), answer)
	wantText(t, name, "rows\n")
	answer = nil
	require.NoError(t, k.SetAside(t.Context(), 1, epoch))
	require.NoFileExists(t, name)
}

func TestBashMakesTheNamesFromAPatternsWord(t *testing.T) {
	for _, p := range []pattern{"rows", "STDOUT.{rank:4}", "it's $(a `b`) {rank} !x", "/0/{rank}0"} {
		for _, ranks := range []int{1, 12} {
			out, err := exec.CommandContext(t.Context(), "bash", "-c", `printf '%s\n' `+p.shellWord("/a job", ranks)).Output()
			require.NoError(t, err)
			require.Equal(t, strings.Join(p.names("/a job", ranks), "\n")+"\n", string(out))
		}
	}
}
