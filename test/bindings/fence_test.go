package bindings_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// A second thread of this program opens the output anew for each line, which names its launch. It never calls Kedge again.
const reopener = `
import contextlib, kedge, os, sys, threading, time
def append():
    while True:
        with contextlib.suppress(FileNotFoundError), open(sys.argv[1], "a") as out:
            print(os.environ["KEDGE_FENCE"], file=out)
        time.sleep(0.01)
k = kedge.Client("job")
k.protect_output(sys.argv[1])
k.restore()
open(sys.argv[1], "w").close()
threading.Thread(target=append).start()
`

type reopeners struct {
	t       *testing.T
	cluster *local.Cluster
	path    string
	program string
}

func newReopeners(t *testing.T) reopeners {
	testenv.Need(t, "python3-numpy")
	t.Parallel()
	return reopeners{t, localtest.Up(t, local.Config{Nodes: 2}), filepath.Join(t.TempDir(), "history"), reopener}
}

// launch returns once the program has written.
func (r reopeners) launch(number int) *exec.Cmd {
	argv := append(testenv.Python(r.t), "-c", r.program, r.path)
	cmd := testenv.Command(r.t, argv[0], argv[1:]...)
	cmd.Stderr = os.Stderr
	cmd.Env = append(cmd.Env, "KEDGE_SOCKET="+r.cluster.Socket((number-1)%2), "KEDGE_RANK=0", "KEDGE_SIZE=1",
		fmt.Sprint("KEDGE_RUN=run", number), fmt.Sprint("KEDGE_FENCE=", number), fmt.Sprint("KEDGE_RENEW_OUTPUTS=", number-1), fmt.Sprint("KEDGE_STRAYED=", number-1))
	require.NoError(r.t, cmd.Start())
	r.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	r.await(number, 1)
	return cmd
}

func (r reopeners) lines(launch int) int {
	text, _ := os.ReadFile(r.path) // it may not be there yet
	return strings.Count(string(text), fmt.Sprintln(launch))
}

func (r reopeners) await(launch, more int) {
	want := r.lines(launch) + more
	require.Eventually(r.t, func() bool { return r.lines(launch) >= want }, 2*time.Minute, 10*time.Millisecond)
}

func TestARankThatWasCutOffWritesNothingOnceItIsReplaced(t *testing.T) {
	r := newReopeners(t)
	old := r.launch(1)
	r.launch(2)
	r.await(2, 50)
	require.Zero(t, r.lines(1))

	require.NoError(t, old.Process.Signal(syscall.SIGTERM))
	state, err := old.Process.Wait()
	require.NoError(t, err)
	require.Equal(t, syscall.SIGTERM, state.Sys().(syscall.WaitStatus).Signal(), "a held rank can still be ended")
}

func TestARankThatWasPausedWritesNothingOnceItIsReplaced(t *testing.T) {
	r := newReopeners(t)
	old := r.launch(1)
	require.NoError(t, old.Process.Signal(syscall.SIGSTOP))
	r.launch(2)
	require.NoError(t, old.Process.Signal(syscall.SIGCONT))
	r.await(2, 50)
	require.Zero(t, r.lines(1))
}

// Each first launch protects its output before the way there is made.
func TestARankIsHeldHoweverTheWayToItsOutputIsMade(t *testing.T) {
	for name, c := range map[string]struct {
		mode os.FileMode
		make string
		gone bool // at the second launch's restore
	}{
		"in a common directory":       {os.ModeSticky | 0o777, `os.makedirs(way, exist_ok=True)`, false},
		"twice in a common directory": {os.ModeSticky | 0o777, `os.makedirs(way, exist_ok=True)`, true},
		"by a link elsewhere":         {0o700, `os.path.exists(way) or os.symlink(os.environ["ELSEWHERE"], way)`, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReopeners(t)
			elsewhere, err := os.MkdirTemp("", "elsewhere")
			require.NoError(t, err)
			t.Cleanup(func() { os.RemoveAll(elsewhere) })
			require.NoError(t, os.Chmod(filepath.Dir(r.path), c.mode))
			r.path = filepath.Join(filepath.Dir(r.path), "way", "history")
			r.program = strings.Replace(reopener, "k.restore()\n",
				fmt.Sprintf("k.restore()\nway, os.environ['ELSEWHERE'] = os.path.dirname(sys.argv[1]), %q\n%s\n", elsewhere, c.make), 1)
			r.launch(1)
			if c.gone {
				require.NoError(t, os.Rename(filepath.Dir(r.path), filepath.Dir(r.path)+".old"))
			}
			r.launch(2)
			r.await(2, 50)
			require.Zero(t, r.lines(1))
		})
	}
}

func TestARankIsHeldIfTheTopDirectoryTakesNoClaim(t *testing.T) {
	r := newReopeners(t)
	r.launch(2)
	claims, err := filepath.Glob(filepath.Join(r.path, "../../.kedge-launch-*"))
	require.NoError(t, err)
	require.Len(t, claims, 1)
	require.NoError(t, os.Symlink("nowhere", claims[0]+".link")) // which Kedge does not follow
	require.NoError(t, os.Rename(claims[0]+".link", claims[0]))
	r.launch(3)
	r.await(3, 50)
	require.Zero(t, r.lines(2))
}

// The second launch has a claim of its own to make, and goes on protecting its output when the third has made one.
func TestAReplacedRankDoesNotTakeTheClaimBack(t *testing.T) {
	r := newReopeners(t)
	r.program = strings.Replace(reopener, "        time.sleep(0.01)\n", "        time.sleep(0.01)\n        k.protect_output(sys.argv[1])\n", 1)
	r.launch(2)
	r.launch(3)
	r.await(3, 50)
	require.Zero(t, r.lines(2))
}

func TestARankThatWasPausedPastItsLeaseGoesOn(t *testing.T) {
	r := newReopeners(t)
	rank := r.launch(1)
	require.NoError(t, rank.Process.Signal(syscall.SIGSTOP))
	time.Sleep(6 * time.Second)
	require.NoError(t, rank.Process.Signal(syscall.SIGCONT))
	r.await(1, 50)
}

func TestARankThatWaitsForSignalsIsHeldAndGetsNoneOfKedges(t *testing.T) {
	r := newReopeners(t)
	waiter := testenv.Compile(t, "cc", "-shared", "-fPIC", "-pthread", "testdata/waiter.c")
	r.program = fmt.Sprintf("import ctypes; ctypes.CDLL(%q)", waiter) + reopener
	old := r.launch(1)
	r.launch(2)
	r.await(2, 50)
	require.Zero(t, r.lines(1))

	require.NoError(t, old.Process.Signal(syscall.SIGWINCH))
	state, err := old.Process.Wait()
	require.NoError(t, err)
	require.Equal(t, int(syscall.SIGWINCH), state.ExitCode())
}

func TestARankWithNoTimersIsToldSo(t *testing.T) {
	r := newReopeners(t)
	cmd := testenv.Command(t, "prlimit", slices.Concat([]string{"--sigpending=8"}, testenv.Python(t), []string{"-c", reopener, r.path})...)
	cmd.Env = append(cmd.Env, "KEDGE_SOCKET="+r.cluster.Socket(0), "KEDGE_FENCE=1")
	out, err := cmd.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "raise `ulimit -i`")
}
