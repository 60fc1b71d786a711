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
import kedge, os, sys, threading, time
def append():
    while True:
        with open(sys.argv[1], "a") as out:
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
}

func newReopeners(t *testing.T) reopeners {
	testenv.Need(t, "python3-numpy")
	t.Parallel()
	return reopeners{t, localtest.Up(t, local.Config{Nodes: 2}), filepath.Join(t.TempDir(), "history")}
}

// launch returns once the program has written.
func (r reopeners) launch(number int) *exec.Cmd {
	argv := append(testenv.Python(r.t), "-c", reopener, r.path)
	cmd := testenv.Command(r.t, argv[0], argv[1:]...)
	cmd.Stderr = os.Stderr
	cmd.Env = append(cmd.Env, "KEDGE_SOCKET="+r.cluster.Socket(number-1), "KEDGE_RANK=0", "KEDGE_SIZE=1",
		fmt.Sprint("KEDGE_RUN=run", number), fmt.Sprint("KEDGE_FENCE=", number), fmt.Sprint("KEDGE_RENEW_OUTPUTS=", number-1))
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

func TestARankThatWasPausedPastItsLeaseGoesOn(t *testing.T) {
	r := newReopeners(t)
	rank := r.launch(1)
	require.NoError(t, rank.Process.Signal(syscall.SIGSTOP))
	time.Sleep(6 * time.Second)
	require.NoError(t, rank.Process.Signal(syscall.SIGCONT))
	r.await(1, 50)
}

func TestARankWithNoTimersIsToldSo(t *testing.T) {
	r := newReopeners(t)
	cmd := testenv.Command(t, "prlimit", slices.Concat([]string{"--sigpending=8"}, testenv.Python(t), []string{"-c", reopener, r.path})...)
	cmd.Env = append(cmd.Env, "KEDGE_SOCKET="+r.cluster.Socket(0), "KEDGE_FENCE=1")
	out, err := cmd.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "raise `ulimit -i`")
}
