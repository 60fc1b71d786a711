package bindings_test

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// strace fails the output's second sync, and only that, as Linux does.
func TestNoCheckpointCountsOutputWhoseSyncFailed(t *testing.T) {
	const python = `
import kedge, pathlib, sys
path = pathlib.Path(sys.argv[1])
def outcome(step):
    with path.open("a") as out:
        print(step, file=out)
    try:
        k.checkpoint(step, required=True)
        return k.wait().step
    except kedge.Error as error:
        assert "cannot sync" in str(error), error
with kedge.Client("job") as k:
    k.protect_output(path)
    k.restore()
    assert [outcome(step) for step in (1, 2, 3, 4)] == [1, None, None, None]
    assert k.restore().step == 1
    assert outcome(2) == 2
`
	testenv.Need(t, "openmpi-bin", "strace")
	path := filepath.Join(t.TempDir(), "out")
	failing := []string{"strace", "-f", "-o", os.DevNull, "-P", path, "-e", "inject=fdatasync:error=EIO:delay_exit=300000:when=2"}
	testenv.Output(t, testenv.MPIRun(t, localtest.Up(t, local.Config{Nodes: 2}).Dir(), 1, slices.Concat(failing, testenv.Python(t), []string{"-c", python, path})...))
	wantText(t, path, "1\n2\n")
}

// Each launch appends more than one call sums, so the sum has to go on from the restored mark.
func TestAChangeInTheMiddleOfAnOutputIsNoticed(t *testing.T) {
	const step = 900 << 10
	cluster, path := localtest.Up(t, local.Config{Nodes: 2}), filepath.Join(t.TempDir(), "out")
	var text []byte
	launch := func(more int) error {
		k, err := client.Open(client.Options{Run: rand.Text(), Size: 1, Socket: cluster.Socket(0)})
		require.NoError(t, err)
		defer k.Close()
		require.NoError(t, k.ProtectOutput(path))
		if _, err := k.Restore(); err != nil && !errors.Is(err, client.ErrNone) {
			return err
		}
		text = append(text, make([]byte, more)...)
		require.NoError(t, os.WriteFile(path, text, 0o600))
		require.NoError(t, k.Checkpoint(int64(len(text)), client.Required))
		_, err = k.Wait(client.Saved, client.Forever)
		return err
	}
	for range 3 {
		require.NoError(t, launch(step))
	}
	for _, at := range []int{step / 2, 5 * step / 2} {
		other := slices.Clone(text)
		other[at] = 1
		require.NoError(t, os.WriteFile(path, other, 0o600))
		require.ErrorIs(t, launch(0), client.ErrMismatch)
	}
	require.NoError(t, os.WriteFile(path, text, 0o600))
	require.NoError(t, launch(0))
}

func TestAMarkOfRelease030HasThreeWords(t *testing.T) {
	cluster, path := localtest.Up(t, local.Config{Nodes: 2}), filepath.Join(t.TempDir(), "out")
	require.NoError(t, os.WriteFile(path, []byte("one\ntwo\n"), 0o600))
	mark, err := client.MarkOutput(path, 4)
	require.NoError(t, err)
	for i, protect := range []func(*client.Client) error{
		func(k *client.Client) error {
			return k.ProtectSame(path, []int64{mark.Bytes, int64(mark.Sum), int64(mark.Inode)})
		},
		func(k *client.Client) error { return k.ProtectOutput(path) },
		func(k *client.Client) error { return k.ProtectOutput(path) },
	} {
		k, err := client.Open(client.Options{Run: rand.Text(), Size: 1, Socket: cluster.Socket(0)})
		require.NoError(t, err)
		require.NoError(t, protect(k))
		if _, err = k.Restore(); i > 0 {
			require.NoError(t, err)
			wantText(t, path, "one\n")
		}
		require.NoError(t, k.Checkpoint(1, client.Required))
		_, err = k.Wait(client.Saved, client.Forever)
		require.NoError(t, errors.Join(err, k.Close()))
	}
}
