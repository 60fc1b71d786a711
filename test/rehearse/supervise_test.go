package rehearse_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	rehearsal "halyard.example/kedge/internal/run/rehearse"
	"halyard.example/kedge/test/testenv"
)

// The link itself is the job's own, so the two calls that do not follow it are allowed.
func TestASupervisedJobChangesOnlyItsOwnFiles(t *testing.T) {
	if err := rehearsal.CanConfine(); err != nil {
		t.Skip(err)
	}
	work := t.TempDir()
	precious := filepath.Join(t.TempDir(), "precious")
	require.NoError(t, os.WriteFile(precious, nil, 0o600))
	require.NoError(t, os.Symlink(precious, filepath.Join(work, "link")))
	cmd := testenv.Command(t, testenv.Kedge(t), "rehearsal", "supervise", work, work, "sh", "-c",
		`touch own; for path in ./own ./link "$1"; do python3 "$0" "$path"; done; exit 7`, testenv.Path("test", "rehearse", "testdata", "changes.py"), precious)
	cmd.Dir = work
	out, _ := cmd.CombinedOutput()
	require.Equal(t, "./own refused 0 of 15\n./link refused 13 of 15\n"+precious+" refused 15 of 15\n", string(out))
	require.Equal(t, 7, cmd.ProcessState.ExitCode())
}

func TestASupervisedJobGetsItsSignals(t *testing.T) {
	if err := rehearsal.CanConfine(); err != nil {
		t.Skip(err)
	}
	const job = `
import os, signal
child = os.fork()
if not child:
    os.kill(os.getpid(), signal.SIGSTOP)
    os._exit(3 if os.path.exists("continued") else 1)
print(os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1]))
open("continued", "w").close()
os.kill(child, signal.SIGCONT)
print(os.WEXITSTATUS(os.waitpid(child, 0)[1]), flush=True)
os.kill(os.getpid(), signal.SIGTERM)`
	work := t.TempDir()
	cmd := testenv.Command(t, testenv.Kedge(t), "rehearsal", "supervise", work, work, "python3", "-c", job)
	cmd.Dir = work
	out, _ := cmd.CombinedOutput()
	require.Equal(t, "True\n3\n", string(out))
	require.Equal(t, 143, cmd.ProcessState.ExitCode())
}
