package tasks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// A bundle of 1,000 bytes used to take 10 s. This one has taken 20 s for 200 bytes.
func TestASlowStreamIsHedgedUnlessTheStoreItselfHasSlowed(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	stream := func(age time.Duration, done int64) *Task {
		k := &pb.Checkpoint{Record: &pb.Record{Bundles: []*pb.Bundle{{Bytes: 1000}}}}
		return &Task{Kind: pb.Task_DRAIN, Node: &fleet.Node{}, Checkpoint: k, started: now.Add(-age), done: done}
	}
	for name, c := range map[string]struct {
		others              []*Task
		oneEndedFast, hedge bool
	}{
		"alone":                               {hedge: true},
		"beside one that is as slow":          {others: []*Task{stream(20*time.Second, 220)}},
		"beside one that is fast":             {others: []*Task{stream(20*time.Second, 220), stream(5*time.Second, 500)}, hedge: true},
		"beside a fast one among slow ones":   {others: []*Task{stream(20*time.Second, 220), stream(20*time.Second, 180), stream(5*time.Second, 500)}},
		"beside one that has not reported":    {others: []*Task{stream(20*time.Second, 0)}},
		"one of two that the rest has passed": {others: []*Task{stream(20*time.Second, 220)}, oneEndedFast: true, hedge: true},
	} {
		var s Streams
		s.Finished(stream(70*time.Second, 0), now.Add(-time.Minute))
		if c.oneEndedFast {
			s.Finished(stream(20*time.Second, 0), now.Add(-10*time.Second))
		}
		slow := stream(20*time.Second, 200)
		require.Equal(t, c.hedge, s.Lagging(slow, append(c.others, slow), now, 2*time.Second, time.Hour), name)
	}
}

// Bundles of 1,000 bytes that packed to 100 took 10 s. This one has taken 20 s for 200 bytes.
func TestABundleThatPacksBadlyIsNotHedged(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	k := &pb.Checkpoint{Record: &pb.Record{Bundles: []*pb.Bundle{{Bytes: 1000}}}}
	var s Streams
	s.Finished(&Task{Checkpoint: k, started: now.Add(-time.Minute), stored: 100}, now.Add(-50*time.Second))
	for stored, hedge := range map[int64]bool{200: false, 20: true} {
		slow := &Task{Kind: pb.Task_DRAIN, Checkpoint: k, started: now.Add(-20 * time.Second), done: 200, stored: stored}
		require.Equal(t, hedge, s.Lagging(slow, []*Task{slow}, now, 2*time.Second, time.Hour), "the store has taken %d", stored)
	}
}

func TestAStreamOnACrowdedGatewayIsNotBlamed(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	stream := func(gateway uint64, done int64) *Task {
		return &Task{Kind: pb.Task_DRAIN, Node: &fleet.Node{}, gateway: gateway, started: now.Add(-time.Minute), done: done}
	}
	slow := stream(1, 100)
	require.True(t, HeldBackByGateway(slow, []*Task{slow, stream(1, 120), stream(2, 900)}, now))
	require.False(t, HeldBackByGateway(slow, []*Task{slow, stream(1, 900), stream(2, 900)}, now))
	require.False(t, HeldBackByGateway(slow, []*Task{slow, stream(2, 900)}, now))
}

// Bundles of 1 MB took 3 s. One of 3 MB goes to the store in a single write, so it shows nothing until it ends.
func TestABundleOfOneWriteIsNotHedgedForShowingNothing(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	stream := func(bytes int64, age time.Duration) *Task {
		k := &pb.Checkpoint{Record: &pb.Record{Bundles: []*pb.Bundle{{Bytes: bytes}}}}
		return &Task{Kind: pb.Task_DRAIN, Checkpoint: k, started: now.Add(-age)}
	}
	var s Streams
	s.Finished(stream(1e6, 3*time.Second), now)
	lags := func(t *Task) bool { return s.Lagging(t, []*Task{t}, now, 2*time.Second, time.Hour) }
	require.False(t, lags(stream(3e6, 8*time.Second)))
	require.True(t, lags(stream(3e6, 40*time.Second)), "it hangs")
	require.True(t, lags(stream(100e6, 80*time.Second)), "a large one would have shown something")
	late := stream(3e6, 8*time.Second)
	require.True(t, s.Lagging(late, []*Task{late}, now, 2*time.Second, 20*time.Second), "the drain would soon be given up")
}
