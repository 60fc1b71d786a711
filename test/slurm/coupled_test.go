package slurm_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// loseANode runs a job script whose ranks start on before, and cuts off n1. They must go on on after.
func loseANode(t *testing.T, script, before, after string) {
	if !inNamespaces(t) {
		return
	}
	s := startSlurm(t)
	s.write("job", "#!/bin/sh\n#SBATCH --no-kill\n"+script)
	t.Setenv("KEDGE_STORE", "checkpoints")
	job := s.run("sbatch", "--parsable", "--output=job.out", "job")
	require.Equal(t, [ranks]string(strings.Fields(before)), s.awaitLaunch("the first launch").hosts)
	s.powerOff("n1")
	require.Equal(t, [ranks]string(strings.Fields(after)), s.awaitLaunch("a save on the spare").hosts)
	s.run("scontrol", "update", "NodeName=n1", "State=DOWN", "Reason=off")
	s.finish(job)
}

func TestSrunOfTwoPrograms(t *testing.T) {
	loseANode(t, `#SBATCH --nodes=6 --exclusive
kedge run --spares 1 -- srun -N 3 -n 6 "$RING" : -n 2 "$RING"`, "n0 n0 n1 n1 n2 n2 n3 n4", "n0 n0 n3 n3 n2 n2 n5 n4")
}

func TestAHeterogeneousJob(t *testing.T) {
	loseANode(t, `#SBATCH --nodes=4 --ntasks-per-node=2 --nodelist=n[0-3]
#SBATCH hetjob
#SBATCH --nodes=2 --ntasks-per-node=2 --no-kill
kedge run --spares 1 --requeue -- srun "$RING" : "$RING"`, "n0 n0 n1 n1 n2 n2 n4 n4", "n0 n0 n3 n3 n2 n2 n4 n4")
}

func TestSrunWithNodesInAScript(t *testing.T) {
	loseANode(t, `#SBATCH --nodes=5 --ntasks-per-node=2 --nodelist=n[0-4]
kedge run --spares 1 -- sh -ec 'srun -N 1 -n 1 true; srun --nodes=4 "$RING"'`, "n0 n0 n1 n1 n2 n2 n3 n3", "n0 n0 n4 n4 n2 n2 n3 n3")
}

func TestMPIRunOfTwoPrograms(t *testing.T) {
	loseANode(t, `#SBATCH --nodes=5 --ntasks-per-node=2 --nodelist=n[0-4]
kedge run --spares 1 -- mpirun --allow-run-as-root --bind-to none -n 3 "$RING" : -n 5 "$RING"`, "n0 n0 n1 n1 n2 n2 n3 n3", "n0 n0 n4 n4 n2 n2 n3 n3")
}

// srun must pass on the status of the rank that failed, and not of those that it then killed.
func TestAFinalExitStatus(t *testing.T) {
	if !inNamespaces(t) {
		return
	}
	s := startSlurm(t)
	require.NoError(t, os.WriteFile(s.path("rank"), []byte("#!/bin/sh\n[ $SLURM_PROCID = 1 ] && exit 42; sleep 100"), 0o700))
	job := s.run("sbatch", "--parsable", "--output=job.out", "--nodes=3", "--wrap", "kedge run --store checkpoints --no-retry 42 -- srun ./rank")
	s.await("the end", func() bool { return s.state(job) == "FAILED" })
	require.Contains(t, s.read("job.out"), "--no-retry makes final")
	require.NotContains(t, s.read("job.out"), "launch 2")
	// Slurm may have to kill a rank that it signalled as it started, so only the agents' lines count.
	require.NotRegexp(t, `(?m)^agents: .*Killed`, s.read("job.out"), "the agents' step did not end by itself")
}
