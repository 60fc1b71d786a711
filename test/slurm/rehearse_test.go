package slurm_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/run/rehearse"
)

// rehearsals runs the lines of a job's script, and checks what they print. The file precious must outlive them.
func rehearsals(t *testing.T, script string, says ...string) {
	if err := rehearse.CanConfine(); err != nil {
		t.Skip(err)
	}
	if !inNamespaces(t) {
		return
	}
	s := startSlurm(t)
	require.NoError(t, os.Mkdir(s.path("work"), 0o700))
	s.write("precious", "a month's work")
	s.write("job.sh", "#!/bin/sh\ncd work\nmkdir -p \"$KEDGE_AGENT_DIR\"\n"+script+"\n")
	job := s.run("sbatch", "--parsable", "--output=job.out", "--nodes=3", "--ntasks-per-node=2", "job.sh")
	// A rehearsal takes dozens of Slurm's steps, so it hangs only if it says nothing more.
	ended := func() bool { return s.state(job) == "COMPLETED" }
	for said := ""; !ended(); said = s.read("job.out") {
		s.await("more output, or the end", func() bool { return s.read("job.out") != said || ended() })
	}
	for _, line := range says {
		require.Contains(t, s.read("job.out"), line)
	}
	require.Equal(t, "a month's work", s.read("precious"))
}

// A sound model resumes on other ranks, and a task cannot write to the real directory.
func TestRehearsal(t *testing.T) {
	rehearsals(t, `kedge rehearse --resume-ranks 3 --compare result.txt -- srun -n 4 "$MODEL" 40; echo "sound: $?"
RESULT=$SLURM_SUBMIT_DIR/precious kedge rehearse -- srun "$MODEL" 10; echo "astray: $?"`,
		"sound: 0", "it can write only inside its working directory", "astray: 70")
}

func TestRehearsalWithNoNamespace(t *testing.T) {
	rehearsals(t, `mkdir ../bin; ln -s /bin/false ../bin/unshare
PATH=$SLURM_SUBMIT_DIR/bin:$PATH kedge rehearse -- srun -n 4 sh -c 'chmod u+w . && ! chmod 0 "$SLURM_SUBMIT_DIR/precious" && exec "$MODEL" 40'; echo "no namespace: $?"`,
		"no namespace: 0")
}

func TestRehearsalOfAFlawedModel(t *testing.T) {
	rehearsals(t, `FLAW=counter kedge rehearse --checkpoints 3 -- sh -c 'kedge launch -- srun "$MODEL" 2000000000'; echo "flawed: $?"`,
		`array "u" differs at step 30`, "the restore of step 20 did not bring back", "flawed: 20")
}
