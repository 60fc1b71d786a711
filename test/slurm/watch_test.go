package slurm_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A model that knows nothing of Kedge loses a node with its restart files, and later
// saves a spoilt state. It ends with the files and the output of an unbroken run.
func TestWatchedModel(t *testing.T) {
	if !inNamespaces(t) {
		return
	}
	s := startSlurm(t)
	s.runUnbroken(90)

	for _, step := range []int{40, 44, 60, 70} {
		s.write(fmt.Sprint("hold.", step), "")
	}
	s.write("poison", "45")
	s.write("model.sh", "#!/bin/sh\nexec kedge launch -- srun \"$UNCHANGED\" local/restart $KEDGE_RESTORED_STEP 90\n")
	s.run("chmod", "+x", "model.sh")
	job := s.run("sbatch", "--parsable", "--output=job.out", "--nodes=4", "--ntasks-per-node=2", "--no-kill", "--wrap",
		`kedge run --store checkpoints --spares 1 --max-failures 1 --fall-back 1 --watch 'local/restart/part.{step}.{rank}' --watch 'whole.{step}' --output 'track={step} ' `+
			`--start-from none --check 'test -s "$1"' -- ./model.sh`)
	pass := func(step int) { // a set is saved once two later ones are begun
		s.awaitStep(step - 20)
		require.NoError(t, os.Remove(s.path(fmt.Sprint("hold.", step))))
	}
	pass(40)
	s.await("output past the checkpoint", func() bool { return strings.Contains(s.read("track"), "\n44 ") })
	s.powerOff("n1")
	s.await("the relaunch", func() bool { return strings.Contains(s.read("job.out"), "cut track back") })
	require.NoError(t, os.Remove(s.path("hold.44")))
	pass(60)
	require.NoError(t, os.Remove(s.path("poison")))
	pass(70)
	s.await("the end", func() bool { return s.state(job) != "RUNNING" })
	require.Contains(t, s.read("job.out"), "going back to")
	require.Contains(t, s.read("job.out"), "(step 90) is durable")

	require.Equal(t, s.read("unbroken/track"), s.read("track"))
	require.True(t, strings.HasPrefix(s.read("track.cut-1"), "21 "))
	require.True(t, s.read("unbroken/whole.000090") == s.read("whole.000090"))
	for rank, node := range []string{"n0", "n0", "n2", "n2", "n3", "n3"} {
		part := fmt.Sprint("part.000090.", rank)
		require.NotEmpty(t, s.read("unbroken/"+part))
		require.True(t, s.read("unbroken/"+part) == s.read("disk-"+node+"/restart/"+part), part)
	}
	spoilt, err := filepath.Glob(s.path("kedge-aside-*/whole.000050"))
	require.NoError(t, err)
	require.NotEmpty(t, spoilt)

	s.run("kedge", "export", "--store", "checkpoints", "export")
	s.run("cmp", "export/rank0/files/whole.000090", "whole.000090")
}

// runUnbroken runs the unchanged model with no Kedge, on six ranks in the directory "unbroken".
func (s *slurm) runUnbroken(steps int) {
	require.NoError(s, os.Mkdir(s.path("unbroken"), 0o700))
	job := s.run("sbatch", "--parsable", "--chdir=unbroken", "--nodes=3", "--ntasks-per-node=2", "--wrap",
		fmt.Sprintf(`srun "$UNCHANGED" . 0 %d && srun mkdir -p "$KEDGE_AGENT_DIR"`, steps)) // for the epilog
	s.await("an unbroken run", func() bool { return s.state(job) == "COMPLETED" })
}

// awaitStep waits until the store "checkpoints" has saved a step.
func (s *slurm) awaitStep(step int) {
	s.await(fmt.Sprint("a save of step ", step), func() bool {
		out, _ := exec.Command("kedge", "list", "--json", "--store", s.path("checkpoints")).Output() // the cluster may be forming
		return regexp.MustCompile(fmt.Sprintf(`"step": *%d\b`, step)).Match(out)
	})
}
