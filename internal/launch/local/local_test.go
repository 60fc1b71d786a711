package local_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
)

// follow returns a function that gives a process's state letter, or "" once it has
// exited. It holds the directory open, as a busy machine soon gives the pid to another.
func follow(t *testing.T, pid int) func() string {
	dir, err := os.OpenRoot(fmt.Sprint("/proc/", pid))
	require.NoError(t, err)
	t.Cleanup(func() { dir.Close() })
	return func() string {
		stat, err := dir.ReadFile("stat")
		if _, rest, _ := strings.Cut(string(stat), ") "); err == nil && rest[0] != 'Z' && rest[0] != 'X' {
			return rest[:1]
		}
		return ""
	}
}

func eventually(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 10*time.Millisecond)
}

// The commands as a user types them. Their output is read to its end, which
// would never come if an agent held the pipe.
func TestCommands(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(localtest.Dir(t), "a cluster, with a long name "+strings.Repeat("x", 100))
	command := func(verb string, args ...string) *exec.Cmd {
		return exec.Command(localtest.Binary(t), append([]string{"local", verb, "--dir", dir}, args...)...)
	}
	kedge := func(verb string, args ...string) string {
		t.Helper()
		output, err := command(verb, args...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	refused := func(want, verb string, args ...string) {
		t.Helper()
		output, err := command(verb, args...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), want)
	}
	refused("kedge local up", "kill", "all")
	t.Cleanup(func() { require.NoError(t, local.Down(dir)) })
	kedge("up", "--nodes", "6", "--racks", "3", "--store-rate", "100MB/s", "--memory", "128MiB")
	refused("already up", "up")
	refused("node0 to node5", "kill", "node6")
	cluster, err := local.Open(dir)
	require.NoError(t, err)
	require.Equal(t, cluster.Socket(1)+"\n", kedge("exec", "--rotate", "1", "--", "printenv", "KEDGE_SOCKET"))

	// Rank 3 of 12 belongs on node1, and moves to node3. It is a script with a child.
	rank := command("exec", "--rotate", "2", "--", "sh", "-c", "sleep 600 & echo $!; wait")
	rank.Env = append(os.Environ(), "OMPI_COMM_WORLD_RANK=3", "OMPI_COMM_WORLD_SIZE=12")
	stdout, err := rank.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, rank.Start())
	var pid int
	_, err = fmt.Fscan(bufio.NewReader(stdout), &pid)
	require.NoError(t, err)
	child, agent := follow(t, pid), follow(t, cluster.Pid(3))

	kedge("freeze", "node3")
	eventually(t, func() bool { return child() == "T" && agent() == "T" })
	kedge("thaw", "Rack1")
	eventually(t, func() bool { return child() == "S" })

	marker := func(node int) string { return filepath.Join(cluster.Disk(node), "marker") }
	for node := range 6 {
		require.NoError(t, os.WriteFile(marker(node), nil, 0o600))
	}
	survivor := cluster.Pid(4)
	kedge("kill", "node0")
	kedge("kill", "--wipe", "rack1")
	kedge("kill", "store")
	require.ErrorContains(t, rank.Wait(), "killed")
	require.Empty(t, child())
	for node, alive := range []bool{false, true, false, false, true, true} {
		require.Equal(t, alive, cluster.Pid(node) != 0, node)
	}
	require.FileExists(t, marker(0))
	require.NoFileExists(t, marker(2))

	kedge("start", "all", "store")
	require.Equal(t, survivor, cluster.Pid(4))
	require.NoError(t, cluster.WaitReady(t.Context()))

	frozen := follow(t, survivor)
	kedge("freeze", "node4")
	kedge("down")
	kedge("down")
	require.Empty(t, frozen())
	require.FileExists(t, marker(0))
}

func TestShapesAndReuse(t *testing.T) {
	t.Parallel()
	dir := localtest.Dir(t)
	domains := func(c *local.Cluster) map[string]int {
		answer, err := c.Do(t.Context(), &pb.Command{Verb: pb.Command_STATUS})
		require.NoError(t, err)
		up := map[string]int{}
		for _, node := range answer.GetStatus().GetNodes() {
			if node.GetUp() {
				up[node.GetHello().GetDomain()]++
			}
		}
		return up
	}
	first := localtest.Up(t, local.Config{Dir: dir, RackSizes: []int{3, 1}, Spares: 1})
	require.Equal(t, map[string]int{"rack0": 3, "rack1": 1, "rack2": 1}, domains(first))
	require.Equal(t, []int{3, 0, 1, 2}, first.Placement(4, -1))

	added, err := first.Add(t.Context(), 2, "rack1")
	require.NoError(t, err)
	require.Equal(t, []int{5, 6}, added)
	require.NoError(t, first.WaitReady(t.Context()))
	require.Equal(t, 3, domains(first)["rack1"])

	// A copy of the directory has no hold on the original's processes.
	copied := localtest.Dir(t)
	require.NoError(t, exec.Command("cp", "-r", filepath.Join(dir, "run"), copied).Run())
	require.NoError(t, local.Down(copied))
	require.NotZero(t, first.Pid(0))

	require.NoError(t, first.Down())
	stripe := filepath.Join(first.StoreDir(), "stripe0")
	require.NoError(t, os.Mkdir(stripe, 0o700))
	_, err = local.Up(t.Context(), local.Config{Dir: dir, Binary: localtest.Binary(t), Nodes: 2})
	require.ErrorContains(t, err, "join the stripes")
	require.NoError(t, os.Remove(stripe))
	second := localtest.Up(t, local.Config{Dir: dir, Nodes: 2})
	require.Equal(t, map[string]int{"rack0": 1, "rack1": 1}, domains(second))
}

func TestUpFailsWithTheCauseAndLeavesNothingRunning(t *testing.T) {
	t.Parallel()
	shared, err := local.TempDir("/dev/shm")
	require.NoError(t, err)
	defer os.RemoveAll(shared)
	for want, cfg := range map[string]local.Config{
		"--memory":     {Nodes: 2, Memory: "plenty"},
		"--rate":       {Nodes: 2, StoreRate: "fast"},
		"cannot fill":  {Nodes: 2, Racks: 3},
		"1 to 2048":    {Nodes: 1 << 40},
		"/var/tmp, or": {Nodes: 2, Dir: shared},
	} {
		if cfg.Binary = localtest.Binary(t); cfg.Dir == "" {
			cfg.Dir = localtest.Dir(t)
		}
		_, err := local.Up(t.Context(), cfg)
		require.ErrorContains(t, err, want)
		_, err = local.Open(cfg.Dir)
		require.ErrorContains(t, err, "no local cluster")
	}
}
