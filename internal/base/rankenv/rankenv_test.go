package rankenv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASlurmStepNamesALaunchUnlessOpenMPIMadeIt(t *testing.T) {
	inStep := func(step string) string {
		t.Setenv("SLURM_STEP_ID", step)
		return Launch()
	}
	t.Setenv("SLURM_JOB_ID", "7")
	t.Setenv("OMPI_COMM_WORLD_SIZE", "")
	require.NotEqual(t, inStep("0"), inStep("1"))

	t.Setenv("OMPI_COMM_WORLD_SIZE", "2")
	require.Equal(t, inStep(""), inStep("1"))
}
