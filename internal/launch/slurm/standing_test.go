package slurm

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAJobsStandingIsReadPastTheUsersText(t *testing.T) {
	t.Setenv("SLURM_RESTART_COUNT", "")
	job, err := standingIn(`JobId=8 ArrayJobId=7 ArrayTaskId=1 JobName=other
   JobState=CANCELLED Restarts=3
JobId=7 HetJobId=7 JobName=a JobState=CANCELLED Restarts=9
   JobState=RUNNING Reason=None
   Requeue=0 Restarts=0 BatchFlag=1
   StartTime=100 EndTime=300
   ReqNodeList=x ExcNodeList=y
   NodeList=n[0-1]
   Comment=b NodeList=z EndTime=1
JobId=9 HetJobId=7 JobName=a
   EndTime=200
   NodeList=m0
`, "7")
	require.NoError(t, err)
	require.Equal(t, standing{listed: true, state: "RUNNING", reason: "None", startedAt: 100, excluded: []string{"y"}, running: true, batch: true, endsAt: 200, hosts: []string{"n0", "n1", "m0"}}, job)
}

func TestARemovedNodeStaysRemoved(t *testing.T) {
	all := []string{"n0", "n1", "n2", "n3"}
	tracker := newTracker(t.Context(), all, standing{listed: true, hosts: all[:3]})
	tracker.Overhear([]byte("srun: error: Node failure on n[1-2]\n"))
	tracker.note(standing{listed: true, hosts: all[:3]}) // an answer from before
	require.Equal(t, all[1:], tracker.Removed())
}

func TestNoKillIsLookedForWhereSbatchDoes(t *testing.T) {
	for _, c := range []struct {
		script, submitted string // the second is empty without accounting
		has, known        bool
	}{
		{"#SBATCH -N2 --no-kill", "", true, false},
		{"#SBATCH -N2 # --no-kill", "", false, false},
		{"true\n#SBATCH -k", "sbatch job", false, true},
		{"", "sbatch -k job", true, true},
		{"#SBATCH -k", "sbatch --no-kill=off job", false, true},
	} {
		dir := t.TempDir()
		t.Chdir(dir)
		more := "SlurmdSpoolDir=" + dir + "/%n\n"
		if c.submitted != "" {
			more += "AccountingStorageType=accounting_storage/slurmdbd # a comment\n"
		}
		require.NoError(t, os.MkdirAll("n0/job00007", 0o700))
		for file, text := range map[string]string{"slurm.conf": "ClusterName=Big\nInclude %c.conf\n", "big.conf": more,
			"n0/job00007/slurm_script": "#!/bin/sh\n" + c.script + "\n", "sacct": "#!/bin/sh\necho " + c.submitted} {
			require.NoError(t, os.WriteFile(file, []byte(text), 0o700))
		}
		t.Setenv("PATH", dir)
		t.Setenv("SLURM_CONF", filepath.Join(dir, "slurm.conf"))
		t.Setenv("SLURM_JOB_ID", "7")
		t.Setenv("SLURMD_NODENAME", "n0")
		has, known := hasNoKill(t.Context())
		require.Equal(t, [2]bool{c.has, c.known}, [2]bool{has, known}, c)
	}
}
