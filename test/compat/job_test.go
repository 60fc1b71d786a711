// Package compat_test runs programs that are written for VeloC and SCR on a local cluster.
package compat_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

const ranks = 3

// job is a program with a cluster and a working directory of its own.
type job struct {
	*local.Cluster
	t            *testing.T
	program, dir string
	env          []string
}

func compile(t *testing.T, source, library string) string {
	testenv.Need(t, "libopenmpi-dev")
	compiler := "mpicc"
	if filepath.Ext(source) == ".f90" {
		testenv.Need(t, "gfortran")
		compiler = "mpifort"
	}
	return testenv.Compile(t, compiler, testenv.Path(source), "-l"+library)
}

func newJob(t *testing.T, program string, env ...string) *job {
	return newJobOn(t, local.Config{}, program).with(env...)
}

func newJobOn(t *testing.T, config local.Config, program string) *job {
	config.Binary, config.Nodes, config.Memory = testenv.Kedge(t), ranks, "256MiB"
	return &job{Cluster: localtest.Up(t, config), t: t, program: program, dir: t.TempDir()}
}

func (j *job) command(args ...string) *exec.Cmd {
	cmd := testenv.MPIRun(j.t, j.Dir(), ranks, append([]string{j.program}, args...)...)
	cmd.Dir, cmd.Env = j.dir, append(cmd.Env, j.env...)
	return cmd
}

func (j *job) run(args ...string) string {
	j.t.Helper()
	return testenv.Output(j.t, j.command(args...))
}

// with returns the job with more settings.
func (j *job) with(env ...string) *job {
	changed := *j
	changed.env = slices.Concat(j.env, env)
	return &changed
}

func (j *job) read(name string) string {
	j.t.Helper()
	text, err := os.ReadFile(filepath.Join(j.dir, name))
	require.NoError(j.t, err)
	return string(text)
}

func (j *job) write(name, text string) {
	require.NoError(j.t, os.MkdirAll(filepath.Dir(filepath.Join(j.dir, name)), 0o700))
	require.NoError(j.t, os.WriteFile(filepath.Join(j.dir, name), []byte(text), 0o600))
}

// loseNode also takes the working directory, so that a restart can only come from Kedge.
func (j *job) loseNode() {
	require.NoError(j.t, j.Wipe("node1"))
	require.NoError(j.t, j.Start(j.t.Context(), "node1"))
	j.dir = j.t.TempDir()
}

func (j *job) list() []*pb.CheckpointInfo {
	answer, err := j.Do(j.t.Context(), &pb.Command{Verb: pb.Command_LIST})
	require.NoError(j.t, err)
	return answer.Checkpoints
}

// drain returns once the newest checkpoint is durable.
func (j *job) drain() {
	_, err := j.Do(j.t.Context(), &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	require.NoError(j.t, err)
}

// newestStep returns 0 if nothing is saved.
func (j *job) newestStep() int64 {
	all := j.list()
	if len(all) == 0 {
		return 0
	}
	return all[len(all)-1].Step
}

func (j *job) pinnedSteps() (steps []int64) {
	for _, k := range j.list() {
		if k.Pinned {
			steps = append(steps, k.Step)
		}
	}
	return steps
}

// startUntil starts the program, and returns once it has saved step. The channel gives its exit.
func (j *job) startUntil(step int64, args ...string) <-chan error {
	cmd, exit := j.command(args...), make(chan error, 1)
	require.NoError(j.t, cmd.Start())
	go func() { exit <- cmd.Wait() }()
	for j.newestStep() < step {
		require.Empty(j.t, exit, "the program ended early")
		time.Sleep(20 * time.Millisecond)
	}
	return exit
}

func TestExamplesResumeBitForBitAfterNodeLoss(t *testing.T) {
	for _, example := range []struct {
		source, library string
		stepsPerUnit    int64 // of Kedge's step, which for SCR counts datasets
	}{
		{"client/veloc/example/ring.c", "veloc-client", 1},
		{"client/scr/example/ring.f90", "scrf", 10},
	} {
		t.Run(example.library, func(t *testing.T) {
			t.Parallel()
			program := compile(t, example.source, example.library)
			j := newJob(t, program)
			exit := j.startUntil(20/example.stepsPerUnit, "1000000000")
			j.loseNode()
			require.Error(t, <-exit)

			saved := j.newestStep() * example.stepsPerUnit
			steps := strconv.FormatInt(saved+35, 10)
			resumed, reference := j.run(steps), newJob(t, program).run(steps)
			require.GreaterOrEqual(t, field(t, resumed, "start", 10), uint64(saved))
			require.Zero(t, field(t, reference, "start", 10))
			require.Equal(t, field(t, reference, "hash", 16), field(t, resumed, "hash", 16))
		})
	}
}

func field(t *testing.T, output, name string, base int) uint64 {
	match := regexp.MustCompile(`(?m)^` + name + ` (\w+)$`).FindStringSubmatch(output)
	require.NotNil(t, match, "no %s in:\n%s", name, output)
	value, err := strconv.ParseUint(match[1], base, 64)
	require.NoError(t, err)
	return value
}
