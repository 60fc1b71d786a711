package launch_test

import (
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

func run(c *local.Cluster, flags string) []string {
	return append([]string{"run", "--dir", c.Dir()}, words(flags, "--")...)
}

func halt(t *testing.T, c *local.Cluster) {
	_, err := c.Do(t.Context(), &pb.Command{Verb: pb.Command_HALT})
	require.NoError(t, err)
}

func TestSparesReplaceAKilledAndAFrozenNode(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{Nodes: 6, Racks: 3})
	j := start(t, run(c, "--spares 2 --ranks 8"), model(t))
	saved := j.awaitSave(1)
	require.NoError(t, c.Wipe("node1"))
	j.awaitSave(2)
	require.GreaterOrEqual(t, j.events.Last(ocean.Started).Step, saved.Step)
	require.NoError(t, c.Freeze("node2"))
	j.awaitSave(3)
	require.Contains(t, j.said(), "launch 3: 8 ranks on node0, node4, node5, node3")
	require.NoError(t, c.Thaw("node2"))

	halt(t, c)
	end := j.wantStopped(c.Store())

	// The same command resumes, with the checkpoint's number of ranks, and drains when it is done.
	j = start(t, run(c, "--spares 2"), model(t, fmt.Sprint("--steps=", end.Step+60), "--every=1", "--pace=20ms"))
	j.wantExit(0)
	require.Equal(t, end.Step, j.events.Events(ocean.Started)[0].Step)
	j.wantExact(j.events.Last(ocean.Finished))
	require.GreaterOrEqual(t, durableStep(t, c.Store()), j.events.Last(ocean.Saved).Step)
}

func TestAFrozenLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{})
	status, err := c.Status(t.Context())
	require.NoError(t, err)
	_, err = c.Add(t.Context(), 1, "rack4")
	require.NoError(t, err)
	j := start(t, run(c, "--spares 1"), model(t))
	j.awaitSave(1)
	require.NoError(t, c.Freeze(status.Leader))
	j.awaitSave(2)
	require.Contains(t, j.said(), "node4 takes the place of "+status.Leader)
	require.NoError(t, j.cmd.Process.Signal(syscall.SIGTERM))
	j.wantStopped(c.Store())
}

func TestWithNoSpareItWaitsForTheNode(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{})
	j := start(t, run(c, ""), model(t))
	j.awaitSave(1)
	require.NoError(t, c.Wipe("node3"))
	j.awaitMessage("waiting for node3 to return")
	require.NoError(t, c.Start(t.Context(), "node3"))
	j.awaitSave(2)
	require.NoError(t, j.cmd.Process.Signal(syscall.SIGTERM))
	j.wantStopped(c.Store())
}

func TestMPIRunUnderLocalExec(t *testing.T) {
	t.Parallel()
	testenv.Need(t, "openmpi-bin")
	c := localtest.Up(t, local.Config{Nodes: 4, Spares: 1})
	j := start(t, words("local exec --dir", c.Dir(), "--", c.Binary()), words("run -- mpirun -n 8"), model(t))
	j.awaitSave(1)
	require.NoError(t, c.Wipe("node2"))
	j.awaitSave(2)
	status, err := c.Status(t.Context())
	require.NoError(t, err)
	connected := map[string]uint32{}
	for _, n := range status.Nodes {
		if n.Up {
			connected[n.Hello.Name] = n.Connected
		}
	}
	require.Equal(t, map[string]uint32{"node0": 2, "node1": 2, "node3": 2, "node4": 2}, connected)
	require.NoError(t, j.cmd.Process.Signal(syscall.SIGUSR1))
	j.wantStopped(c.Store())
}

func TestAHungRunIsRelaunched(t *testing.T) {
	t.Parallel()
	// On a busy machine, a launch may need more than 3 s to start, and is then tried again.
	for flags, want := range map[string]string{"": "stopped by a signal", "--hang-after 3s --max-failures 100": "no rank has called Kedge"} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			c := localtest.Up(t, local.Config{})
			pids := t.TempDir()
			j := start(t, run(c, flags), []string{"sh", "-c", `"$@" & echo $! >"$0/$KEDGE_RANK"; wait $!`, pids}, model(t))
			j.awaitSave(1)
			starts, earlier := len(j.events.Events(ocean.Started)), len(j.said())
			require.NoError(t, syscall.Kill(readPid(t, filepath.Join(pids, "2")), syscall.SIGSTOP))
			j.awaitSave(starts + 1)
			require.Contains(t, j.said()[earlier:], want)
			halt(t, c)
			j.wantStopped(c.Store())
		})
	}
}

func TestANodeThatHoldsUpCommitsIsReplaced(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{Nodes: 4, Spares: 1, AgentArgs: []string{"--attempt-deadline", "2s"}})
	j := start(t, run(c, ""), []string{"env", "SLOW_SOCKET=" + c.Socket(1), os.Args[0]})
	j.wantExit(0)
	require.Contains(t, j.said(), "node1 held up 3 checkpoints in a row")
	require.Contains(t, j.said(), "node4 takes the place of node1")
}

