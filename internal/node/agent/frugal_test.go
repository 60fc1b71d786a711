package agent

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/snapshot"
)

// Two nodes are each other's only partner, and the sick one has no --memory.
func TestASickNodeKeepsToThreeTimesItsState(t *testing.T) {
	const bytes = 80 << 20
	s, data := newSite(t), state(1, bytes)
	roomy := func(c *Config) { c.Memory = 0 }
	sick, well := s.start("sick", roomy), s.start("well", roomy)
	sick.breakDisk(t)
	ranks := map[*node]snapshot.Rank{sick: sick.open(t, "run", 0, 2), well: well.open(t, "run", 1, 2)}
	obey := func(o *pb.Outcome, drop, stored []uint64) {
		for n, partner := range map[*node]*node{sick: well, well: sick} {
			n.Obey(&pb.Orders{Partners: peers(partner), Runs: outcome("run", o), Drop: drop, Dispensable: stored})
		}
	}
	call := func(seq uint64, required bool) (bundles []uint64) {
		for _, n := range []*node{sick, well} {
			r := request(seq, bytes)
			r.Required = required
			c, err := ranks[n].Begin(timeout(t), r)
			require.NoError(t, err)
			fill(c, data)
			bundles = append(bundles, n.sealed(t, seq).Id)
		}
		return bundles
	}
	save := func(seq uint64, required bool) []uint64 {
		bundles := call(seq, required)
		for _, id := range bundles {
			well.until(t, "a synced copy", holds(id, true))
			sick.until(t, "a copy", holds(id, false))
		}
		obey(&pb.Outcome{Seq: seq, Step: 10 * int64(seq), Id: seq}, nil, nil)
		return bundles
	}
	obey(&pb.Outcome{}, nil, nil)
	first := save(1, false)
	sick.until(t, "a free buffer", func(*pb.Report) bool { return sick.held.Get(first[0]).Own == nil })

	second := call(2, false)
	r := well.until(t, "a skip or a copy", func(r *pb.Report) bool {
		return r.Runs[0].Attempts[0].Skip != nil || holds(second[1], false)(sick.Report())
	})
	require.LessOrEqual(t, sick.Report().Usage.MemoryUsed, int64(3.25*bytes))
	skip := r.Runs[0].Attempts[0].Skip
	assert.Contains(t, skip.Detail, "--memory")
	assert.Equal(t, pb.Skip_NONE, skip.Shortage, "the leader would save through the store for the rest of the run")

	obey(&pb.Outcome{Seq: 2, Step: 20, Skip: skip}, second, first)
	sick.until(t, "room, once the store has the first", func(r *pb.Report) bool { return len(r.Holdings) == 0 })
	save(3, false)
	save(4, true)
}
