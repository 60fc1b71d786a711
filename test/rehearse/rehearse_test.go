// Package rehearse_test rehearses models with known flaws, as their authors would.
package rehearse_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	rehearsal "halyard.example/kedge/internal/run/rehearse"
	"halyard.example/kedge/test/testenv"
)

// rehearse runs the command in dir, and checks its exit status and that it says something.
func rehearse(t *testing.T, dir string, env []string, status int, says string, args ...string) string {
	t.Helper()
	if rehearsal.CanConfine() != nil {
		args = append([]string{"--unconfined"}, args...)
	}
	cmd := testenv.Command(t, testenv.Kedge(t), append([]string{"rehearse"}, args...)...)
	cmd.Dir, cmd.Env = dir, slices.Concat(cmd.Env, env, []string{"PATH=" + filepath.Dir(testenv.Kedge(t)) + ":" + os.Getenv("PATH")})
	out, _ := cmd.CombinedOutput()
	require.Equal(t, status, cmd.ProcessState.ExitCode(), "%s", out)
	require.Contains(t, string(out), says)
	t.Logf("%s", out)
	return string(out)
}

func compile(t *testing.T) string {
	testenv.Need(t, "openmpi-bin", "libopenmpi-dev")
	return testenv.Compile(t, "mpicc", "testdata/model.c")
}

func TestVerdicts(t *testing.T) {
	model := compile(t)
	const forever = "2000000000"
	for _, c := range []struct {
		name, flaw, flags, steps string
		status                   int
		says                     string
	}{
		{"a sound model on other ranks", "", "--compare result.txt --resume-ranks 3", "40", 0, "from step 20, the job equals the unbroken run in 2 later checkpoints, up to step 40, and 2 named files"},
		{"a long job that takes Kedge's advice", "advised", "--checkpoints 3", forever, 0, "1 later checkpoint, up to step 3, and 1 named file"},
		{"an unprotected counter", "counter", "--checkpoints 4", forever, 20, `from step 20, array "u" differs at step 30`},
		{"a counter that only an output shows", "tally", "--compare *.txt", "30", 20, `output "result.txt" differs at byte`},
		{"an output that nobody named", "tally", "", "20", 20, `output "result.txt" differs at byte`},
		{"an output that may differ", "tally", "--ignore result.txt", "20", 0, `"20 steps" unbroken, and "10 steps" resumed`},
		{"an appended file that is not protected", "uncut", "--compare track.txt --checkpoints 3", forever, 20, `output "track.txt" differs at byte`},
		{"a resumed run that goes further", "bound", "--ignore track.txt", "20", 20, "the last checkpoint is at step 30, not step 20"},
		{"an output of the resumed run alone", "stray", "--compare *", "20", 20, `output "stray.txt" is extra. `},
		{"a crash on resuming", "crash", "", "20", 20, "fails when it resumes from step 10"},
		{"a log with a date", "dated", "", "20", 21, `output "log.txt" differs`},
		{"a counter, and a log with a date", "counter dated", "", "20", 20, `leave them out with --ignore: output "log.txt"`},
		{"a random seed", "seed", "", "20", 21, `region "seed" of rank 0 differs at step 10`},
		{"a seed that may differ", "seed", "--ignore seed", "20", 0, "EXACT"},
		{"results that depend on the ranks", "ranks", "--resume-ranks 3", "20", 21, "on the two numbers of ranks differ"},
		{"one checkpoint", "", "", "5", 22, "only one checkpoint"},
		{"a misspelt output", "", "--compare reslut.txt", "20", 22, "It wrote result.txt, track.txt"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			rehearse(t, t.TempDir(), []string{"FLAW=" + c.flaw}, c.status, c.says, append(strings.Fields(c.flags), "--", "mpirun", "-n", "2", model, c.steps)...)
		})
	}
}

func TestProgramsThatSaveNothing(t *testing.T) {
	t.Parallel()
	rehearse(t, t.TempDir(), nil, 22, "saved no checkpoint", "--", "true")
	rehearse(t, t.TempDir(), nil, 70, "no such input", "--", "sh", "-c", "echo no such input; exit 3")
}

