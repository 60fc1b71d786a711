package restores

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"halyard.example/kedge/internal/format/ranks"
)

func TestLikelyRanksCoverTheSameShareOfTheJob(t *testing.T) {
	for saved, want := range map[uint32]string{1: "0", 6: "1-2", 8: "2-3", 12: "3-5", 25: "6-12"} {
		assert.Equal(t, want, ranks.String(likelyRanks(ranks.Spans([]uint32{3, 4, 5}), 12, saved)), saved)
	}
}
