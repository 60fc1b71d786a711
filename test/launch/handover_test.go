package launch_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

// crawl keeps every checkpoint out of the store for as long as a test runs.
const crawl = "--agent=--drain-rate=10B/s"

// machine has any hosts that a test names. Each is this one, with a disk and a rack of its own.
type machine struct {
	*testing.T
	dir, store string
}

func newMachine(t *testing.T) machine {
	dir := localtest.Dir(t)
	testenv.NewStore(t, dir, "store")
	return machine{t, dir, filepath.Join(dir, "store")}
}

func (m machine) run(flags string, command []string) *job {
	return start(m.T, words("run "+flags, "--store", m.store, "--shell", localtest.Binary(m)+" local shell --dir "+m.dir, "--agent", "--memory 64MiB", "--"), command)
}

// stop ends a job, and checks its state.
func (j *job) stop() {
	j.Helper()
	require.NoError(j, j.cmd.Process.Signal(syscall.SIGTERM))
	j.wantExit(75)
	if j.undisturbed() {
		j.wantExact(j.events.Last(ocean.Stopped))
	}
}

// undisturbed is false if the machine was so busy that a node counted as lost, which may cost the last checkpoint.
func (j *job) undisturbed() bool {
	return !strings.Contains(j.said(), " lost ") && !strings.Contains(j.said(), " ended ")
}

// wantResumed checks that a job's first launch went on from where another stopped.
func wantResumed(from, to *job) {
	from.Helper()
	to.awaitSave(1)
	step := to.events.Events(ocean.Started)[0].Step
	require.GreaterOrEqual(from, step, from.events.Last(ocean.Saved).Step)
	if from.undisturbed() {
		require.Equal(from, from.events.Last(ocean.Stopped).Step, step)
	}
}

func wantHandOver(from, to *job) {
	from.Helper()
	from.wantExit(75)
	require.Contains(from, from.said(), "handed over: ")
	wantResumed(from, to)
}

func TestAJobIsHandedOverPastTheStore(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	a := m.run("--take-over --hosts a[1-2] "+crawl, model(t))
	a.awaitSave(1)
	b := m.run("--take-over --hosts b[1-2] "+crawl, model(t))
	wantHandOver(a, b)
	c := m.run("--take-over --hosts c[1-3] --spares 1", model(t))
	wantHandOver(b, c)
	c.stop()
	require.GreaterOrEqual(t, durableStep(t, m.store), c.events.Last(ocean.Saved).Step)
}

func TestAJobComesBackFromAnAllocationThatCannotRunIt(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	a := m.run("--hosts a[1-2]", model(t))
	a.awaitSave(1)
	m.run("--take-over --max-failures 1 --hosts b[1-2]", []string{"false"}).wantExit(70)
	a.awaitMessage("has not resumed the job")
	if a.awaitSave(2); a.undisturbed() {
		require.Equal(t, a.events.Events(ocean.Stopped)[0].Step, a.events.Events(ocean.Started)[1].Step)
	}
	a.stop()
	require.GreaterOrEqual(t, durableStep(t, m.store), a.events.Last(ocean.Saved).Step)
}

func TestNoModelStartsBesideThatOfAFrozenLauncher(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	a := m.run("--hosts a[1-2]", model(t))
	a.awaitSave(1)
	require.NoError(t, a.cmd.Process.Signal(syscall.SIGSTOP))
	b := m.run("--take-over --hosts b[1-2]", model(t))
	b.awaitMessage("to hand the job over")
	newest := func() (step int64) {
		var listed []struct{ Step int64 }
		out, err := testenv.Command(t, localtest.Binary(t), "list", "--json", "--store", m.store).Output()
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(out, &listed))
		for _, c := range listed {
			step = max(step, c.Step)
		}
		return step
	}
	asked := newest()
	b.await("the old model's next saves", func() bool { return newest() > asked+100 })
	require.NotContains(t, b.said(), "launch 1")
	require.NoError(t, a.cmd.Process.Signal(syscall.SIGCONT))
	wantHandOver(a, b)
	b.stop()
}

func TestTheSameNodesResumeFromTheirDisks(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	first := m.run("--same-nodes --hosts h[1-3]", model(t, "--steps=30"))
	first.wantExit(0)
	require.EqualValues(t, 20, durableStep(t, m.store), "a finished job is drained")

	same := m.run("--same-nodes --hosts h[1-3] "+crawl, model(t))
	same.awaitSave(1)
	same.stop()
	replaced := m.run("--same-nodes --hosts h1,h3,h4 "+crawl, model(t))
	wantResumed(same, replaced)
	replaced.stop()
	require.Contains(t, replaced.said(), "is only on the nodes' disks")
	require.EqualValues(t, 20, durableStep(t, m.store))

	j := m.run("--same-nodes --hosts h5,h6,h7", model(t, "--steps=40"))
	j.wantExit(0)
	require.Regexp(t, `was left .* gone: h.*The work since .*\(step 20\) is lost`, j.said())
}

func TestAJobThatItsHeirFinishesWithNoRestoreIsNotRunAgain(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	ended := filepath.Join(t.TempDir(), "ended")
	a := m.run("--hosts a[1-2] --ranks 1 --stop-wait 1s", append([]string{"sh", "-c", `"$@" && touch "$0" && exec sleep 1000`, ended}, model(t, "--steps=40")...))
	a.await("the model's end", func() bool { _, err := os.Stat(ended); return err == nil })
	m.run("--take-over --hosts b[1-2]", []string{"true"}).wantExit(0)
	a.wantExit(75)
	require.Contains(t, a.said(), "handed over: ")
}

func TestAnHeirThatNeverOpensKedgeGivesTheJobBack(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	a := m.run("--hosts a[1-2]", model(t))
	a.awaitSave(1)
	m.run("--take-over --hosts b[1-2]", []string{"true"}).wantExit(70)
	a.awaitMessage("launch 2")
}
