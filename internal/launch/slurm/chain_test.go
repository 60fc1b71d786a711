package slurm

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/supervisor"
)

func TestASuccessorIsSubmittedAsItsJobWas(t *testing.T) {
	shown := map[string]string{"Name": "a b", "WorkDir": "/w", "STDOUT": "/w/slurm-7.out", "STDERR": "/w/%j.err", "ExcNodes": "n9", "OverSubscribe": "NO",
		"tres-per-node": "gres:gpu:4,gres/nic:1", "CoreSpec": "2"}
	env := map[string]string{"SLURM_JOB_ID": "7", "SLURM_JOB_NUM_NODES": "2", "SLURM_MEM_PER_NODE": "1024"}
	r := requestFrom(shown, func(name string) string { return env[name] })
	r.Args = scriptArgs("/no/job.sh x y")
	args := r.sbatch("7", "n[0-1]", "copy")
	require.Equal(t, "--job-name=a b|--chdir=/w|--error=/w/%j.err|--nodes=2|--mem=1024|--gres=gpu:4,nic:1|--core-spec=2|--exclusive|"+
		"--parsable|--dependency=after:7|--exclude=n9|--export=ALL|--open-mode=append|--no-kill|--requeue|copy|x|y", strings.Join(args, "|"))
	r.Options = nil // so that it may share nodes with other jobs
	require.Contains(t, r.sbatch("7", "n[0-1]", "copy"), "--exclude=n9,n[0-1]")
}

func TestOnlyTheJobsIDMayChangeInASuccessorsCommand(t *testing.T) {
	before := link{Follows: "slurm-9.1", Words: []string{"model", "9", "10", "log.9"}}
	for words, same := range map[string]bool{"model 9 10 log.10": true, "model 9 10 log.9": true, "model 9 10": false, "model 8 10 log.10": false} {
		require.Equal(t, same, sameWords(before, link{Follows: "slurm-10.0", Words: strings.Fields(words)}), words)
	}
}

func TestTheFateOfAnotherJob(t *testing.T) {
	for listing, want := range map[string]supervisor.Fate{
		"7 0 RUNNING": supervisor.Alive, "7 0 SUSPENDED": supervisor.Alive, "7 1 COMPLETING": supervisor.Alive, "7 0 NODE_FAIL": supervisor.Died,
		"7 1 RUNNING": supervisor.Retired, "7 0 CANCELLED": supervisor.Retired, "": supervisor.Retired,
	} {
		require.Equal(t, want, fateIn("8 0 RUNNING\n"+listing, "7", 0), listing)
	}
}
