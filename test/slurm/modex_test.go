package slurm_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// fetchOnDemand has ranks ask for each other's addresses as they need them, as those of
// large jobs do, in a launch that leaves out a dead node.
func fetchOnDemand(t *testing.T, command, after string) {
	if !inNamespaces(t) {
		return
	}
	s := startSlurm(t)
	t.Setenv("OMPI_MCA_pmix_base_async_modex", "1")
	t.Setenv("OMPI_MCA_pmix_base_collect_data", "0")
	require.NoError(t, os.WriteFile(s.path("rank"), []byte("#!/bin/sh\n[ $KEDGE_LAUNCH = 1 ] && echo up >up && exec sleep 1000\nexec $UNCHANGED . 0 10"), 0o700))
	job := s.run("sbatch", "--parsable", "--output=job.out", "--nodes=5", "--nodelist=n[0-4]", "--ntasks-per-node=1", "--no-kill",
		"--wrap", "kedge run --store checkpoints --spares 1 -- "+command)
	s.await("the first launch", func() bool { return s.read("up") != "" })
	s.powerOff("n1")
	s.await("the end", func() bool { return s.read("whole.000010") != "" || s.state(job) != "RUNNING" })
	require.Contains(t, s.read("job.out"), "4 ranks on "+after)
	require.Contains(t, s.read("track"), "\n10 ")
}

func TestAddressesOnDemandAfterASpare(t *testing.T) {
	fetchOnDemand(t, "srun ./rank", "n0, n4, n2, n3")
}

func TestAddressesOnDemandInAScript(t *testing.T) {
	fetchOnDemand(t, "sh -c 'kedge launch -- srun -N 4 ./rank'", "n0, n2, n3, n4")
}
