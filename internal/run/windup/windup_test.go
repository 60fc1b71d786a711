package windup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

// endsAfter returns how long an agent stays while it hears the same, or -1 if that is over an hour.
func endsAfter(d *decider, why cause, heard cluster.Heard, inSession bool) time.Duration {
	for stayed := time.Duration(0); stayed < time.Hour; stayed += time.Second {
		if inSession {
			heard.Words = d.words + 1
		}
		if d.take(why, heard, time.Second) {
			return stayed
		}
	}
	return -1
}

func told(launcher pb.WindUp_Launcher, work pb.WindUp_Work) cluster.Heard {
	return cluster.Heard{Member: true, WindUp: &pb.WindUp{Launcher: launcher, Work: work}}
}

func TestNoAgentLeavesWhileItHasRanksAndASession(t *testing.T) {
	for _, why := range []cause{signalled, silent, cut} {
		for launcher := range pb.WindUp_Launcher_name {
			for work := range pb.WindUp_Work_name {
				heard := told(pb.WindUp_Launcher(launcher), pb.WindUp_Work(work))
				heard.Ranks, heard.WindUp.Stuck = true, true
				require.EqualValues(t, -1, endsAfter(&decider{}, why, heard, true), "%v, %v", why, heard)
			}
		}
	}
}

func TestWhenAnAgentWithNoRanksLeaves(t *testing.T) {
	stuck := told(pb.WindUp_LOST, pb.WindUp_DRAIN)
	stuck.WindUp.Stuck = true
	forgone := told(pb.WindUp_LOST, pb.WindUp_DRAIN)
	forgone.WindUp.Stuck, forgone.WindUp.Forgone = true, true
	for name, c := range map[string]struct {
		decider   decider
		why       cause
		heard     cluster.Heard
		noSession bool
		after     time.Duration
	}{
		"cut, and the job is idle":       {why: cut, heard: told(pb.WindUp_PRESENT, pb.WindUp_IDLE), after: settleWait},
		"cut, and others have ranks":     {why: cut, heard: told(pb.WindUp_PRESENT, pb.WindUp_RANKS), after: -1},
		"cut, with no answer yet":        {why: cut, heard: cluster.Heard{Member: true}, after: -1},
		"cut, in a lobby":                {why: cut},
		"cut, and somebody is to hear":   {decider: decider{notifies: true}, why: cut, heard: told(pb.WindUp_IN_DOUBT, pb.WindUp_IDLE), after: -1},
		"cut, with no leader":            {why: cut, heard: told(pb.WindUp_PRESENT, pb.WindUp_RANKS), noSession: true, after: waits.StillLimit},
		"silent, and not yet lost":       {why: silent, heard: told(pb.WindUp_SILENT, pb.WindUp_IDLE), after: -1},
		"silent, with no leader":         {why: silent, heard: cluster.Heard{Member: true}, noSession: true, after: -1},
		"lost, and the job is idle":      {why: silent, heard: told(pb.WindUp_LOST, pb.WindUp_IDLE), after: settleWait},
		"lost, and the drain goes on":    {why: silent, heard: told(pb.WindUp_LOST, pb.WindUp_DRAIN), after: -1},
		"lost, with too few nodes":       {why: silent, heard: told(pb.WindUp_LOST, pb.WindUp_UNKNOWN), after: -1},
		"stuck, with a disk":             {why: cut, heard: stuck, after: settleWait},
		"stuck, with no disk":            {decider: decider{diskless: true}, why: cut, heard: stuck, after: -1},
		"forgone, with no disk":          {decider: decider{diskless: true}, why: cut, heard: forgone, after: settleWait},
		"signalled, and the job is idle": {why: signalled, heard: told(pb.WindUp_PRESENT, pb.WindUp_IDLE), after: settleWait},
	} {
		require.Equal(t, c.after, endsAfter(&c.decider, c.why, c.heard, !c.noSession), name)
	}
}

func TestALaterLeaderDoesNotUndoThatTheJobIsAbandoned(t *testing.T) {
	var d decider
	require.False(t, d.take(silent, told(pb.WindUp_SILENT, pb.WindUp_IDLE), time.Second))
	require.False(t, d.abandoned)
	require.False(t, d.take(silent, told(pb.WindUp_LOST, pb.WindUp_IDLE), time.Second), "the others have yet to hear")

	woken := d
	require.True(t, d.take(silent, told(pb.WindUp_IN_DOUBT, pb.WindUp_UNKNOWN), time.Second))
	require.False(t, woken.take(silent, told(pb.WindUp_PRESENT, pb.WindUp_IDLE), time.Second))
	require.False(t, woken.abandoned, "a `kedge run` that asks again does")
}

func TestOnlyTheUsersWordForgoesCopiesInMemory(t *testing.T) {
	stranded := errcode.New(errcode.Unreachable, "no whole copy is in reach")
	halted := func(kept ...*pb.CheckpointInfo) *pb.Status { return &pb.Status{HaltUnixMs: 1, Checkpoints: kept} }
	require.True(t, isForgone(stranded, halted(&pb.CheckpointInfo{Id: 2, State: pb.StateSaved})))
	require.False(t, isForgone(stranded, &pb.Status{}))
	require.False(t, isForgone(stranded, nil))
	require.False(t, isForgone(stranded, halted(&pb.CheckpointInfo{Id: 2, State: pb.StateSaved, Whole: true, Pinned: true})))
}
