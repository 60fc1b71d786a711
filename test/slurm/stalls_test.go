package slurm_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// An srun that stalls is killed before it has ended its step. The old ranks still have the
// output open, and must be gone before it is cut back. That is no crash of the program's.
func TestWatchedRanksDoNotOutliveAStalledSrun(t *testing.T) {
	if !inNamespaces(t) {
		return
	}
	s := startSlurm(t)
	s.runUnbroken(40)

	s.write("hold.34", "")
	// The trap keeps the shell, at whose end the kernel would wake its stopped srun.
	s.write("model.sh", `trap : TERM; kedge launch -- srun "$UNCHANGED" . $KEDGE_RESTORED_STEP 40`)
	job := s.run("sbatch", "--parsable", "--output=job.out", "--nodes=3", "--ntasks-per-node=2", "--wrap",
		`kedge run --store checkpoints --watch 'part.{step}.{rank}' --watch 'whole.{step}' --start-from none --check 'test -e "$1"' --output 'track={step} ' -- sh model.sh`)
	s.awaitStep(10)
	s.await("output past the checkpoint", func() bool { return strings.Contains(s.read("track"), "\n34 ") })
	old := s.processes(`^` + os.Getenv("UNCHANGED"))
	require.Len(t, old, 6)
	s.signal(syscall.SIGSTOP, `^srun\x00.*`+os.Getenv("UNCHANGED"))
	s.signal(syscall.SIGKILL, `^[^\x00]*kedge\x00agent\x00.*\x00n1\x00`)
	s.await("the restore", func() bool { return strings.Contains(s.read("job.out"), "cut track back") || s.state(job) != "RUNNING" })
	for _, pid := range old {
		require.NotContains(t, s.processes(`^`+os.Getenv("UNCHANGED")), pid)
	}
	require.NoError(t, os.Remove(s.path("hold.34")))
	s.await("the end", func() bool { return !strings.HasSuffix(s.state(job), "ING") })
	require.Equal(t, "COMPLETED", s.state(job))
	// Open MPI itself can crash as it starts, so --max-failures 1 would not tell whose failure it was.
	require.NotContains(t, s.read("job.out"), "--watch: ", "a launch failed to put the checkpoint back")
	excuses := regexp.MustCompile(`(?m) lost n\d|the cluster does not answer$|its run was ended by|srun: error: .*: Segmentation fault`).FindAllString(s.read("job.out"), -1)
	require.NotContains(t, s.read("job.out"), fmt.Sprint("launch ", 2+len(excuses), ":"), "a launch failed with no fault to explain it")
	require.Equal(t, s.read("unbroken/track"), s.read("track"))
	require.True(t, s.read("unbroken/whole.000040") == s.read("whole.000040"))
}

func TestHungRanksOfTwoComponents(t *testing.T) {
	hangRanks(t, syscall.SIGKILL, `#SBATCH --nodes=3 --ntasks-per-node=2
#SBATCH hetjob
#SBATCH --nodes=1 --ntasks-per-node=2
kedge run --store checkpoints -- srun "$RING" : "$RING"`)
}

func TestHungRanksOfTwoPrograms(t *testing.T) {
	hangRanks(t, syscall.SIGSTOP, `#SBATCH --nodes=4 --exclusive
kedge run --store checkpoints -- srun -n 6 "$RING" : -n 2 "$RING"`)
}

// hangRanks stops a job script's ranks, and signals their srun. Such ranks never learn
// that their run is fenced, and must not keep their memory beside the next launch.
func hangRanks(t *testing.T, forSrun syscall.Signal, script string) {
	if !inNamespaces(t) {
		return
	}
	s := startSlurm(t)
	s.write("job", "#!/bin/sh\n"+script)
	job := s.run("sbatch", "--parsable", "--output=job.out", "job")
	s.awaitLaunch("the first launch")
	srun, err := syscall.Getpgid(s.processes(`^srun\x00.*` + os.Getenv("RING"))[0]) // with its helper
	require.NoError(t, err)
	s.signal(syscall.SIGSTOP, `^`+os.Getenv("RING"))
	require.NoError(t, syscall.Kill(-srun, forSrun))
	s.awaitLaunch("a save of the next launch")
	s.await("the old ranks' end", func() bool { return len(s.processes(`^`+os.Getenv("RING"))) == ranks })
	s.finish(job)
}

// signal reaches the processes whose command line matches.
func (s *slurm) signal(signal syscall.Signal, pattern string) {
	pids := s.processes(pattern)
	require.NotEmpty(s, pids, pattern)
	for _, pid := range pids {
		require.NoError(s, syscall.Kill(pid, signal))
	}
}
