package watched

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each process is sent SIGTERM afterwards, so the signal that ended it tells whether the watcher had killed it.
func TestOnlyThisStoresEarlierLaunchesAreEnded(t *testing.T) {
	store, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(store, link))
	t.Setenv(runVariable, "launch-parent-1")
	t.Setenv("SLURM_JOB_ID", "7")
	cases := []struct {
		run, store, job string
		want            syscall.Signal
	}{
		{"launch-b-1", store, "7", syscall.SIGKILL},
		{"launch-a-1", link, "", syscall.SIGKILL},
		{"launch-b-2", store, "7", syscall.SIGTERM},
		{"launch-a-1", t.TempDir(), "7", syscall.SIGTERM},
		{"launch-a-1", store, "8", syscall.SIGTERM},
		{"launch-parent-1", store, "7", syscall.SIGTERM},
		{"", store, "7", syscall.SIGTERM},
	}
	var started []*exec.Cmd
	for _, c := range cases {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", "echo; read x")
		cmd.Env = []string{runVariable + "=" + c.run, "KEDGE_STORE=" + c.store, "SLURM_JOB_ID=" + c.job}
		_, err := cmd.StdinPipe()
		require.NoError(t, err)
		ready, err := cmd.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, cmd.Start())
		_, err = ready.Read(make([]byte, 1))
		require.NoError(t, err)
		started = append(started, cmd)
	}
	w := &watcher{greeting: greeting{Run: "launch-b-2", Store: store}}
	require.NoError(t, w.awaitLeavers())
	for i, cmd := range started {
		require.NoError(t, cmd.Process.Signal(syscall.SIGTERM))
		require.EqualError(t, cmd.Wait(), "signal: "+cases[i].want.String(), "%+v", cases[i])
	}
}
