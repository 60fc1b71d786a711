package agent

import (
	"bytes"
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
	neighbor.until(t, "a stand-in's copy", holds(saved.Id, true))
	sick.Obey(&pb.Orders{Partners: peers(partner), Neighbors: peers(neighbor), Runs: outcome("run", &pb.Outcome{Seq: 1, Step: 10, Id: 7})})
	sick.until(t, "the hand-over", func(r *pb.Report) bool { return len(r.Holdings) == 0 })
	got, _, err := partner.restore(t, &pb.Source{Bundle: saved, Holders: peers(neighbor)})
	require.NoError(t, err)
	assert.True(t, bytes.Equal(data, got))
}

// savesBesideAHeldDisk returns once the partner has a small bundle, of which the owner's disk has taken nothing.
func savesBesideAHeldDisk(t *testing.T) (owner *node, id uint64, release func()) {
	s := newSite(t)
	owner, partner := s.start("owner"), s.start("partner")
	owner.Obey(&pb.Orders{Partners: peers(partner)})
	release = owner.hangDisk(t)
	checkpoint(t, owner.open(t, "run", 0, 1), 1, state(1, shardBytes))
	id = owner.sealed(t, 1).Id
	partner.until(t, "a synced copy", holds(id, true))
	return owner, id, release
}

// Once the leader has counted it, a copy could not give way to the ranks.
func TestACopyCountsOnlyOnTheDisk(t *testing.T) {
	owner, id, release := savesBesideAHeldDisk(t)
	assert.True(t, owner.until(t, "a copy in memory", holds(id, false)).Holdings[0].Lent)
	release()
	assert.False(t, owner.until(t, "a synced copy", holds(id, true)).Holdings[0].Lent)
}

func TestACopyInMemoryGivesWayWithoutTheLeader(t *testing.T) {
	owner, _, _ := savesBesideAHeldDisk(t)
	owner.runs.YieldMemory(&tier.Shortage{})
	assert.Equal(t, "memory", owner.skip(t).Cause)
	assert.Empty(t, owner.Report().Holdings)
}

func TestASavedCopyThatCannotLeaveItsBufferMakesWayForARestore(t *testing.T) {
	s, data := newSite(t), ocean(1)
	sick, partner := s.start("sick", func(c *Config) { c.Memory = shardBytes * 5 / 4 }), s.start("partner")
	sick.breakDisk(t)
	sick.Obey(&pb.Orders{Partners: peers(partner)})
	k := sick.open(t, "run", 0, 1)
	checkpoint(t, k, 1, data)
	saved := sick.sealed(t, 1)
	require.Less(t, partner.until(t, "a synced copy", holds(saved.Id, true)).Usage.DiskUsed, int64(shardBytes), "the copy is not compressed")
	sick.Obey(&pb.Orders{Partners: peers(partner), Runs: outcome("run", &pb.Outcome{Seq: 1, Step: 10, Id: 7})})
	k.Close(true)

	got, _, err := sick.restore(t, &pb.Source{Bundle: saved, Holders: peers(partner)})
	require.NoError(t, err)
	assert.True(t, bytes.Equal(data, got))
}
