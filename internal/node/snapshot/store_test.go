package snapshot

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStrayRankCannotJoinAKedgeRun(t *testing.T) {
	noStore, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer noStore.Close()
	launched, byHand := &ownStore{name: "/store", allocation: "launch-A"}, &ownStore{name: "/store"}
	require.ErrorContains(t, launched.check(t.Context(), noStore, "mpirun-7", os.Getpid()), "did not launch it")
	require.NoError(t, launched.check(t.Context(), noStore, "launch-b-1", os.Getpid()), "a script may pass on KEDGE_RUN alone")
	require.NoError(t, byHand.check(t.Context(), noStore, "mpirun-7", os.Getpid()))
}

func TestARankWithNoStoreMustBeOfTheAgentsSlurmJob(t *testing.T) {
	noStore, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer noStore.Close()
	t.Setenv("SLURM_JOB_ID", "8") // the agent's component of job 7
	agent := &ownStore{name: "/store", allocation: "slurm-7.1"}
	for job, admitted := range map[string]bool{"7": true, "8": true, "9": false, "": false} {
		rank := exec.CommandContext(t.Context(), "sh", "-c", "echo; read x")
		rank.Env = []string{"SLURM_JOB_ID=" + job}
		end, err := rank.StdinPipe()
		require.NoError(t, err)
		ready, err := rank.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, rank.Start())
		_, err = ready.Read(make([]byte, 1))
		require.NoError(t, err)
		require.Equal(t, admitted, agent.check(t.Context(), noStore, "srun-7", rank.Process.Pid) == nil, "job %q", job)
		end.Close()
		require.Error(t, rank.Wait())
	}
}
