package agent

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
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
