package agent

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/tier"
)

func (s *saved) readAhead(n *node) *pb.TaskReport {
	return n.do(s.t, &pb.Task{Kind: pb.Task_STAGE, Source: s.source, Ranks: s.source.Bundle.Ranks})
}

func TestARestoreOfWhatWasReadAheadNeedsNoSourceAtAll(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	s.source.Holders = nil
	c := s.start("c")
	require.Empty(t, s.readAhead(c).Error)
	assert.False(t, c.Report().WantsStore)
	assert.Zero(t, s.readAhead(c).BytesDone, "a new leader orders it again")
	require.NoError(t, os.Remove(s.stored))
	assert.EqualValues(t, shardBytes, s.mustRestore(c).Memory)
}

func TestARestoreVerifiesWhatWasReadAhead(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	s.a = s.start("c")
	require.Empty(t, s.readAhead(s.a).Error)
	s.flipMemory(1)
	assert.EqualValues(t, shardBytes-bundle.ChunkBytes, s.mustRestore(s.a).Memory)
}

func TestARestoreGoesOnFromWhatHasCome(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	s.source.Holders = nil
	c := s.start("c")
	s.flipStore(1)
	require.True(t, s.readAhead(c).Corrupt)
	s.flipStore(1)
	tiers := s.mustRestore(c)
	assert.EqualValues(t, bundle.ChunkBytes, tiers.Store)
	assert.EqualValues(t, shardBytes-bundle.ChunkBytes, tiers.Memory)
}

func TestAWrongGuessMakesWayForTheRestore(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	c := s.start("c", func(c *Config) { c.Memory = tier.Round(shardBytes) })
	require.EqualValues(t, shardBytes, s.readAhead(c).BytesDone)
	s.data = state(2, shardBytes)
	d := s.start("d")
	s.source = &pb.Source{Bundle: saveAndEnd(t, s.data, d, s.b), Holders: peers(d)}
	assert.EqualValues(t, shardBytes, s.mustRestore(c).Peer)
}

// The order to read ahead can come while the last launch's ranks are still being ended, and have all the memory.
func TestANodeWhoseRanksMoveReadsAheadOnceTheyHaveLeft(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	c := s.start("c", func(c *Config) { c.Memory = tier.Round(shardBytes) })
	c.Obey(&pb.Orders{Copies: 1})
	old := c.open(t, "old", 1, 2)
	checkpoint(t, old, 1, state(2, shardBytes))
	c.until(t, "a copy", holds(c.sealed(t, 1).Id, true))
	task := &pb.Task{Id: 1, Kind: pb.Task_STAGE, Source: s.source, Ranks: s.source.Bundle.Ranks}
	c.Obey(&pb.Orders{Runs: outcome("old", &pb.Outcome{Seq: 1, Step: 10, Id: 7}), Tasks: []*pb.Task{task}})
	require.Never(t, func() bool { return c.Report().Tasks[0].Done }, 300*time.Millisecond, 10*time.Millisecond)
	old.Close(false)
	require.Empty(t, c.until(t, "the end of the task", func(r *pb.Report) bool { return r.Tasks[0].Done }).Tasks[0].Error)
	assert.EqualValues(t, shardBytes, s.mustRestore(c).Memory)
}

func TestWhatWasReadAheadCountsForWhereItCameFrom(t *testing.T) {
	t.Parallel()
	s := newSaved(t)
	s.source.Holders = nil
	c := s.start("c")
	require.Empty(t, s.readAhead(c).Error)
	_, report, err := c.restore(t, s.source)
	require.NoError(t, err)
	origins := &pb.TierBytes{}
	origins.AddOrigins(report)
	assert.Equal(t, []int64{0, shardBytes}, []int64{origins.Memory, origins.Store})
}
