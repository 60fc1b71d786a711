package restores

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

func TestLikelyRanksCoverTheSameShareOfTheJob(t *testing.T) {
	for saved, want := range map[uint32]string{1: "0", 6: "1-2", 8: "2-3", 12: "3-5", 25: "6-12"} {
		assert.Equal(t, want, ranks.String(likelyRanks(ranks.Spans([]uint32{3, 4, 5}), 12, saved)), saved)
	}
}

func TestASlotReadsTheBundleThatHasTheSamePlaceAmongTheRanks(t *testing.T) {
	record := &pb.Record{Size: 6}
	for _, held := range [][]uint32{{5}, {0, 1, 2}, {3, 4}} {
		record.Bundles = append(record.Bundles, &pb.Bundle{Ranks: ranks.Spans(held)})
	}
	launch := &pb.Command{Size: 6, Slots: 3, Stages: []*pb.Stage{{Node: "a", Slot: 1, Ranks: ranks.Spans([]uint32{2, 3})}, {Node: "b", Slot: 3}}}
	assert.Equal(t, []errand{{"a", 2, record.Bundles[2].Ranks}}, errands(launch, record))
}
