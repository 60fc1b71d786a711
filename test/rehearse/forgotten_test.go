package rehearse_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

const cured = "with the needed ones put back, the job is exact"

func TestForgottenStateInC(t *testing.T) {
	t.Parallel()
	library := filepath.Join(t.TempDir(), "libdice.so")
	require.NoError(t, os.Rename(testenv.Compile(t, "cc", "-g", "-shared", "-fPIC", "testdata/dice.c"), library))
	// Kedge's own variables are then among the program's.
	model := testenv.Compile(t, "cc", "-g", "-fPIE", "-pie", "testdata/forgets.c", library, "-l:libkedge.a", "-pthread")
	out := rehearse(t, t.TempDir(), nil, 20, cured, "--", model)
	require.Contains(t, out, "did not bring back 4 variables") // neither what was saved, nor the pointer
	for _, line := range []string{`needed +sea\.tide\.phase in forgets\.c`, `needed +seed in roll`, `3\. varies +timer`, `4\. overwritten +scratch`} {
		require.Regexp(t, line, out)
	}
}

func TestForgottenStateThatShowsOnlyAtTheEnd(t *testing.T) {
	t.Parallel()
	out := rehearse(t, t.TempDir(), nil, 20, "tell 11 variables apart", "--", testenv.Compile(t, "cc", "-g", "testdata/counters.c"))
	require.Regexp(t, `1\. needed +steps in counters\.c`, out)
	require.NotContains(t, out, "2. needed")
}

func TestForgottenStateInCxx(t *testing.T) {
	t.Parallel()
	model := testenv.Compile(t, "c++", "-g", "-no-pie", "testdata/forgets.cc")
	require.Regexp(t, `1\. needed +generator in weather`, rehearse(t, t.TempDir(), nil, 20, cured, "--", model))
}

func TestForgottenStateInAStrippedProgram(t *testing.T) {
	t.Parallel()
	model := testenv.Compile(t, "cc", "-s", "testdata/forgets.c", "testdata/dice.c")
	require.Contains(t, rehearse(t, t.TempDir(), nil, 20, "program is stripped", "--", model), "cannot see the stack")
}

func TestAForgottenAllocatable(t *testing.T) {
	t.Parallel()
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	model := testenv.Compile(t, "mpifort", "testdata/forgets.f90", "-lkedge_fortran")
	out := rehearse(t, t.TempDir(), nil, 20, cured, "--", model)
	require.Regexp(t, `1\. needed +age in module ice \(96 B\)`, out)
	require.Contains(t, out, "no debug information")
}

func TestTheLegacyExample(t *testing.T) {
	t.Parallel()
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	source, err := os.ReadFile(testenv.Path("examples/fortran/legacy.f"))
	require.NoError(t, err)
	for _, c := range []struct {
		without string
		status  int
		says    string
	}{{"nothing", 0, "EXACT"}, {"gold", 20, "1. needed      gold in COMMON /fields/"}, {"nsum", 20, "1. possible    nsum in COMMON /means/"}} {
		t.Run("without "+c.without, func(t *testing.T) {
			t.Parallel()
			edited := filepath.Join(t.TempDir(), "legacy.f")
			require.NoError(t, os.WriteFile(edited, regexp.MustCompile(".*'"+c.without+"'.*").ReplaceAll(source, nil), 0o600))
			model := testenv.Compile(t, "mpifort", "-g", "-I"+testenv.Path("examples/fortran"), edited, "-lkedge_fortran")
			rehearse(t, t.TempDir(), nil, c.status, c.says, "--", model)
		})
	}
}

func TestAnIOServerMustBeFlushed(t *testing.T) {
	t.Parallel()
	testenv.Need(t, "openmpi-bin", "libopenmpi-dev")
	model := testenv.Compile(t, "mpicc", "testdata/server.c")
	rehearse(t, t.TempDir(), nil, 0, "EXACT", "--", "mpirun", "-n", "2", model, "flush")
	rehearse(t, t.TempDir(), nil, 20, `output "history" differs`, "--", "mpirun", "-n", "2", model)
}
