package reshard_test

import (
	"os"
	"path/filepath"
	"testing"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/test/testenv"
)

func python(t testing.TB, cluster *local.Cluster, args ...string) (dir, out string) {
	testenv.Need(t, "python3-pytest", "python3-numpy", "python3-xarray", "python3-netcdf4", "python3-matplotlib")
	line := append(testenv.Python(t), args...)
	cmd := testenv.Command(t, line[0], line[1:]...)
	cmd.Dir = t.TempDir()
	cmd.Env = append(cmd.Env, "PATH="+filepath.Dir(testenv.Kedge(t))+":"+os.Getenv("PATH"), "KEDGE_STORE="+cluster.Store(),
		"TEST_SOCKETS="+cluster.Socket(0)+","+cluster.Socket(1), "MPLBACKEND=agg", "MPLCONFIGDIR="+cmd.Dir)
	return cmd.Dir, testenv.Output(t, cmd)
}

func TestPython(t *testing.T) {
	python(t, up(t, local.Config{Nodes: 2, PlainStore: true}), "-m", "pytest", "-q", "-p", "no:cacheprovider", testenv.Path("test/reshard/testdata/test_arrays.py"))
}

func TestSameInAnyOrder(t *testing.T) {
	python(t, up(t, local.Config{Nodes: 2, PlainStore: true}), "-m", "pytest", "-q", "-p", "no:cacheprovider", testenv.Path("test/reshard/testdata/test_same.py"))
}
