package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/snapshot"
)

// Two nodes are each other's only partner, and the sick one has no --memory.
func TestASickNodeHoldsOneCheckpointAtATime(t *testing.T) {
	const bytes = 40 << 20
	s, data := newSite(t), state(1, bytes)
	roomy := func(c *Config) { c.Memory = 0 }
	sick, well := s.start("sick", roomy), s.start("well", roomy)
	dirs, _ := filepath.Glob(filepath.Join(sick.config.Dir, "*", "bundles"))
	sick.breakDisk(t)
	ranks := map[*node]snapshot.Rank{sick: sick.open(t, "run", 0, 2), well: well.open(t, "run", 1, 2)}
	obey := func(o *pb.Outcome, stored []uint64) {
		for n, partner := range map[*node]*node{sick: well, well: sick} {
			n.Obey(&pb.Orders{Partners: peers(partner), Runs: outcome("run", o), Dispensable: stored})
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
	copied := func(seq uint64, required bool) []uint64 {
		bundles := call(seq, required)
		for _, id := range bundles {
			well.until(t, "a synced copy", holds(id, true))
			sick.until(t, "a copy", holds(id, false))
		}
		return bundles
	}
	obey(&pb.Outcome{}, nil)
	first := copied(1, false)

	if c, err := ranks[sick].Begin(timeout(t), request(2, bytes)); err == nil {
		fill(c, data)
	}
	skip := sick.skip(t)
	assert.Contains(t, skip.Detail, "--memory")
	assert.Equal(t, pb.Skip_NONE, skip.Shortage, "the leader would save through the store for the rest of the run")
	obey(&pb.Outcome{Seq: 2, Step: 20, Skip: skip}, nil)

	third := copied(3, true)
	obey(&pb.Outcome{Seq: 1, Step: 10, Id: 1, Durable: true}, first)
	obey(&pb.Outcome{Seq: 3, Step: 30, Id: 3, Durable: true}, third)
	sick.until(t, "room, once the store has the third", func(r *pb.Report) bool { return !holds(third[0], false)(r) && !holds(third[1], false)(r) })
	fourth := copied(4, false)

	// Nor may the store be waited for once the disk is well.
	require.NoError(t, os.Remove(dirs[0]))
	sick.until(t, "a synced copy", holds(fourth[0], true))
	obey(&pb.Outcome{Seq: 4, Step: 40, Id: 4}, nil)
	copied(5, false)
}
