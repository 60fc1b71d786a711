package launch_test

import (
	"crypto/rand"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/proc"
	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/leftovers"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/reader"
	"halyard.example/kedge/test/testenv"
)

// hangLimit ends a wait that will never be over.
const hangLimit = 2 * time.Minute

// job is one `kedge` command that runs the ocean model.
type job struct {
	testing.TB
	cmd      *exec.Cmd
	events   ocean.Log
	done     chan struct{}
	messages testenv.Buffer
}

// model is the command of a small ocean that runs until it is stopped.
func model(t testing.TB, flags ...string) []string {
	return append([]string{localtest.Binary(t), "ocean", "--width=64", "--height=64", "--steps=1000000000", "--every=20", "--pace=5ms"}, flags...)
}

func start(t testing.TB, args ...[]string) *job {
	j := &job{TB: t, cmd: testenv.Command(t, localtest.Binary(t), slices.Concat(args...)...), done: make(chan struct{})}
	j.cmd.Stdout, j.cmd.Stderr = &j.events, &j.messages
	mark := rand.Text()
	j.cmd.Env = append(j.cmd.Env, markVariable+"="+mark)
	require.NoError(t, j.cmd.Start())
	go func() {
		defer close(j.done)
		_ = j.cmd.Wait() // wantExit reads the status
	}()
	t.Cleanup(func() {
		_ = j.cmd.Process.Kill() // it has usually exited
		endMarked(t, mark)
		<-j.done
		if t.Failed() || testing.Verbose() {
			t.Log(j.said())
		}
	})
	return j
}

// markVariable tells the processes that one command has started.
const markVariable = "TEST_COMMAND"

// endMarked returns once those have gone. The agents of a `kedge run` that was killed stay to drain, and would write in a directory that is being removed.
func endMarked(t testing.TB, mark string) {
	var found []proc.ID
	leftovers.End(func(p leftovers.Process) bool {
		if p.Getenv(markVariable) != mark {
			return false
		}
		found = append(found, p.ID)
		return true
	}, 0)
	gone := func() bool { return !slices.ContainsFunc(found, func(id proc.ID) bool { return !id.Ended() }) }
	require.Eventually(t, gone, hangLimit, 10*time.Millisecond, "a killed process stays")
}

func words(text string, more ...string) []string { return append(strings.Fields(text), more...) }

func (j *job) said() string { return j.messages.String() }

func (j *job) await(what string, done func() bool) {
	j.Helper()
	for limit := time.After(hangLimit); !done(); {
		select {
		case <-j.done:
			require.True(j, done(), "it exited before %s", what)
		case <-limit:
			j.Fatalf("still waiting for %s", what)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func (j *job) awaitMessage(text string) {
	j.Helper()
	j.await(text, func() bool { return strings.Contains(j.said(), text) })
}

// awaitSave returns once the model has started so many times, and saved since.
func (j *job) awaitSave(starts int) ocean.Event {
	j.Helper()
	j.await("a save", func() bool {
		return len(j.events.Events(ocean.Started)) >= starts && j.events.Last(ocean.Started, ocean.Saved).Kind == ocean.Saved
	})
	return j.events.Last(ocean.Saved)
}

func (j *job) wantExit(status int) {
	j.Helper()
	j.await("its exit", func() bool {
		select {
		case <-j.done:
			return true
		default:
			return false
		}
	})
	require.Equal(j, status, j.cmd.ProcessState.ExitCode())
}

// wantStopped checks that the model stopped in the state of a run with no faults,
// and that the store has that very step.
func (j *job) wantStopped(store string) ocean.Event {
	j.Helper()
	j.wantExit(75)
	end := j.events.Last(ocean.Stopped)
	require.NotZero(j, end.Step, "the model took no last checkpoint")
	j.wantExact(end)
	require.Equal(j, end.Step, durableStep(j, store))
	return end
}

func (j *job) wantExact(end ocean.Event) {
	j.Helper()
	plain := start(j, model(j, "--mode=none", "--pace=0", fmt.Sprint("--steps=", end.Step))[1:])
	plain.wantExit(0)
	require.Equal(j, plain.events.Last(ocean.Finished).Digest, end.Digest)
}

func durableStep(t testing.TB, store string) int64 {
	c, err := reader.Open(t.Context(), store, 0)
	require.NoError(t, err)
	defer c.Close()
	return c.Step
}
