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
