package agent

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/tier"
)

func TestASickNodeHandsALargeCopyOverThoughItHasMemory(t *testing.T) {
	s, data := newSite(t), state(1, 40<<20)
	sick, partner, neighbor := s.start("sick", func(c *Config) { c.Memory = 0 }), s.start("partner"), s.start("neighbor")
	sick.breakDisk(t)
	sick.Obey(&pb.Orders{Partners: peers(partner), Neighbors: peers(neighbor)})
	checkpoint(t, sick.open(t, "run", 0, 1), 1, data)
	saved := sick.sealed(t, 1)
	partner.until(t, "a synced copy", holds(saved.Id, true))
	sick.Obey(&pb.Orders{Partners: peers(partner), Neighbors: peers(neighbor), Runs: outcome("run", &pb.Outcome{Seq: 1, Step: 10, Id: 7})})
	sick.until(t, "the hand-over", func(r *pb.Report) bool { return len(r.Holdings) == 0 })
	got, _, err := partner.restore(t, &pb.Source{Bundle: saved, Holders: peers(neighbor)})
	require.NoError(t, err)
	assert.True(t, bytes.Equal(data, got))
	assert.True(t, holds(saved.Id, true)(neighbor.Report()))
}

// savesBesideAHeldDisk returns once the partner has a large bundle, of which the owner's disk has taken nothing.
func savesBesideAHeldDisk(t *testing.T, neighbor bool) (owner *node, id uint64, release func()) {
	s := newSite(t)
	owner, partner := s.start("owner"), s.start("partner")
	orders := &pb.Orders{Partners: peers(partner)}
	if neighbor {
		orders.Neighbors = peers(s.start("neighbor"))
	}
	owner.Obey(orders)
	release = owner.hangDisk(t)
	checkpoint(t, owner.open(t, "run", 0, 1), 1, state(1, 40<<20))
	id = owner.sealed(t, 1).Id
	partner.until(t, "a synced copy", holds(id, true))
	return owner, id, release
}

// Once the leader has counted it, such a copy could not give way to the ranks.
func TestALargeCopyThatNobodyCanTakeOverCountsOnlyOnTheDisk(t *testing.T) {
	owner, id, release := savesBesideAHeldDisk(t, false)
	r := owner.Report()
	assert.True(t, len(r.Holdings) == 0 || r.DiskTrouble != "", "the copy counts while a sound disk has yet to take it")
	release()
	owner.until(t, "a synced copy", holds(id, true))
}

func TestALargeCopyThatANeighborCanTakeOverCountsAtOnce(t *testing.T) {
	owner, id, _ := savesBesideAHeldDisk(t, true)
	assert.True(t, holds(id, false)(owner.Report()))
}

func TestACopyThatGivesWayIsListedForTheLeaderToDrop(t *testing.T) {
	owner, id, _ := savesBesideAHeldDisk(t, false)
	owner.runs.YieldMemory(&tier.Shortage{})
	assert.Equal(t, "memory", owner.skip(t).Cause)
	assert.True(t, holds(id, false)(owner.Report()))
}

// The copy must stay good for whoever can take it later.
func TestARestoreUnpacksACopyThatCannotLeaveItsBuffer(t *testing.T) {
	t.Parallel()
	for _, later := range []string{"neighbor", "disk"} {
		t.Run(later, func(t *testing.T) {
			t.Parallel()
			s, data := newSite(t), ocean(1)
			sick, partner := s.start("sick", func(c *Config) { c.Memory = shardBytes * 5 / 4 }), s.start("partner")
			dirs, _ := filepath.Glob(filepath.Join(sick.config.Dir, "*", "bundles"))
			sick.breakDisk(t)
			sick.Obey(&pb.Orders{Partners: peers(partner)})
			k := sick.open(t, "run", 0, 1)
			checkpoint(t, k, 1, data)
			saved := sick.sealed(t, 1)
			require.Less(t, partner.until(t, "a synced copy", holds(saved.Id, true)).Usage.DiskUsed, int64(shardBytes), "the copy is not compressed")
			sick.Obey(&pb.Orders{Partners: peers(partner), Runs: outcome("run", &pb.Outcome{Seq: 1, Step: 10, Id: 7})})
			k.Close(true)

			got, _, err := sick.restore(t, &pb.Source{Bundle: saved})
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, got))

			holder := sick
			if later == "neighbor" {
				holder = s.start("neighbor")
				sick.Obey(&pb.Orders{Partners: peers(partner), Neighbors: peers(holder)})
			} else {
				require.NoError(t, os.Remove(dirs[0]))
			}
			holder.until(t, "a synced copy", holds(saved.Id, true))
			holder.evict(saved.Id)
			got, _, err = s.start("reader").restore(t, &pb.Source{Bundle: saved, Holders: peers(holder)})
			require.NoError(t, err)
			assert.True(t, bytes.Equal(data, got))
		})
	}
}
