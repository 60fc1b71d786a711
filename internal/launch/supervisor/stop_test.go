package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

// One stall makes one drain long, and leaves several checkpoints waiting. They then drain as fast as ever.
func TestAStallOfTheStoreDoesNotStopAJobEarly(t *testing.T) {
	for name, c := range map[string]struct {
		deadline, drain, stall time.Duration
		waiting                int
		pinned                 bool
	}{
		"owed": {100 * time.Second, 100 * time.Millisecond, 8 * time.Second, 6, false},
		"pins": {300 * time.Second, 6 * time.Second, 40 * time.Second, 4, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2, Config{Deadline: start.Add(c.deadline), HangAfter: time.Hour})
			w.state.Drain = &pb.DrainStatus{LastTookMs: c.drain.Milliseconds()}
			for i := range c.waiting {
				w.save(int64(i))
				w.state.Checkpoints[i].Pinned, w.state.Checkpoints[i].Owed = c.pinned, !c.pinned
				w.pass(c.stall / time.Duration(c.waiting))
			}
			w.state.Drain = &pb.DrainStatus{LastTookMs: (c.drain + c.stall).Milliseconds(), LastStallMs: c.stall.Milliseconds()}
			for _, k := range w.state.Checkpoints {
				w.pass(c.drain)
				k.State, k.Owed, w.state.Drain = "durable", false, &pb.DrainStatus{LastTookMs: c.drain.Milliseconds()}
			}
			w.pass(start.Add(c.deadline * 2 / 3).Sub(w.clock))
			require.Zero(t, w.halts, w.log)
			w.pass(start.Add(c.deadline - 2*c.drain).Sub(w.clock))
			require.NotZero(t, w.halts)
		})
	}
}

// A drain of 17 s is cut off, and begins again on a store that needs 168 s. Its progress moves by chunks, and is seen every 5 s.
func TestAStoreThatReturnsSlowStopsTheJobInTime(t *testing.T) {
	const chunks, fast, slow = 24, 700 * time.Millisecond, 7 * time.Second
	for before := time.Duration(1); before < chunks; before++ {
		s, outage := stopper{started: start, given: start.Add(215 * time.Second)}, before*fast
		for age := time.Second; s.reason == ""; age += waits.CalmEvery {
			status, done, still := &pb.Status{}, age/fast, age%fast
			if age > outage {
				status.StoreError, done, still = "connection refused", (age-outage)/slow, (age-outage)%slow
				require.Less(t, int(done), chunks/5+1, "the outage came after %d chunks", before)
			}
			bytes := int64(done) << 21
			status.Drain = &pb.DrainStatus{Id: 1, Bytes: chunks << 21, BytesDone: bytes, AgeMs: age.Milliseconds(), StillMs: still.Milliseconds()}
			s.update(Observation{Now: start.Add(age), Status: status}, nil, 0)
		}
		require.Greater(t, s.since.Sub(start), outage)
		require.GreaterOrEqual(t, s.deadline.Sub(s.since), chunks*slow, "the outage came after %d chunks", before)
	}
}

// A write times out in a stall, and its next try fills the socket's buffers. That splits the stall in two.
func TestTheEndOfAStallIsNotCountedForEveryWaitingDrain(t *testing.T) {
	var p drainPace
	see := func(age, mb, still int64) time.Duration {
		_, unstalled := p.project(&pb.DrainStatus{Id: 1, Bytes: 80e6, BytesDone: mb * 1e6, AgeMs: age * 1000, StillMs: still * 1000})
		return unstalled
	}
	see(32, 4, 31)
	p.failed = true
	see(35, 4, 34)
	see(37, 6, 0)
	require.Less(t, see(42, 14, 0), 20*time.Second)
	require.InDelta(t, 15, see(47, 54, 0).Seconds(), 5)
}
