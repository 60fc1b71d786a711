package guard

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/slurm"
)

func TestWhatFollowsEachLoss(t *testing.T) {
	var (
		gone      = slurm.Loss{Standing: ending.Running, Idle: true, NodeGone: true}
		killed    = slurm.Loss{Standing: ending.ScriptFailed, Killed: true}
		late      = slurm.Loss{Standing: ending.TimeLimit}
		oftenDead = slurm.Loss{Standing: ending.ScriptFailed, Killed: true, Paused: 12 * time.Hour}
		saved     = &pb.Ledger{Floor: 7}
		halted    = &pb.Ledger{Floor: 7, Halts: 1}
	)
	for name, c := range map[string]struct {
		guard  Guard
		loss   slurm.Loss
		status *pb.Status
		entry  *pb.Ledger
		fate   ending.Fate
		paused bool
	}{
		"the first node of any job":       {Guard{}, gone, nil, nil, ending.GoesOn, false},
		"that of a leg":                   {Guard{Retried: true}, gone, nil, saved, ending.Told, false},
		"that of a halted job":            {Guard{Job: ending.Chain}, gone, nil, halted, ending.ByPerson, false},
		"a halt that the store lacks":     {Guard{Job: ending.Requeue}, gone, &pb.Status{Halts: 1}, saved, ending.ByPerson, false},
		"a halt from before the run":      {Guard{Job: ending.Requeue, Halts: 1}, gone, &pb.Status{Halts: 1, HaltUnixMs: 1}, halted, ending.GoesOn, false},
		"a halt with no count to compare": {Guard{Job: ending.Requeue, Halts: -1}, gone, &pb.Status{HaltUnixMs: 1}, nil, ending.ByPerson, false},
		"silence at the time limit":       {Guard{Job: ending.Requeue}, late, nil, nil, ending.GoesOn, false},
		"the same with no --requeue":      {Guard{}, late, nil, saved, ending.Told, false},
		"a donor":                         {Guard{Job: ending.Requeue}, killed, nil, &pb.Ledger{Floor: 7, Allocation: "heir"}, ending.GoesOn, false},
		"a member":                        {Guard{Job: ending.Requeue}, killed, nil, &pb.Ledger{Floor: 7, Allocation: slurm.AllocationName() + ".1.0.member"}, ending.GoesOn, false},
		"a donor to keepers":              {Guard{Job: ending.Requeue}, killed, nil, &pb.Ledger{Floor: 7, Allocation: "keepers", Keeping: &pb.Keeping{}}, ending.GoesOn, false},
		"one that has yet to get the job": {Guard{Job: ending.Requeue, Holder: "last"}, killed, nil, &pb.Ledger{Floor: 7, Allocation: "last"}, ending.GoesOn, false},
		"a kill":                          {Guard{Job: ending.Chain}, killed, nil, saved, ending.GoesOn, false},
		"a kill with no --requeue":        {Guard{}, killed, nil, saved, ending.Told, false},
		"a kill before any progress":      {Guard{Job: ending.Requeue, Floor: 7}, killed, nil, saved, ending.GoesOn, true},
		"a kill at every start":           {Guard{Job: ending.Requeue, Floor: 7}, oftenDead, nil, saved, ending.Told, false},
	} {
		v := ending.Decide(c.guard.facts(c.loss, c.status, c.entry))
		require.Equal(t, c.fate, v.Fate, name)
		require.Equal(t, c.fate == ending.GoesOn && c.entry.GetAllocation() != "heir", v.Requeue, name)
		require.Equal(t, c.fate == ending.Told, v.Event == ending.EventGaveUp, name)
		require.Equal(t, c.paused, v.Pause > 0, name)
	}
}

func TestALostLastBeatDoesNotUndoAGiveUp(t *testing.T) {
	failed := slurm.Loss{Standing: ending.ScriptFailed}
	require.True(t, Guard{}.hasEnded(failed, &pb.Notice{State: jobstate.GaveUp}))
	require.True(t, Guard{}.hasEnded(failed, nil))
	require.False(t, Guard{}.hasEnded(failed, &pb.Notice{State: jobstate.Running}))
}

func TestAnIdleJobThatMayNotBeRequeuedIsCancelled(t *testing.T) {
	for complaint, want := range map[string]string{"Requested operation is presently disabled for job 7": "7\n", "Invalid job id specified": ""} {
		dir := t.TempDir()
		t.Chdir(dir)
		require.NoError(t, os.WriteFile("scontrol", []byte("#!/bin/sh\n[ $1 = requeue ] || exit 0\necho "+complaint+" >&2; exit 1\n"), 0o700))
		require.NoError(t, os.WriteFile("scancel", []byte("#!/bin/sh\necho \"$@\" >>calls\n"), 0o700))
		t.Setenv("PATH", dir)
		t.Setenv("SLURM_JOB_ID", "7")
		_, err := Guard{Store: dir}.settle(t.Context(), slurm.Loss{Standing: ending.Running, Idle: true, NodeGone: true})
		require.Equal(t, want != "", err == nil)
		calls, _ := os.ReadFile("calls")
		require.Equal(t, want, string(calls))
	}
}
