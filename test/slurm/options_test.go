package slurm_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// Slurm refuses both variables beside the options of the agents' step, and a distribution for sockets beside a list of ranks' hosts.
func TestTheUsersDistributionSurvivesASpare(t *testing.T) {
	if !inNamespaces(t) {
		return
	}
	s := startSlurm(t)
	require.NoError(t, os.WriteFile(s.path("rank"), []byte("#!/bin/sh\n[ $SLURM_PROCID = 0 ] && echo $SLURM_DISTRIBUTION >dealt\nexec $RING"), 0o700))
	job := s.run("sbatch", "--parsable", "--output=job.out", "--nodes=5", "--nodelist=n[0-4]", "--ntasks-per-node=2", "--no-kill", "--wrap",
		"SLURM_EXACT=1 SLURM_NTASKS_PER_GPU=1 kedge run --store checkpoints --spares 1 --ranks 8 -- sh -c 'unset SLURM_NTASKS_PER_GPU; kedge launch -- srun -N 4 -n 8 -m block:block ./rank'")
	s.awaitLaunch("the first launch")
	s.powerOff("n1")
	second := s.awaitLaunch("a save on the spare")
	require.Equal(t, [ranks]string{"n0", "n0", "n2", "n2", "n3", "n3", "n4", "n4"}, second.hosts)
	require.Positive(t, second.from)
	require.Contains(t, s.read("dealt"), "block:block")
	s.run("scontrol", "update", "NodeName=n1", "State=DOWN", "Reason=off")
	s.finish(job)
}
