// Package bindings_test checks each language's interface against real agents.
package bindings_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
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

func TestFortran(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	program := testenv.Compile(t, "mpifort", "-O3", testdata("api.f90"), "-lkedge_fortran")
	cluster := localtest.Up(t, local.Config{Nodes: 3})
	for _, mode := range []string{"save", "restore"} {
		require.Contains(t, testenv.Output(t, testenv.MPIRun(t, cluster.Dir(), 1, program, mode)), mode+" passed")
	}
}

func TestFortranRefusesAnotherCompilersDescriptors(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	program := testenv.Compile(t, "mpicc", testdata("descriptor.c"), "-lkedge_fortran")
	out := testenv.Output(t, testenv.MPIRun(t, localtest.Up(t, local.Config{Nodes: 3}).Dir(), 1, program))
	require.Regexp(t, `^0 \n(-1 .*"u" comes from another compiler.*\n){3}$`, out)
}

// These can only be passed as temporary copies, so they must not compile.
func TestFortranRefusesExpressions(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	for _, argument := range []string{"a", "a + 1", "(a)", "a([1, 3], 1)", "transpose(a)", "2.0"} {
		cmd := testenv.Command(t, "mpifort", "-fsyntax-only", "-ffree-form", "-I"+filepath.Join(testenv.Prefix(t), "include"), "-x", "f95", "-")
		cmd.Stdin = strings.NewReader(fmt.Sprintf("use kedge\ntype(kedge_t) k\nreal a(3, 3)\ncall kedge_protect(k, 'a', %s, ierr)\nend\n", argument))
		out, err := cmd.CombinedOutput()
		if argument == "a" {
			require.NoError(t, err, "%s", out)
		} else {
			require.Contains(t, string(out), "INTENT", argument)
			require.Error(t, err, argument)
		}
	}
}

func TestFortranFollowsTheHeader(t *testing.T) {
	header, module := read(t, "client/c/kedge.h"), read(t, "client/fortran/kedge.f90")
	header, _, _ = strings.Cut(header, "/* For bindings")
	names := regexp.MustCompile(`KEDGE_\w+ = -?\d+|kedge_\w+\(`).FindAllString(header, -1)
	require.Greater(t, len(names), 30)
	for _, name := range names {
		if name == "kedge_protect_array(" || strings.HasPrefix(name, "KEDGE_ORDER") {
			continue // Fortran's kedge_protect knows the array
		}
		require.Regexp(t, `public ::.*\b`+strings.TrimSuffix(name, "(")+`\b`, module)
	}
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

	pytest := testenv.Command(t, python[0], append(python[1:], "-m", "pytest", "-q", "-p", "no:cacheprovider", testenv.Path("client/python/tests"))...)
	pytest.Env = append(pytest.Env, append(cluster.Env(0), replaceAll, "PATH="+filepath.Dir(testenv.Kedge(t))+":"+os.Getenv("PATH"))...)
	t.Log(testenv.Output(t, pytest))
}
