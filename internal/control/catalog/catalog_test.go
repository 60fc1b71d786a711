package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

func withPins(pins, nodes int) Catalog {
	claim, manifests := &pb.Ledger{Epoch: 2}, map[uint64]*pb.Record{}
	for id := uint64(1); id <= uint64(pins); id++ {
		record := &pb.Record{Id: id}
		for n := range nodes {
			record.Bundles = append(record.Bundles, &pb.Bundle{
				Id: id<<32 + uint64(n), Root: make([]byte, 32), Bytes: 40e9, Ranks: []*pb.Span{{First: uint32(128 * n), Count: 128, Stride: 1}},
				Holders: []string{fmt.Sprint("node", n), fmt.Sprint("node", n+1)},
			})
		}
		claim.Durable, claim.Pins, manifests[id] = append(claim.Durable, &pb.DurableEntry{Id: id}), append(claim.Pins, id), record
	}
	return New(claim, manifests)
}

func TestACloneSharesOnlyTheRecords(t *testing.T) {
	c := withPins(3, 4)
	before, clone := proto.CloneOf(c.message()), c.Clone()
	require.True(t, proto.Equal(before, clone.message()))
	require.Same(t, c.Find(1).Record, clone.Find(1).Record)
	clone.Apply(Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Lose_{Lose: &pb.Upkeep_Lose{Id: 1}}}))
	clone.Apply(&pb.Entry{Op: &pb.Entry_Unpin{Unpin: 2}})
	require.True(t, proto.Equal(before, c.message()))
}

// A leader does both between two Raft heartbeats.
func BenchmarkWith500Pins(b *testing.B) {
	c := withPins(500, 2048)
	b.Run("clone", func(b *testing.B) {
		for b.Loop() {
			c.Clone()
		}
	})
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			_, err := proto.Marshal(c.message())
			require.NoError(b, err)
		}
	})
}
