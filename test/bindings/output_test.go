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

	for _, text := range []string{"on", "1\n2\n3\n"} {
		_, err = resume(text)
		require.ErrorIs(t, err, client.ErrMismatch)
		wantText(t, path, text)
	}
	_, err = resume("")
	require.NoError(t, err, "a file that was moved away")
	_, err = resume("a new one, from a run that died\n")
	require.NoError(t, err)
	require.NoFileExists(t, path)
	wantText(t, path+".cut-3", "a new one, from a run that died\n")
}

func openWithOutput(t *testing.T, path string) *client.Client {
	k, err := client.Open(client.Options{Run: rand.Text(), Size: 1, Socket: localtest.Up(t, local.Config{Nodes: 2}).Socket(0)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, k.Close()) })
	require.NoError(t, k.ProtectOutput(path))
	return k
}

func TestAnOutputThatStaysOpenThroughARestoreGoesOnAtItsEnd(t *testing.T) {
	for _, kept := range []string{"kept\n", ""} {
		path := filepath.Join(t.TempDir(), "out")
		k := openWithOutput(t, path)
		save := func() {
			require.NoError(t, k.Checkpoint(1, client.Required))
			_, err := k.Wait(client.Saved, client.Forever)
			require.NoError(t, err)
		}
		if kept == "" {
			save() // before there is a file
		}
		out, err := os.Create(path)
		require.NoError(t, err)
		write := func(text string) {
			_, err := out.WriteString(text)
			require.NoError(t, err)
		}
		if write(kept); kept != "" {
			save()
		}
		write("cut\n")
		_, err = k.Restore()
		require.NoError(t, err)
		write("again\n")
		require.NoError(t, out.Close())
		wantText(t, path, kept+"again\n")
		wantText(t, path+".cut-1", "cut\n")
	}
}

func TestAnOutputThatIsRewrittenIsRefusedEarly(t *testing.T) {
	path := filepath.Join(t.TempDir(), "frames")
	k := openWithOutput(t, path)
	for step, text := range []string{"old", "rotated", "rotated, and appended", "count=1; the first frame", "count=1; the first frame", "count=2; the first frame, the second"} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		if err := k.Checkpoint(int64(step), client.Required); step < 5 {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "rewritten")
		}
	}
}

// strace stands in for a file server that takes 3 s to stat the output, which the program holds open.
func TestASlowFileSystemCostsACheckpointAndNotTheJob(t *testing.T) {
	const python = `
import kedge, numpy, os, sys
with kedge.Client("job", max_stall_s=0.1) as k:
    k.protect("u", u := numpy.ones(1 << 19))
    k.protect_output(sys.argv[1])
    os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
    for step in 1, 2:
        assert not k.checkpoint(step) and "did not answer" in k.status().skip_reason and k.status().pause_s < 2, k.status()
    k.unprotect(sys.argv[1])
    k.checkpoint(3)  # it looks at every descriptor, if it may write-protect
    assert k.status().pause_s < 2, k.status()
`
	testenv.Need(t, "openmpi-bin", "python3-numpy", "strace")
	path := filepath.Join(t.TempDir(), "out")
	slow := []string{"strace", "-f", "-o", os.DevNull, "-P", path, "-e", "inject=%fstat:delay_exit=3000000"}
	testenv.Output(t, testenv.MPIRun(t, localtest.Up(t, local.Config{Nodes: 2}).Dir(), 1, slices.Concat(slow, testenv.Python(t), []string{"-c", python, path})...))
}

func TestAMarkOfRelease020IsALength(t *testing.T) {
	cluster, path := localtest.Up(t, local.Config{Nodes: 2}), filepath.Join(t.TempDir(), "out")
	require.NoError(t, os.WriteFile(path, []byte("one\ntwo\n"), 0o600))
	for _, protect := range []func(*client.Client) error{
		func(k *client.Client) error { length := int64(4); return k.ProtectSame(path, &length) },
		func(k *client.Client) error { return k.ProtectOutput(path) },
		func(k *client.Client) error { return k.ProtectOutput(path) },
	} {
		k, err := client.Open(client.Options{Run: rand.Text(), Size: 1, Socket: cluster.Socket(0)})
		require.NoError(t, err)
		require.NoError(t, protect(k))
		if _, err = k.Restore(); !errors.Is(err, client.ErrNone) {
			require.NoError(t, err)
			wantText(t, path, "one\n")
		}
		require.NoError(t, k.Checkpoint(1, client.Required))
		_, err = k.Wait(client.Saved, client.Forever)
		require.NoError(t, errors.Join(err, k.Close()))
	}
}

// The model dies once, with records past its checkpoint. Both ways in the manual must give each record once.
func TestNetCDF(t *testing.T) {
	testenv.Need(t, "openmpi-bin", "python3-netcdf4")
	for _, way := range [][]string{
		{"indexed", "NETCDF3_64BIT_OFFSET"}, {"periods", "NETCDF4"}, {"refused", "NETCDF3_CLASSIC"}, {"refused", "NETCDF4"},
	} {
		t.Run(way[0]+" "+way[1], func(t *testing.T) {
			t.Parallel()
			cluster := localtest.Up(t, local.Config{Nodes: 2})
			testenv.Output(t, testenv.MPIRun(t, cluster.Dir(), 1, append(testenv.Python(t), testdata("netcdf.py"), t.TempDir(), way[0], way[1])...))
		})
	}
}

func wantText(t *testing.T, path, want string) {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, want, string(text))
}
