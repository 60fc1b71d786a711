// Package examples_test runs the programs in examples/ as their readers would.
package examples_test

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

const (
	ranks   = 4
	forever = "2000000000"
)

func compileC(t *testing.T, source string) []string {
	testenv.Need(t, "libopenmpi-dev")
	return []string{testenv.Compile(t, "mpicc", testenv.Path("examples", source))}
}

func TestC(t *testing.T) {
	steps, digests := loseANode(t, compileC(t, "c/heat.c"))
	// The program that knows nothing of Kedge is the reference.
	require.Equal(t, uninterrupted(t, compileC(t, "c/heat_plain.c"), steps), digests)
}

func TestFiles(t *testing.T) { resumesExactly(t, compileC(t, "files/drifters.c")) }

func TestFortran(t *testing.T) {
	testenv.Need(t, "libopenmpi-dev", "gfortran")
	resumesExactly(t, []string{testenv.Compile(t, "mpifort", testenv.Path("examples/fortran/coupled.f90"), "-lkedge_fortran")})
}

func TestPython(t *testing.T) {
	testenv.Need(t, "python3-numpy", "python3-mpi4py")
	resumesExactly(t, append(testenv.Python(t), testenv.Path("examples/python/heat.py")))
}

func TestGo(t *testing.T) { resumesExactly(t, []string{testenv.BuildGo(t, "examples/go")}) }

func TestAddingKedgeOnlyAddsAFewLines(t *testing.T) {
	lines := func(name string) []string {
		text, err := os.ReadFile(testenv.Path("examples", "c", name))
		require.NoError(t, err)
		return slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return line == "" })
	}
	guide, err := os.ReadFile(testenv.Path("docs", "integrate.md"))
	require.NoError(t, err)

	plain, added := lines("heat_plain.c"), 0
	for _, line := range lines("heat.c") {
		if len(plain) > 0 && line == plain[0] {
			plain = plain[1:]
			continue
		}
		added++
		require.Contains(t, string(guide), "\n+"+line+"\n")
	}
	require.Empty(t, plain, "lines were changed or removed")
	require.LessOrEqual(t, added, 12)
}

func resumesExactly(t *testing.T, program []string) {
	steps, digests := loseANode(t, program)
	require.Equal(t, uninterrupted(t, program, steps), digests)
}

func uninterrupted(t *testing.T, program []string, steps int) []string {
	cluster := localtest.Up(t, local.Config{Nodes: 3, Binary: testenv.Kedge(t)})
	out := testenv.Output(t, launch(t, cluster, program, strconv.Itoa(steps)))
	require.Equal(t, 0, startedAt(t, out))
	return digestsIn(t, out)
}

// wipeInMidRun kills a node or a rack, with its disks, under a program that has
// saved, and starts it again. It returns a step that was saved.
func wipeInMidRun(t *testing.T, cluster *local.Cluster, program []string, target string) (saved int) {
	var log bytes.Buffer
	job := launch(t, cluster, program, forever)
	job.Stdout, job.Stderr = &log, &log
	require.NoError(t, job.Start())
	ended := make(chan error, 1)
	go func() { ended <- job.Wait() }()

	for ; saved == 0; saved = newestStep(t, cluster) {
		select {
		case err := <-ended:
			t.Fatalf("the job ended before it saved: %v\n%s", err, &log)
		case <-time.After(50 * time.Millisecond):
		}
	}
	require.NoError(t, cluster.Wipe(target))
	require.Error(t, <-ended)
	require.NoError(t, cluster.Start(t.Context(), target))
	return saved
}

// loseANode loses a node under the running program, then runs the program to an
// end with every rank on another node.
func loseANode(t *testing.T, program []string) (steps int, digests []string) {
	cluster := localtest.Up(t, local.Config{Nodes: 4, Binary: testenv.Kedge(t)})
	saved := wipeInMidRun(t, cluster, program, "node1")

	// A job with no steps to take says where it resumes, so that the next can go further.
	rotated := append([]string{"--rotate", "1", "--"}, program...)
	resumed := startedAt(t, testenv.Output(t, launch(t, cluster, rotated, "0")))
	require.GreaterOrEqual(t, resumed, saved)
	steps = resumed + 250
	out := testenv.Output(t, launch(t, cluster, rotated, strconv.Itoa(steps)))
	require.Equal(t, resumed, startedAt(t, out))
	return steps, digestsIn(t, out)
}

func launch(t *testing.T, cluster *local.Cluster, program []string, args ...string) *exec.Cmd {
	return testenv.MPIRun(t, cluster.Dir(), ranks, slices.Concat(program, args)...)
}

// newestStep returns the step of the newest saved checkpoint, or 0.
func newestStep(t *testing.T, cluster *local.Cluster) int {
	status, err := cluster.Status(t.Context())
	require.NoError(t, err)
	step := 0
	for _, checkpoint := range status.GetCheckpoints() {
		step = max(step, int(checkpoint.GetStep()))
	}
	return step
}

func startedAt(t *testing.T, out string) int {
	match := regexp.MustCompile(`starting at step (\d+)`).FindStringSubmatch(out)
	require.NotNil(t, match, out)
	step, err := strconv.Atoi(match[1])
	require.NoError(t, err)
	return step
}

func digestsIn(t *testing.T, out string) []string {
	digests := regexp.MustCompile(`step \d+ digest \w{16}`).FindAllString(out, -1)
	require.NotEmpty(t, digests, out)
	return digests
}
