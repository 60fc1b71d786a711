// Package node_test runs real agents with default settings on nodes that have limits and neighbours.
package node_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

const patience, tick = time.Minute, 20 * time.Millisecond

// job is two agents with a store of their own. Its rank runs beside the first.
type job struct {
	t      *testing.T
	dir    string
	agents []*exec.Cmd
}

// start runs the agents with disks under nodes. Each command goes through prepare.
func start(t *testing.T, nodes string, prepare ...func(*exec.Cmd)) *job {
	j := &job{t: t, dir: localtest.Dir(t)}
	testenv.NewStore(t, j.dir, "store")
	for _, name := range []string{"a", "b"} {
		cmd := testenv.Command(t, testenv.Kedge(t), "agent", "--store", filepath.Join(j.dir, "store"), "--dir", filepath.Join(nodes, name),
			"--name", name, "--domain", name, "--nodes", "2", "--listen", "127.0.0.1:0", "--socket", filepath.Join(j.dir, name))
		cmd.Stderr = t.Output()
		for _, change := range prepare {
			change(cmd)
		}
		require.NoError(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() }) // the test's end has killed it
		j.agents = append(j.agents, cmd)
	}
	require.Eventually(t, func() bool { return exists(filepath.Join(j.dir, "a")) }, patience, tick)
	return j
}

func exists(pattern string) bool {
	paths, _ := filepath.Glob(pattern)
	return len(paths) > 0
}

func model(t *testing.T) string {
	return testenv.Compile(t, "cc", testenv.Path("test", "node", "testdata", "model.c"))
}

// run returns what the model said. It runs under wrapper, if there is one.
func (j *job) run(stateMiB, checkpoints, lateMiB int, wrapper ...string) string {
	argv := append(wrapper, model(j.t), fmt.Sprint(stateMiB), fmt.Sprint(checkpoints), "0", fmt.Sprint(lateMiB))
	cmd := testenv.Command(j.t, argv[0], argv[1:]...)
	cmd.Env = append(cmd.Env, "KEDGE_SOCKET="+filepath.Join(j.dir, "a"), "KEDGE_STORE="+filepath.Join(j.dir, "store"), "KEDGE_MAX_STALL=60")
	return testenv.Output(j.t, cmd)
}

func TestTheDefaultTakesWhatTheStateNeeds(t *testing.T) {
	t.Parallel()
	const state = 128
	j := start(t, localtest.Dir(t))
	assert.Contains(t, j.run(state, 1, 0), "1 saved")
	for i, bytes := range []int64{state << 20, 0} { // the partner has no ranks
		process, err := procfs.NewProc(j.agents[i].Process.Pid)
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		assert.Less(t, int64(status.VmHWM), sizing.Of(sizing.Job{State: bytes}).Buffers+112<<20) // far less than a fault may take
	}
	assert.Contains(t, j.run(state, 6, 0), "6 saved", "each call comes as soon as the last is saved")
}

// cgroup returns a new memory cgroup's list of processes.
func cgroup(t *testing.T, limit string) string {
	own, err := os.ReadFile("/proc/self/cgroup")
	require.NoError(t, err)
	parent, file := "/sys/fs/cgroup/memory", "memory.limit_in_bytes"
	group := regexp.MustCompile(`(?m):memory:(.*)$`).FindSubmatch(own)
	if group == nil {
		parent, file, group = "/sys/fs/cgroup", "memory.max", regexp.MustCompile(`(?m)^0::(.*)$`).FindSubmatch(own)
	}
	dir, err := os.MkdirTemp(filepath.Join(parent, string(group[1])), "kedge-test")
	if err == nil {
		t.Cleanup(func() { assert.Eventually(t, func() bool { return os.Remove(dir) == nil }, patience, tick) })
		err = os.WriteFile(filepath.Join(dir, file), []byte(limit), 0o600)
	}
	if err != nil {
		t.Skipf("needs a memory cgroup of its own: %v", err)
	}
	return filepath.Join(dir, "cgroup.procs")
}

func TestAJobThatFitsItsCgroupIsNeverKilled(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		state, late int
		want        string
	}{
		"no room for a snapshot": {300, 0, "skipped: .* cgroup .* of its 512 MiB left; give the job more memory"},
		"the job grows":          {128, 280, "1 saved"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			enter := []string{"/bin/sh", "-c", `echo $$ >"$0" && exec "$@"`, cgroup(t, "512M")}
			first := true
			j := start(t, localtest.Dir(t), func(cmd *exec.Cmd) {
				if first {
					cmd.Path, cmd.Args, first = enter[0], append(enter, cmd.Args...), false
				}
			})
			assert.Regexp(t, c.want, j.run(c.state, 1, c.late, enter...))
		})
	}
}

func TestSavingOutlivesTheReaderOfTheLog(t *testing.T) {
	t.Parallel()
	for _, gone := range []bool{false, true} {
		r, w, err := os.Pipe()
		require.NoError(t, err)
		defer r.Close()
		defer w.Close()
		size, err := unix.FcntlInt(w.Fd(), unix.F_GETPIPE_SZ, 0)
		require.NoError(t, err)
		_, err = w.Write(make([]byte, size)) // the first line already finds it full
		require.NoError(t, err)
		if gone {
			r.Close()
		}
		assert.Contains(t, start(t, localtest.Dir(t), func(cmd *exec.Cmd) { cmd.Stderr = w }).run(1, 3, 0), "3 saved")
	}
}

func TestTwoJobsShareTheirNodesWithACleaner(t *testing.T) {
	t.Parallel()
	nodes := localtest.Dir(t)
	one, other := start(t, nodes), start(t, nodes)
	assert.Contains(t, one.run(1, 1, 0), "1 saved")
	require.Eventually(t, func() bool { return os.RemoveAll(filepath.Join(nodes, "b")) == nil }, patience, tick)
	assert.Contains(t, other.run(2, 1, 0), "1 saved")
	require.Eventually(t, func() bool {
		copies, _ := filepath.Glob(filepath.Join(nodes, "b", "*", "bundles", "*.bundle"))
		return len(copies) == 2
	}, patience, tick, "the copy that was removed is made again")
}

func TestCopiesTakeTheFabric(t *testing.T) {
	t.Parallel()
	testenv.Need(t, "iproute2")
	for want, flags := range map[string][]string{"10.8.0.1": nil, "10.9.0.1": {"--network", "eth*"}} {
		argv := append(testenv.Unshare(t), "bash", testenv.Path("test", "node", "testdata", "fabric.sh"), testenv.Kedge(t), model(t), localtest.Dir(t))
		said := testenv.Output(t, testenv.Command(t, "unshare", append(argv, flags...)...))
		assert.Contains(t, said, "1 saved")
		assert.Regexp(t, want+`\]?:7201`, said)
	}
}
