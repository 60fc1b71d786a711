// Package bindings_test checks each language's interface against real agents.
package bindings_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// replaceAll lets a run push out whatever earlier ones saved.
const replaceAll = "KEDGE_REPLACE=9000000000000000000"

func testdata(name string) string { return testenv.Path("test", "bindings", "testdata", name) }

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(testenv.Path(path))
	require.NoError(t, err)
	return string(text)
}

func TestPython(t *testing.T) {
	testenv.Need(t, "python3-numpy", "python3-pytest", "python3-mpi4py", "python3-xarray", "python3-netcdf4")
	cluster := localtest.Up(t, local.Config{Nodes: 3})
	python := testenv.Python(t)
	const oneRankFails = `
import kedge
from mpi4py import MPI
try:
    kedge.Client("pytest", MPI.COMM_WORLD, snapshot="sideways" if MPI.COMM_WORLD.rank == 1 else "")
except kedge.InvalidError as error:
    print(error)
`
	out := testenv.Output(t, testenv.MPIRun(t, cluster.Dir(), 3, append(python, "-c", oneRankFails)...))
	require.Equal(t, 3, strings.Count(out, "rank 1: "), out)

	runPytest(t, cluster, python)
}

// The oldest version that the package declares, and the newest.
func TestOtherPythons(t *testing.T) {
	for _, version := range []string{"3.9", "3.15"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			testenv.Need(t, "python-"+version)
			python := testenv.Python(t)
			python[len(python)-1] = "kedge-python" + version
			runPytest(t, localtest.Up(t, local.Config{Nodes: 3}), python)
		})
	}
}

func runPytest(t *testing.T, cluster *local.Cluster, python []string) {
	pytest := testenv.Command(t, python[0], append(python[1:], "-m", "pytest", "-q", "-p", "no:cacheprovider", testenv.Path("client/python/tests"))...)
	pytest.Env = append(pytest.Env, append(cluster.Env(0), replaceAll, "PATH="+filepath.Dir(testenv.Kedge(t))+":"+os.Getenv("PATH"))...)
	t.Log(testenv.Output(t, pytest))
}