func TestAWatchedModel(t *testing.T) {
	t.Parallel()
	args := []string{"--watch", "restart.{step}", "--start-from", "none", "--check", `grep -q " " "$1"`, "--prune", "--", testenv.Path("test/rehearse/testdata/watched.sh")}
	rehearse(t, t.TempDir(), nil, 0, "3 later checkpoints, up to step 6", args...)
	rehearse(t, t.TempDir(), []string{"FLAW=counter"}, 20, `file "restart.4" differs at step 4`, args...)
}

func TestAWatchedModelThatStartsAgain(t *testing.T) {
	t.Parallel()
	model := `for n in 1 2 3 4; do
		saved=$(kedge list --json | grep -o '"step"' | wc -l)
		echo $n >new && mv new state
		until [ "$(kedge list --json | grep -o '"step"' | wc -l)" -gt "$saved" ]; do sleep 0.05; done
	done`
	rehearse(t, t.TempDir(), nil, 20, "wrote an earlier one again", "--watch", "state", "--start-from", "none", "--check", "2", "--", "sh", "-c", model)
}

func TestTheDropIns(t *testing.T) {
	t.Parallel()
	testenv.Need(t, "openmpi-bin", "libopenmpi-dev", "gfortran")
	for _, ring := range []string{
		testenv.Compile(t, "mpicc", testenv.Path("client/veloc/example/ring.c"), "-lveloc-client"),
		testenv.Compile(t, "mpifort", testenv.Path("client/scr/example/ring.f90"), "-Wno-unused-parameter", "-lscrf"),
	} {
		rehearse(t, t.TempDir(), nil, 0, "2 later checkpoints", "--", "mpirun", "-n", "2", ring, "40")
	}
}

func TestTheRealJobIsLeftAlone(t *testing.T) {
	t.Parallel()
	model, home := compile(t), t.TempDir()
	work, store, elsewhere := filepath.Join(home, "work"), filepath.Join(home, "work", "checkpoints"), filepath.Join(home, "results")
	require.NoError(t, os.Mkdir(work, 0o700))
	require.NoError(t, os.Mkdir(elsewhere, 0o700))
	require.NoError(t, os.Symlink("../results", filepath.Join(work, "linked")))
	require.NoError(t, os.Symlink(model, filepath.Join(home, "model")))
	require.NoError(t, os.WriteFile(filepath.Join(elsewhere, "old"), []byte("a month's work"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(home, "settings"), []byte("store = "+store+"\n"), 0o600))
	job := testenv.Command(t, testenv.Kedge(t), "run", "--store", testenv.NewStore(t, store), "--agent", "--diskless", "--", "mpirun", "-n", "2", model, "10")
	job.Dir = work
	testenv.Output(t, job)
	inventory := func() string {
		return testenv.Output(t, testenv.Command(t, "find", home, "-mindepth", "1", "!", "-type", "d", "-printf", "%p %s %C@\n"))
	}
	before := inventory()

	try := func(result string, status int, says string, flags ...string) {
		env := []string{"KEDGE_STORE=" + store, "KEDGE_RUN_STORE=" + store, "KEDGE_CONFIG=" + filepath.Join(home, "settings"), "RESULT=" + result}
		rehearse(t, work, env, status, says, append(flags, "--dir", t.TempDir(), "--", "mpirun", "-n", "2", "../model", "20")...)
		require.Equal(t, before, inventory())
	}
	try(filepath.Join(work, "result.txt"), 0, "2 named files", "--compare", "result.txt")
	try("", 2, "may be one of your real files", "--watch", elsewhere+"/restart.{step}")
	try("", 11, "through the link linked", "--watch", "linked/restart.{step}")
	rehearse(t, work, nil, 70, "may not use the store", "--dir", t.TempDir(), "--", "kedge", "reset", "--yes", "--store", "checkpoints")
	require.Equal(t, before, inventory())
	if err := rehearsal.CanConfine(); err != nil {
		t.Skip(err)
	}
	for _, result := range []string{filepath.Join(elsewhere, "old"), "linked/old"} {
		try(result, 70, "can write only inside its working directory")
	}
}
