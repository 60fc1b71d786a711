package bindings_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// Each program appends "kept", checkpoints, appends "cut", and restores.
func TestARestoreCutsOutputBack(t *testing.T) {
	const python = `
import kedge, pathlib, sys
path = pathlib.Path(sys.argv[1])
with kedge.Client("job") as k:
    k.protect_output(path)
    k.restore()
    path.write_text("kept\n")
    k.checkpoint(1, required=True)
    k.wait()
    path.write_text("kept\ncut\n")
    k.restore()
`
	testenv.Need(t, "libopenmpi-dev", "gfortran", "python3-numpy")
	for name, program := range map[string][]string{
		"Fortran": {testenv.Compile(t, "mpifort", testdata("output.f90"), "-lkedge_fortran")},
		"Python":  append(testenv.Python(t), "-c", python),
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "the output")
			testenv.Output(t, testenv.MPIRun(t, localtest.Up(t, local.Config{Nodes: 2}).Dir(), 1, append(program, path)...))
			wantText(t, path, "kept\n")
			wantText(t, path+".cut-1", "cut\n")
		})
	}
}

func TestOutputThatChangedBetweenRuns(t *testing.T) {
	cluster, path := localtest.Up(t, local.Config{Nodes: 2}), filepath.Join(t.TempDir(), "out")
	resume := func(text string) (*client.Client, error) {
		if require.NoError(t, os.WriteFile(path, []byte(text), 0o600)); text == "" {
			require.NoError(t, os.Remove(path))
		}
		k, err := client.Open(client.Options{Run: rand.Text(), Size: 1, Socket: cluster.Socket(0)})
		require.NoError(t, err)
		t.Cleanup(func() { _ = k.Close() }) // a later run has replaced it
		require.NoError(t, k.ProtectOutput(path))
		_, err = k.Restore()
		return k, err
	}
	k, err := resume("one\n")
	require.ErrorIs(t, err, client.ErrNone)
	require.NoError(t, k.Checkpoint(1, client.Required))
	_, err = k.Wait(client.Saved, client.Forever)
	require.NoError(t, err)

	for _, text := range []string{"one\ntwo\n", "one\n", "one\nthree\n"} {
		_, err = resume(text)
		require.NoError(t, err)
		wantText(t, path, "one\n")
	}
	wantText(t, path+".cut-1", "two\n")
	wantText(t, path+".cut-2", "three\n")

	_, err = resume("on")
	require.ErrorIs(t, err, client.ErrMismatch)
	wantText(t, path, "on")
	_, err = resume("")
	require.NoError(t, err, "a file that was moved away")
}

func wantText(t *testing.T, path, want string) {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, want, string(text))
}
