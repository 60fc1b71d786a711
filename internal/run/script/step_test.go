package script

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/mpi"
)

func TestAStepThatKedgeCannotPlaceIsRefused(t *testing.T) {
	dir := t.TempDir()
	file, err := mpi.WriteHosts(dir, mpi.HostfileName, []string{"n0", "n3"})
	require.NoError(t, err)
	for _, name := range []string{"srun", "mpirun"} { // empty, so that neither could run
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), nil, 0o700))
	}
	t.Setenv("PATH", dir)
	t.Setenv("SLURM_JOB_ID", "")
	t.Setenv(HostfileVariable, file)
	for command, why := range map[string]string{
		"srun -m block -w n[2-3] true":   "remove -w",
		"srun -F hosts true":             "remove -F",
		"srun -n 1 -r 1 true":            "remove --relative",
		"mpirun -machinefile hosts true": "remove -machinefile",
		"mpirun -n 3 true":               "--ranks 3",
		"mpirun -n 1 ./ocean : ./ice":    "its number of ranks",
		"time srun true":                 "straight before",
	} {
		require.ErrorContains(t, Step(strings.Fields(command), false), why)
	}
	require.False(t, HasNote(dir, StepStarted))
}

func TestUnevenBlocksOfFilesAndOfTheModelMustHaveTheSameCPUs(t *testing.T) {
	scratch := t.TempDir()
	t.Setenv("SRUN_CPUS_PER_TASK", "")
	t.Setenv("SLURM_CPUS_PER_TASK", "4")
	step := func(args string) error { return keepFilesWithRanks(scratch, strings.Fields(args)) }
	require.NoError(t, step("-c 2 ./prepare"), "a script may have no step of `kedge files`")
	require.NoError(t, step("./model"))
	require.NoError(t, step("--cpus-per-task=4 /opt/bin/kedge files restore /local/%d"))
	require.NoError(t, step("-n 40000 -c 1 ./analyse"))
	require.ErrorContains(t, step("-c 8 ./model"), "the same -c")
	require.ErrorContains(t, step("-c 1 kedge files save /local/%d"), "the same -c")
}
