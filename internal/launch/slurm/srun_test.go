package slurm

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/mpi"
)

func hostRange(prefix string, n int) (hosts []string) {
	for i := range n {
		hosts = append(hosts, fmt.Sprint(prefix, i))
	}
	return hosts
}

func TestDivide(t *testing.T) {
	plain := Job{{hosts: hostRange("n", 5), spares: 1}}
	packed := Job{{hosts: hostRange("n", 5), spares: 1, perNode: 2, tasks: 10}}
	mixed := Job{{hosts: hostRange("a", 3), spares: 1, perNode: 4}, {hosts: hostRange("b", 1), tasks: 2}}
	for _, c := range []struct {
		job        Job
		args, want string
	}{
		{plain, "true", "[n0 n1 n2 n3 n4] [1 1 1 1]"},
		{plain, "-N2 -n 5 true", "[n0 n1 n2 n3 n4] [3 2]"},
		{plain, "-n 9 true : -n 1 true", "[n0 n1 n2 n3 n4] [3 3 3 1]"},
		{plain, "-n 4 true : --nodes=3 true", "[n0 n1 n2 n3 n4] [4 1 1 1]"},
		{plain, "-N 4 true : -n 1 true", "needs 5 nodes"},
		{plain, "-n 4 true : true", "give each program"},
		{packed, "true", "[n0 n1 n2 n3 n4] [2 2 2 2]"},
		{packed, "-n 3 true : -n 1 true", "[n0 n1 n2 n3 n4] [2 1 1]"},
		{mixed, "true : true", "[a0 a1 b0 a2] [4 4 2]"},
		{mixed, "--het-group=0,1 true", "[a0 a1 b0 a2] [4 4 2]"},
		{mixed, "--het-group 1 true", "[b0 a0 a1 a2] [2]"},
		{mixed, "true : true : true", "the job has 2"},
	} {
		parts, err := divide(strings.Fields(c.args), c.job, 0)
		if err != nil {
			require.ErrorContains(t, err, c.want, c.args)
			continue
		}
		s := shapeOf(c.job, parts)
		require.Equal(t, c.want, fmt.Sprint(s.Names, s.Counts), c.args)
	}
}

// Halyard's 393,216 ranks are more than srun can read from one list.
func TestALongListOfHostsIsCutBetweenNodes(t *testing.T) {
	var hosts, listed []string
	for _, host := range hostRange("n", 2048) {
		hosts = append(hosts, slices.Repeat([]string{host}, 192)...)
	}
	args, _, err := placeStep(strings.Fields("-N 2048 -m block --label true -N 1"), Job{{hosts: hostRange("n", 2050)}}, hosts, t.TempDir())
	require.NoError(t, err)
	for _, p := range mpi.Srun.Programs(args) {
		file, _ := p.Cut("--nodelist")
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		own := strings.Fields(string(text))
		require.LessOrEqual(t, len(own), maxListed)
		require.Zero(t, len(own)%192)
		require.Equal(t, mpi.Program{Options: []string{fmt.Sprint("--ntasks=", len(own)), "--nodelist=" + file, "--distribution=arbitrary", "--label"}, Command: []string{"true", "-N", "1"}}, p)
		listed = append(listed, own...)
	}
	require.True(t, slices.Equal(hosts, listed))
}

func TestAScriptsSrunForEachNodeIsSpread(t *testing.T) {
	scratch, job := t.TempDir(), Job{{hosts: hostRange("n", 4), perNode: 2}}
	for args, want := range map[string]string{
		"true": "n0 n0 n3 n3 n2 n2", "-n 1 true": "n0", "-n 2 true": "n0 n0", "-n 3 true": "n0 n3 n2", "--ntasks-per-node=1 true": "n0 n3 n2",
		"-n 4 --ntasks-per-node=2 true": "n0 n0 n3 n3",
	} {
		_, hosts, err := placeStep(strings.Fields(args), job, strings.Fields("n0 n0 n3 n3 n2 n2"), scratch)
		require.NoError(t, err)
		require.Equal(t, strings.Fields(want), hosts, args)
	}
	job[0].tasks = 8
	_, hosts, err := placeStep(strings.Fields("--ntasks-per-node=1 true"), job, strings.Fields("n0 n0 n3 n3 n2 n2"), scratch)
	require.NoError(t, err)
	require.Len(t, hosts, 6)
}

func TestADistributionWithinNodesIsKept(t *testing.T) {
	job, launched := Job{{hosts: hostRange("n", 4)}}, []string{"n0", "n0", "n3", "n3", "n2"}
	for _, c := range []struct{ env, args, want string }{
		{"", "-m block:block true", "block:block"},
		{"block:cyclic", "--distribution=*:*:fcyclic,Pack true", "block:*:fcyclic"},
		{"cyclic:block", "true", "block:block"},
		{"", "-mplane=4 true", "block:block"},
	} {
		t.Setenv("SLURM_DISTRIBUTION", c.env)
		args, hosts, err := placeStep(strings.Fields(c.args), job, launched, t.TempDir())
		require.NoError(t, err)
		require.Equal(t, []string{"--distribution=" + c.want + ",NoPack", "--nodes=3", "true"}, args[2:])
		require.Equal(t, []string{"n0", "n0", "n2", "n2", "n3"}, hosts)
	}
}

func TestRanksAreFittedToUnevenNodes(t *testing.T) {
	require.Equal(t, []int{4, 4, 1}, fit([]int{3, 3, 3}, taskRoom("8(x2),2", 2)))
	require.Equal(t, []int{2, 1, 2}, fit([]int{2, 1, 2}, taskRoom("4(x4)", 0)))
	require.Equal(t, []int{3, 3}, fit([]int{3, 3}, taskRoom("4,1", 0)))
	require.Equal(t, []int{3, 3}, fit([]int{3, 3}, nil))
}

func TestADistributionYieldsToAListThatIsOutOfOrder(t *testing.T) {
	job, spared := Job{{hosts: hostRange("n", 4)}}, []string{"n0", "n3", "n2"}
	args, order := job.FollowList(mpi.Srun, strings.Fields("-m block:cyclic true"), spared)
	require.Equal(t, Listed, order)
	_, hosts, err := placeStep(args, job, spared, t.TempDir())
	require.NoError(t, err)
	require.Equal(t, spared, hosts)
}
