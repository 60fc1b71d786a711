package bindings_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

func TestFortranTemporariesThatHaveEndedAreRefused(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	program := testenv.Compile(t, "mpifort", "-O2", "-fno-inline", testdata("temporary.f90"), "-lkedge_fortran")
	cluster := localtest.Up(t, local.Config{Nodes: 2})
	for how, want := range map[string]string{
		"heap": "has been freed", "stack": "has returned", "pointer": "is not contiguous", "plain": "accepted", "records": "accepted",
	} {
		require.Contains(t, testenv.Output(t, testenv.MPIRun(t, cluster.Dir(), 1, program, how)), want, how)
	}
}

func TestFortranArraysThatHaveMovedAreRefused(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	program := testenv.Compile(t, "mpifort", "-O2", "-fopenmp", testdata("moves.f90"), "-lkedge_fortran")
	cluster := localtest.Up(t, local.Config{Nodes: 2})
	const freed = `region "u" has been freed`
	for _, c := range []struct{ how, want string }{
		{"restore", freed}, {"small", freed}, {"medium", freed}, {"large", freed},
		{"stays", "accepted"}, {"again", "accepted"}, {"unprotected", "accepted"},
	} {
		require.Contains(t, testenv.Output(t, testenv.MPIRun(t, cluster.Dir(), 1, program, c.how)), c.want, c.how)
	}
}
