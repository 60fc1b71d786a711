package launch

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRanksStayWithLocalOutputsOnlyWhileEverySrunFollowsTheList(t *testing.T) {
	job, sorted, spared := []component{{hosts: hostRange("n", 4)}}, []string{"n0", "n1", "n2"}, []string{"n0", "n3", "n2"}
	for _, sorting := range []string{"-n 2 true : -n 1 true", "--nodelist=n1,n2 true"} {
		s := &site{scratch: t.TempDir()}
		t.Setenv("SLURM_HOSTFILE", filepath.Join(s.scratch, hostfileName))
		srun := func(args string, launched []string) error {
			_, err := keepOrder(strings.Fields(args), job, launched, s.scratch)
			return err
		}
		s.localOutputs.Store(true)
		require.NoError(t, srun("-n 1 -w n1 true", sorted))
		require.False(t, s.ranksMustStay(), "nothing is known of the script's launcher")
		require.NoError(t, srun("-N 3 true", spared))
		require.True(t, s.ranksMustStay())
		s.localOutputs.Store(false)
		require.False(t, s.ranksMustStay())
		s.localOutputs.Store(true)
		if strings.Contains(sorting, " : ") {
			require.ErrorIs(t, srun(sorting, spared), errOutOfOrder)
			require.False(t, s.ranksMustStay())
		} else {
			require.NoError(t, srun(sorting, spared))
			require.True(t, s.ranksMustStay())
		}
		require.NoError(t, srun(sorting, sorted))
		require.False(t, s.ranksMustStay())
	}
}

func TestADistributionYieldsToAListThatIsOutOfOrder(t *testing.T) {
	scratch, job, spared := t.TempDir(), []component{{hosts: hostRange("n", 4)}}, []string{"n0", "n3", "n2"}
	t.Setenv("SLURM_HOSTFILE", filepath.Join(scratch, hostfileName))
	s := &site{scratch: scratch}
	s.localOutputs.Store(true)
	args, err := keepOrder(strings.Fields("-m block:cyclic true"), job, []string{"n0", "n1", "n2"}, scratch)
	require.NoError(t, err)
	require.Equal(t, strings.Fields("-m block:cyclic true"), args)
	require.True(t, s.ranksMustStay())
	args, err = keepOrder(strings.Fields("-m block:cyclic true"), job, spared, scratch)
	require.NoError(t, err)
	_, hosts, err := placeStep(args, job, spared, scratch)
	require.NoError(t, err)
	require.Equal(t, spared, hosts)
}

func TestOnlyTheSameScriptInTheSameAllocationInheritsThatRanksStay(t *testing.T) {
	next := func(job, script string, stayed uint64) *site {
		t.Setenv("SLURM_JOB_ID", job)
		return &site{Config: &Config{Command: []string{"sh", script}}, scratch: t.TempDir(), stayed: stayed}
	}
	id := next("1", "a", 0).scriptID()
	require.Zero(t, next("1", "a", 0).stayingScript())
	require.Equal(t, id, next("1", "a", id).stayingScript())
	require.False(t, next("2", "a", id).ranksMustStay())
	require.False(t, next("1", "b", id).ranksMustStay())
}

func TestAnSrunWithItsOwnHostsKeepsThemAfterASpare(t *testing.T) {
	scratch, job := t.TempDir(), []component{{hosts: hostRange("n", 4)}}
	t.Setenv("SLURM_HOSTFILE", filepath.Join(scratch, hostfileName))
	for _, launched := range [][]string{{"n0", "n1", "n2"}, {"n0", "n3", "n2"}} {
		for _, own := range []string{"--nodelist=n0,n2 true", "-n 2 -w n2,n0 true"} {
			args, err := keepOrder(strings.Fields(own), job, launched, scratch)
			require.NoError(t, err)
			args, hosts, err := placeStep(args, job, launched, scratch)
			require.NoError(t, err)
			require.Equal(t, strings.Fields(own), args)
			require.Nil(t, hosts)
		}
	}
}

func TestAnMpirunIsNotTrustedToFollowTheList(t *testing.T) {
	job, sorted, spared := []component{{hosts: hostRange("n", 4)}}, []string{"n0", "n1", "n2"}, []string{"n0", "n3", "n2"}
	const plain, mpirun = "true", "--nodes=2 --nodelist=n2,n3 /usr/bin/orted -mca ess slurm"
	script := func(launched []string, sruns ...string) (stay bool, err error) {
		s := &site{Config: &Config{}, scratch: t.TempDir()}
		s.localOutputs.Store(true)
		t.Setenv("SLURM_HOSTFILE", filepath.Join(s.scratch, hostfileName))
		for _, args := range sruns {
			_, err = keepOrder(strings.Fields(args), job, launched, s.scratch)
		}
		return s.ranksMustStay(), err
	}
	stay, err := script(sorted, plain, mpirun)
	require.NoError(t, err)
	require.False(t, stay)
	_, err = script(spared, mpirun)
	require.ErrorIs(t, err, errOutOfOrder)
	stay, err = script(spared, plain, mpirun)
	require.ErrorIs(t, err, errOutOfOrder)
	require.False(t, stay)
}

func TestAnSrunMayNotSortItsOwnHostsOutOfTheirSlots(t *testing.T) {
	scratch, job, spared := t.TempDir(), []component{{hosts: hostRange("n", 4)}}, []string{"n0", "n3", "n2"}
	file, err := writeHosts(scratch, hostfileName, spared)
	require.NoError(t, err)
	t.Setenv("SLURM_DISTRIBUTION", "arbitrary")
	for options, refused := range map[string]bool{
		"-w " + file: false, "-m block -w n[0,3]": false, "-m block -w " + file: true, "-m cyclic -F " + file: true, "-m block -w n[2-3]": true,
	} {
		_, err := keepOrder(strings.Fields(options+" true"), job, spared, scratch)
		require.Equal(t, refused, err != nil, options)
		require.Equal(t, refused, (&site{scratch: scratch}).takeRefusal(), options)
	}
}
