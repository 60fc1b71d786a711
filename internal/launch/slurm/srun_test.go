package slurm

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/supervisor"
)

func hostRange(prefix string, n int) (hosts []string) {
	for i := range n {
		hosts = append(hosts, fmt.Sprint(prefix, i))
	}
	return hosts
}

// slotsFirst returns the nodes with ranks, and then the spares.
func slotsFirst(s supervisor.Shape) []string {
	working := s.SlotNames()
	return append(working, slices.DeleteFunc(s.Names, func(name string) bool { return slices.Contains(working, name) })...)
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
		parts, err := divide(mpi.Srun, strings.Fields(c.args), c.job, 0)
		if err != nil {
			require.ErrorContains(t, err, c.want, c.args)
			continue
		}
		s := shapeOf(c.job, parts, false)
		require.Equal(t, c.want, fmt.Sprint(slotsFirst(s), s.Counts), c.args)
	}
}

func TestAScriptsSrunForEachNodeIsSpread(t *testing.T) {
	scratch, job := t.TempDir(), Job{{hosts: hostRange("n", 4), perNode: 2}}
	for args, want := range map[string]string{
		"true": "n0 n0 n3 n3 n2 n2", "-n 1 true": "n0", "-n 2 true": "n0 n0", "-n 3 true": "n0 n3 n2", "--ntasks-per-node=1 true": "n0 n3 n2",
		"-n 4 --ntasks-per-node=2 true": "n0 n0 n3 n3",
	} {
		step, err := placeStep(strings.Fields(args), job, strings.Fields("n0 n0 n3 n3 n2 n2"), scratch)
		require.NoError(t, err)
		require.Equal(t, strings.Fields(want), step.hosts, args)
	}
	job[0].tasks = 8
	step, err := placeStep(strings.Fields("--ntasks-per-node=1 true"), job, strings.Fields("n0 n0 n3 n3 n2 n2"), scratch)
	require.NoError(t, err)
	require.Len(t, step.hosts, 6)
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
		step, err := placeStep(strings.Fields(c.args), job, launched, t.TempDir())
		require.NoError(t, err)
		require.Equal(t, []string{"--distribution=" + c.want + ",NoPack", "--nodes=3", "true"}, step.args[2:])
		require.Equal(t, []string{"n0", "n0", "n2", "n2", "n3"}, step.hosts)
	}
}

func TestRanksAreFittedToUnevenNodes(t *testing.T) {
	room := func(nodes int, cpus string, cpusPerTask int) []int {
		hosts := hostRange("n", nodes)
		return component{cpus: cpusOf(hosts, cpus)}.taskRoom(hosts, cpusPerTask)
	}
	require.Equal(t, []int{4, 3, 1, 3}, fit([]int{3, 3, 3, 2}, room(4, "8(x2),1,8", 1)))
	require.Equal(t, []int{4, 4, 1}, fit([]int{3, 3, 3}, room(3, "8(x2),2", 2)))
	require.Equal(t, []int{2, 1, 2}, fit([]int{2, 1, 2}, room(4, "4(x4)", 0)))
	require.Equal(t, []int{3, 3}, fit([]int{3, 3}, room(2, "4,1", 0)))
	require.Equal(t, []int{3, 3}, fit([]int{3, 3}, nil))
}

func TestADistributionYieldsToAListThatIsOutOfOrder(t *testing.T) {
	job, spared := Job{{hosts: hostRange("n", 4)}}, []string{"n0", "n3", "n2"}
	args, order := job.FollowList(mpi.Srun, strings.Fields("-m block:cyclic true"), spared)
	require.Equal(t, Listed, order)
	step, err := placeStep(args, job, spared, t.TempDir())
	require.NoError(t, err)
	require.Equal(t, spared, step.hosts)
}
