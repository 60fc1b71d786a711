package slurm_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/test/testenv"
)

const ranks = 8

// The example script, unchanged, takes an MPI job through a node's silent death
// and a requeue onto empty disks, to the result of a run with no faults.
func TestNodeLossAndRequeue(t *testing.T) {
	if !inNamespaces(t) {
		return
	}
	s := startSlurm(t)
	s.run("scontrol", "update", "NodeName=n5", "State=DRAIN", "Reason=later")
	job := s.run("sbatch", "--parsable", "--output=job.out", testenv.Path("examples/slurm/job.sbatch"), os.Getenv("RING"))

	first := s.awaitLaunch("the first launch")
	require.Equal(t, launch{hosts: [ranks]string{"n0", "n0", "n1", "n1", "n2", "n2", "n3", "n3"}}, first)
	require.Contains(t, s.read("agents.log"), `"domain":"r2"`, "racks come from Slurm's topology")

	saved := s.number(`saved step (\d+)`)
	s.powerOff("n2")
	second := s.awaitLaunch("a save on the spare")
	require.Equal(t, [ranks]string{"n0", "n0", "n1", "n1", "n4", "n4", "n3", "n3"}, second.hosts)
	require.GreaterOrEqual(t, second.from, saved)

	// Slurm would notice only after SlurmdTimeout, five minutes. The job has to outlive that too.
	s.run("scontrol", "update", "NodeName=n2", "State=DOWN", "Reason=off")
	saved = s.number(`saved step (\d+)`)
	s.await("saves after Slurm gave the node up", func() bool { return s.number(`saved step (\d+)`) > saved+50 })
	require.NotContains(t, s.read("job.out"), "launch 3")

	s.run("scontrol", "update", "NodeName=n5", "State=RESUME")
	s.run("scancel", "--batch", "--signal=USR1", job)
	third := s.awaitLaunch("a save in the next allocation")
	require.Equal(t, launch{[ranks]string{"n0", "n0", "n1", "n1", "n3", "n3", "n4", "n4"}, s.number(`stopped at step (\d+)`)}, third)
	require.Equal(t, 4, strings.Count(s.read("wiped"), "\n"))

	s.finish(job)
}

// The first node takes kedge run with it. The job is requeued, and resumes from the store.
func TestLossOfTheFirstNode(t *testing.T) {
	if !inNamespaces(t) {
		return
	}
	s := startSlurm(t)
	job := s.run("sbatch", "--parsable", "--output=job.out", "--open-mode=append", "--nodes=4", "--ntasks-per-node=2", "--no-kill",
		"--wrap", `kedge run --store checkpoints --requeue --node-wait 10s -- srun "$RING"`)
	first := s.awaitLaunch("the first launch").hosts[0]
	// The guards hear nothing from here on. A step takes 20 ms or more, so the spell outlasts their patience.
	s.stallGuards()
	spell := s.number(`saved step (\d+)`) + 600
	s.await("a healthy spell", func() bool { return s.number(`saved step (\d+)`) > spell })
	require.Equal(t, 1, strings.Count(s.read("job.out"), "starting agents"), "a healthy job was requeued")
	saved := s.number(`saved step (\d+)`)
	s.run("kedge", "drain", "--wait", "--store", "checkpoints")
	s.powerOff(first)
	s.run("scontrol", "update", "NodeName="+first, "State=DOWN", "Reason=off")
	require.GreaterOrEqual(t, s.awaitLaunch("a save in the next allocation").from, saved)
	s.finish(job)
}

// A preemption kills the ranks and the agents, and moves the job's end to that of its grace time.
// The job uses that time, and stops cleanly before it is over.
func TestPreemption(t *testing.T) {
	if !inNamespaces(t) {
		return
	}
	s := startSlurm(t)
	job := s.run("sbatch", "--parsable", "--output=job.out", "--open-mode=append", "--nodes=4", "--ntasks-per-node=2", "--no-kill",
		"--time=60", "--wrap", `exec kedge run --store checkpoints --requeue -- srun "$RING"`)
	s.awaitLaunch("the first launch")
	s.run("sbatch", "--partition=urgent", "--output=/dev/null", "--nodes=6", "--exclusive", "--wrap", `srun mkdir "$KEDGE_AGENT_DIR"`) // for the epilog
	s.awaitLaunch("a save in the grace time")
	next := s.awaitLaunch("a save in the next allocation")
	require.Equal(t, s.number(`stopped at step (\d+)`), next.from)
	s.finish(job)
}

