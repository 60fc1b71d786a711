package bindings_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// strace fails the output's second sync, and only that, as Linux does.
func TestNoCheckpointCountsOutputWhoseSyncFailed(t *testing.T) {
	const python = `
import kedge, pathlib, sys
def outcome(step):
    with path.open("a") as out:
        print(step, file=out)
    try:
        k.save(step, {}, required=True)
        return k.wait().step
    except kedge.Error as error:
        assert "cannot sync" in str(error), error
with kedge.Client("job") as k:
    path = pathlib.Path(k.output_path(sys.argv[1]))
    with k.load(): pass
    assert [outcome(step) for step in (1, 2, 3, 4)] == [1, None, None, None]
    with k.load() as saved: assert saved.step == 1
    assert outcome(2) == 2
`
	testenv.Need(t, "openmpi-bin", "strace")
	path := filepath.Join(t.TempDir(), "out")
	failing := injecting(path, "fdatasync:error=EIO:delay_exit=300000:when=2")
	testenv.Output(t, testenv.MPIRun(t, localtest.Up(t, local.Config{Nodes: 2}).Dir(), 1, slices.Concat(failing, testenv.Python(t), []string{"-c", python, path})...))
	wantText(t, path, "1\n2\n")
}

// Each launch appends more than one call sums, so the sum has to go on from the restored mark.
func TestAChangeInTheMiddleOfAnOutputIsNoticed(t *testing.T) {
	const step = 900 << 10
	j := newOutputJob(t)
	for range 3 {
		j.resume().add(string(make([]byte, step))).save().end()
	}
	text := make([]byte, 3*step)
	for _, at := range []int{step / 2, 5 * step / 2} {
		other := slices.Clone(text)
		other[at] = 1
		require.NoError(t, os.WriteFile(j.name, other, 0o600))
		j.refuses()
	}
	require.NoError(t, os.WriteFile(j.name, text, 0o600))
	j.resume().end()
}
