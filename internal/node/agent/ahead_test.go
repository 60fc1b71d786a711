package agent

import (
	"os"
	"testing"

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
