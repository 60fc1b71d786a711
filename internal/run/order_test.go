package run

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/adapt/watched"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/run/script"
)

func fourNodes(t *testing.T) slurm.Job {
	t.Setenv("SLURM_JOB_NODELIST", "n[0-3]")
	job, err := slurm.ThisJob()
	require.NoError(t, err)
	return job
}

func TestRanksStayWithLocalOutputsOnlyWhileEveryStepFollowsTheList(t *testing.T) {
	job, sorted, spared := fourNodes(t), []string{"n0", "n1", "n2"}, []string{"n0", "n3", "n2"}
	for l, sorting := range map[mpi.Launcher]string{mpi.Srun: "-n 2 true : -n 1 true", mpi.OpenMPI: "--map-by node true"} {
		s := &site{scratch: t.TempDir()}
		step := func(args string, launched []string) error {
			_, err := script.KeepOrder(l, strings.Fields(args), job, launched, s.scratch)
			return err
		}
		s.localOutputs.Store(true)
		require.NoError(t, step("-n 1 true", sorted))
		require.False(t, s.ranksMustStay(), "nothing is known of the script's launcher")
		require.NoError(t, step("-n 3 true", spared))
		require.True(t, s.ranksMustStay())
		s.localOutputs.Store(false)
		require.False(t, s.ranksMustStay())
		s.localOutputs.Store(true)
		require.NoError(t, step(sorting, sorted))
		require.False(t, s.ranksMustStay())
		require.False(t, s.takeRefusal())
		require.ErrorIs(t, step(sorting, spared), script.ErrOutOfOrder)
		require.True(t, s.takeRefusal())
	}
}

func TestADistributionIsKeptWhileTheListIsInOrder(t *testing.T) {
	scratch, job := t.TempDir(), fourNodes(t)
	s := &site{scratch: scratch}
	s.localOutputs.Store(true)
	args, err := script.KeepOrder(mpi.Srun, strings.Fields("-m block:cyclic true"), job, []string{"n0", "n1", "n2"}, scratch)
	require.NoError(t, err)
	require.Equal(t, strings.Fields("-m block:cyclic true"), args)
	require.True(t, s.ranksMustStay())
}

func TestOnlyTheSameOutputsInTheSameAllocationInheritThatRanksStay(t *testing.T) {
	next := func(job, output string, stayed uint64) *site {
		t.Setenv("SLURM_JOB_ID", job)
		return &site{Config: &Config{Watch: watched.Patterns{Output: []string{output}}}, scratch: t.TempDir(), stayed: stayed}
	}
	id := next("1", "a", 0).scriptID()
	require.Zero(t, next("1", "a", 0).stayingScript())
	require.Equal(t, id, next("1", "a", id).stayingScript())
	require.False(t, next("2", "a", id).ranksMustStay())
	require.False(t, next("1", "b", id).ranksMustStay())
}
