package agent

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/affinity"
)

// crowd seats a computing rank on every core of the node.
func (n *node) crowd(t *testing.T) {
	cores, err := affinity.Of(os.Getpid())
	require.NoError(t, err)
	for range cores {
		n.Sched.Seat(os.Getpid()).Compute()
	}
	go func() { assert.NoError(t, n.Sched.Run(n.Life, n.Log)) }()
	n.until(t, "a full node", func(*pb.Report) bool { return n.Sched.Full() })
}

// fullPair saves a shard that is larger than a disk's queue, and than a drain's window, on two full nodes.
func fullPair(t *testing.T, changes ...func(*Config)) (owner, partner *node, b *pb.Bundle) {
	s := newSite(t)
	owner, partner = s.start("owner", changes...), s.start("partner", changes...)
	owner.crowd(t)
	partner.crowd(t)
	data := state(1, 14*bundle.ChunkBytes+12345)
	clear(data[:5*bundle.ChunkBytes/2])
	return owner, partner, saveAndEnd(t, data, owner, partner)
}

// drain returns the report of a drain, once the store's copy has been verified.
func (n *node) drain(t *testing.T, source *pb.Source) *pb.TaskReport {
	t.Helper()
	n.Obey(&pb.Orders{Tasks: []*pb.Task{{Id: 1, Kind: pb.Task_DRAIN, Source: source, StoreKey: "d/bundle"}}})
	report := n.until(t, "a drain", func(r *pb.Report) bool { return r.Tasks[0].Done }).Tasks[0]
	require.Empty(t, report.Error)
	require.Empty(t, n.do(t, &pb.Task{Kind: pb.Task_CHECK_STORE, Source: source, StoreKey: "d/bundle"}).Error)
	return report
}

func TestAFullNodeSavesAndDrains(t *testing.T) {
	for name, change := range map[string]func(*Config){
		"lean":          func(c *Config) { c.Memory = 0 },
		"diskless":      diskless,
		"a small disk":  func(c *Config) { c.Disk = 227 << 20 },
		"little memory": func(c *Config) { c.Memory = 32 << 20 },
	} {
		t.Run(name, func(t *testing.T) {
			owner, partner, b := fullPair(t, change)
			for _, n := range []*node{owner, partner} {
				before := n.Report().Usage.DiskUsed
				report := n.drain(t, &pb.Source{Bundle: b})
				assert.Equal(t, b.Bytes, report.BytesDone)
				assert.Less(t, report.StoredBytes, b.Bytes-2*bundle.ChunkBytes)
				assert.Equal(t, before, n.Report().Usage.DiskUsed)
			}
		})
	}
}

func TestADrainMakesUpForADamagedChunkThatItReadAhead(t *testing.T) {
	owner, partner, b := fullPair(t)
	owner.evict(b.Id)
	flip(t, owner.file(t, b.Id), 9)
	owner.drain(t, &pb.Source{Bundle: b, Holders: peers(partner)})
	assert.Equal(t, []string{"owner"}, blamed(owner))
}

func TestOnlyAFullNodeReportsASlowdown(t *testing.T) {
	for _, full := range []bool{false, true} {
		n := newSite(t).start("a")
		if full {
			n.crowd(t)
		}
		k := n.open(t, "run", 0, 1)
		for seq := uint64(1); seq <= 2; seq++ {
			checkpoint(t, k, seq, state(seq, shardBytes))
			n.sealed(t, seq)
		}
		assert.Equal(t, full, n.Report().Runs[0].Attempts[1].SlowdownUs > 0)
	}
}

func TestOnlyAFullNodesDrainReportsASlowdown(t *testing.T) {
	owner, _, b := fullPair(t)
	assert.Positive(t, owner.drain(t, &pb.Source{Bundle: b}).SlowdownUs)

	s := newSite(t)
	owner, partner := s.start("owner"), s.start("partner")
	b = saveAndEnd(t, state(1, shardBytes), owner, partner)
	assert.Zero(t, owner.drain(t, &pb.Source{Bundle: b}).SlowdownUs)
}
