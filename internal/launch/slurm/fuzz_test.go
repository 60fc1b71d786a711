package slurm

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzAnswers gives any text to all that reads Slurm's. A job is listed only by its own ID, and a pipe may cut srun's lines anywhere.
func FuzzAnswers(f *testing.F) {
	for _, text := range []string{
		"JobId=7 JobName=a NodeList=x\n   JobState=RUNNING Restarts=0 EndTime=99\n   ExcNodeList=(null) NodeList=n[1-2]\n   Command=/a b\n",
		"JobId=8 HetJobId=7 JobName=a\n   JobState=CANCELLED PreemptTime=5 NodeList=n[1\n",
		"7 0 1700000000\n8 1 N/A\n",
		"StepId=7.1 UserId=0 State=RUNNING Nodes=1 Name=a b Network=(null) SrunHost:Pid=n1:12\n",
		"srun: error: Node failure on n[1-2]\nsrun: Job step aborted\nsrun: error: n1: task 3: Killed\nsrun: error: n2: tasks 4-5: Exited with exit code 3\n",
		"SlurmdSpoolDir = \"/a\" AccountingStorageType=x/slurmdbd # a=b\n",
	} {
		f.Add(text, uint8(7))
	}
	f.Fuzz(func(t *testing.T, text string, piece uint8) {
		if job, _ := standingIn(text, "7"); job.listed {
			require.Contains(t, text, "JobId=7")
		}
		if start := firstStartIn(text, []string{"7", "8"}, "slurm-8-1"); !start.IsZero() {
			require.Positive(t, start.Unix())
		}
		require.Contains(t, text, foreignStep(text, func(string, int) (bool, bool) { return false, false }))
		noteSettings(text, map[string]string{})
		tracker := &Tracker{hosts: []string{"n1", "n2"}}
		for line := range bytes.Lines([]byte(text)) {
			tracker.Overhear(line)
		}
		require.Subset(t, tracker.hosts, tracker.Removed())

		var byLine, cut firstTaskExit
		text = text[:min(len(text), 4096)]
		for line := range bytes.Lines([]byte(text)) {
			_, _ = byLine.Write(line)
		}
		for part := range slices.Chunk([]byte(text), 1+int(piece)) {
			_, _ = cut.Write(part)
		}
		require.Equal(t, byLine.cancelled.Load(), cut.cancelled.Load())
	})
}