// With SLOW_SOCKET set, the test program is a rank that ends at its first saved
// checkpoint, and that is far too slow on that socket's node.
func TestMain(m *testing.M) {
	if flaw := os.Getenv("FLAW"); flaw != "" {
		flawed(flaw)
		return
	}
	slow := os.Getenv("SLOW_SOCKET")
	if slow == "" {
		m.Run()
		return
	}
	k, err := client.Open(client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer k.Close()
	for step := int64(1); k.Status().Saved.ID == 0; step++ {
		if slow == os.Getenv("KEDGE_SOCKET") {
			time.Sleep(5 * time.Second)
		}
		if err = errors.Join(k.Protect("step", client.Value(&step)), k.Checkpoint(step, 0)); err == nil {
			_, err = k.Wait(client.Saved, client.Forever)
		}
		if err != nil && !errors.Is(err, client.ErrSkipped) {
			log.Panic(err)
		}
	}
}

func TestACrashLoopEndsWithItsCheckpointDurable(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{})
	j := start(t, run(c, ""), []string{"sh", "-c", `"$@"; exit 3`, "sh"}, model(t, "--steps=30", "--stop-at=20"))
	j.wantExit(70)
	require.Regexp(t, `gave up: the job failed 3 times in a row without getting past step 20.*exit status 3`, j.said())
	require.EqualValues(t, 20, durableStep(t, c.Store()))
}

func TestADeadlineStopsTheJob(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{})
	j := start(t, run(c, "--deadline 15s"), model(t))
	j.wantExit(75)
	require.Contains(t, j.said(), "stopping: the deadline is in")
	require.GreaterOrEqual(t, durableStep(t, c.Store()), j.events.Last(ocean.Saved).Step)
}

// The shell stands in for ssh: every host is this machine, with a directory of its own.
func TestAgentsAreStartedOnHostsAndStartedAgain(t *testing.T) {
	t.Parallel()
	dir := localtest.Dir(t)
	testenv.NewStore(t, dir, "the store")
	shell := filepath.Join(dir, "shell")
	require.NoError(t, os.WriteFile(shell, []byte(`here=$(dirname "$0")
export KEDGE_AGENT_DIR="$here/$1" KEDGE_AGENT_SOCKET="$here/$1.sock" KEDGE_AGENT_DOMAIN="rack-$1"
[ -e "$here/$1.pid" ] || echo $$ >"$here/$1.pid"
exec sh -c "$2"
`), 0o600))
	store := filepath.Join(dir, "the store")
	j := start(t, words("run --hosts h[1-4] --store", store, "--shell", "sh "+shell, "--agent", "--listen 127.0.0.1:0 --memory 64MiB", "--"), model(t))
	j.awaitSave(1)
	require.NoError(t, syscall.Kill(-readPid(t, filepath.Join(dir, "h2.pid")), syscall.SIGKILL))
	j.awaitSave(2)
	require.Contains(t, j.said(), "lost h2")
	require.NoError(t, j.cmd.Process.Signal(syscall.SIGINT))
	j.wantStopped(store)
	require.ErrorIs(t, syscall.Kill(readPid(t, filepath.Join(dir, "h1.pid")), 0), syscall.ESRCH, "an agent was left running")
}

func TestOnlyAFinishedJobIsCleanedAway(t *testing.T) {
	t.Parallel()
	cluster := localtest.Up(t, local.Config{Memory: "64MiB"})
	bundles := func() int {
		files, _ := filepath.Glob(filepath.Join(cluster.Disk(0), "*", "bundles", "*.bundle"))
		return len(files)
	}
	stopped := start(t, run(cluster, "--clean"), model(t))
	stopped.awaitSave(1)
	require.NoError(t, stopped.cmd.Process.Signal(syscall.SIGINT))
	last := stopped.wantStopped(cluster.Store())
	require.Positive(t, bundles())

	finished := start(t, run(cluster, "--clean"), model(t, fmt.Sprint("--steps=", last.Step+50)))
	finished.wantExit(0)
	require.NotContains(t, finished.said(), "not freed")
	require.Eventually(t, func() bool { return bundles() == 0 }, hangLimit, 10*time.Millisecond)
	require.GreaterOrEqual(t, durableStep(t, cluster.Store()), last.Step)
}

func TestMistakesAreNamed(t *testing.T) {
	t.Parallel()
	store := testenv.NewStore(t, t.TempDir())
	for args, want := range map[string]string{
		"":                    "put it after --",
		"-- ./absent":         "give the program's path",
		"--shell ssh -- true": "no agent has used this store",
		"--store /dev/null/store --hosts a --shell false -- true": "names a directory",
		"--no-retry 0 -- true":                    "from 1 to 255",
		"--spares -1 -- true":                     "negative",
		"--hosts a,b -- true":                     "--shell ssh",
		"--hosts a --shell false --spares 1 true": "leave none",
		"--hosts a,b --shell false -- true":       "every agent has exited",
		"--deadline 11:30 -- true":                "could be in hours or in minutes",
		"--requeue -- true":                       "only in a Slurm",
	} {
		t.Run(args, func(t *testing.T) {
			t.Parallel()
			j := start(t, words("run --store", store), words(args))
			j.awaitMessage(want)
			<-j.done
			require.NotContains(t, []int{0, 70, 75}, j.cmd.ProcessState.ExitCode())
		})
	}
}

func readPid(t *testing.T, path string) int {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	require.NoError(t, err)
	return pid
}
