package slurm_test

import (
	"fmt"
	"os"
	"regexp"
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
kedge run --spares 1 -- sh -ec 'srun -N 1 -n 1 -w n0 true; kedge launch -- srun --nodes=4 "$RING"'`, "n0 n0 n1 n1 n2 n2 n3 n3", "n0 n0 n2 n2 n3 n3 n4 n4")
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
	require.NoError(t, os.Mkdir(s.path("bin"), 0o700))
	require.NoError(t, os.WriteFile(s.path("bin/srun"), []byte(shieldedSrun), 0o700))
	job := s.run("sbatch", "--parsable", "--output=job.out", "--nodes=3", "--wrap",
		`PATH=$PWD/bin:$PATH kedge run --store checkpoints --no-retry 42 -- srun ./rank; status=$?; flock agents.lock true; exit $status`)
	s.await("the end of the job, and of the agents' step by itself", func() bool { return s.state(job) == "FAILED" })
	out := s.read("job.out")
	require.Contains(t, out, "not to be retried")
	// A rank that fails while the machine stalls is rightly not blamed.
	excuses := regexp.MustCompile(`(?m) lost n\d|, and the cluster does not answer$`).FindAllString(out, -1)
	require.NotContains(t, out, fmt.Sprint("launch ", 2+len(excuses)))
	require.Contains(t, s.read("agents.err"), "agent started")
	require.NotContains(t, s.read("agents.err"), "Killed")
}

// shieldedSrun keeps from the agents' srun the signals that kedge run sends when it is slow to
// end. Only the end of its input can then end the step, which holds agents.lock until it has.
const shieldedSrun = `#!/bin/sh
PATH=${PATH#*:}
[ "$1" = --job-name=kedge-agent ] || exec srun "$@"
exec 9>>agents.lock
flock --shared 9
(srun "$@" >>agents.err 2>&1; exit)
exit
`