// Open MPI's own launcher, in the same allocation, keeps the other ranks in place too.
func TestMPIRun(t *testing.T) {
	if !inNamespaces(t) {
		return
	}
	s := startSlurm(t)
	// The ranks on its own node have no step, and must be in one run with the others all the same.
	files := s.run("sbatch", "--parsable", "--output=files.log", "--nodes=3", "--wrap",
		`mkdir d; date >d/f; kedge init files; kedge run --store files -- mpirun --allow-run-as-root --bind-to none kedge files save d`)
	s.await("kedge files", func() bool { return s.state(files) == "COMPLETED" })
	require.Contains(t, s.read("files.log"), "(step 1) is durable")

	job := s.run("sbatch", "--parsable", "--output=job.out", "--nodes=5", "--ntasks-per-node=2", "--no-kill",
		"--wrap", `kedge run --store checkpoints --spares 1 -- mpirun --allow-run-as-root --bind-to none "$RING"; echo "exit status $?"`)
	want := s.awaitLaunch("the first launch").hosts
	s.powerOff(want[2])
	got := s.awaitLaunch("a save on the spare").hosts
	require.NotContains(t, want, got[2])
	want[2], want[3] = got[2], got[2]
	require.Equal(t, want, got)

	s.run("kedge", "halt", "--store", "checkpoints")
	s.await("the end", func() bool { return s.state(job) != "RUNNING" })
	last := s.number(`stopped at step (\d+)`)
	require.Contains(t, s.read("job.out"), fmt.Sprintf("stopped at step %d with %d\n", last, ring(last)))
	require.Contains(t, s.read("job.out"), fmt.Sprintf("(step %d) is durable\nexit status 75\n", last))
}

// stallGuards stops the sruns that carry the guards' beats.
func (s *slurm) stallGuards() {
	s.await("the guards", func() bool { return len(s.processes(`^[^\x00]*kedge\x00guard\x00`)) == 3 })
	s.signal(syscall.SIGSTOP, `^srun\x00--job-name=kedge-guard\x00`)
}

// processes returns those whose command line matches. Only this test's are in its /proc.
func (s *slurm) processes(pattern string) (pids []int) {
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	matcher := regexp.MustCompile(pattern)
	for _, path := range commands {
		if argv, _ := os.ReadFile(path); matcher.Match(argv) {
			pids = append(pids, s.atoi(filepath.Base(filepath.Dir(path))))
		}
	}
	return pids
}

// finish lets the job end, and checks its result.
func (s *slurm) finish(job string) {
	s.write("finish", "")
	s.await("the end", func() bool { return s.state(job) == "COMPLETED" })
	last := s.number(`finished at step (\d+)`)
	require.Contains(s, s.read("job.out"), fmt.Sprintf("finished at step %d with %d\n", last, ring(last)))
}

// launch is where each rank ran, and the step that all resumed from.
type launch struct {
	hosts [ranks]string
	from  int
}

var started = regexp.MustCompile(`rank (\d+) on (\S+) from step (\d+)`)

// awaitLaunch waits until one more launch has saved a checkpoint.
func (s *slurm) awaitLaunch(what string) (l launch) {
	s.Helper()
	var lines [][]string
	s.await(what, func() bool {
		out := s.read("job.out")
		lines = started.FindAllStringSubmatch(out, -1)[s.launches*ranks:]
		return len(lines) >= ranks && strings.Contains(out[strings.LastIndex(out, "from step"):], "saved step")
	})
	s.launches++
	require.Len(s, lines, ranks)
	for _, line := range lines {
		l.hosts[s.atoi(line[1])], l.from = line[2], s.atoi(line[3])
		require.Equal(s, lines[0][3], line[3])
	}
	return l
}

// number returns what the last match of pattern in the job's output captured.
func (s *slurm) number(pattern string) int {
	matches := regexp.MustCompile(pattern).FindAllStringSubmatch(s.read("job.out"), -1)
	require.NotEmpty(s, matches, pattern)
	return s.atoi(matches[len(matches)-1][1])
}

func (s *slurm) atoi(text string) int {
	n, err := strconv.Atoi(text)
	require.NoError(s, err)
	return n
}

func (s *slurm) state(job string) string {
	first, _, _ := strings.Cut(s.run("squeue", "--noheader", "--states=all", "--format=%T", "--jobs="+job), "\n") // of its components
	return first
}

// ring computes what testdata/ring.c prints after some steps.
func ring(steps int) (sum uint64) {
	state := make([]uint64, ranks<<16)
	for i := range state {
		state[i] = uint64(i)
	}
	for step := 0; ; step++ {
		sum = 0
		for _, x := range state {
			sum += x ^ x>>29
		}
		if step == steps {
			return sum
		}
		for i, x := range state {
			state[i] = x*6364136223846793005 + sum
		}
	}
}
