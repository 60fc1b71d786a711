package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"halyard.example/kedge/internal/format/pb"
)

func TestANeighborIsNamedOnlyIfItsDiskHasRoomToSpare(t *testing.T) {
	for limit, want := range map[int64]int{8_300_000: 0, 12_500_000: 1} {
		s := newStory(t)
		s.claim("first", "a", "b", "c", "d")
		for i, up := range s.ups {
			up.Hello.Domain = []string{"east", "west"}[i%2]
			up.Report.Usage = &pb.Usage{DiskCap: limit}
			up.Report.Runs = []*pb.RunReport{{Id: "run", Job: "job", Size: 4, StateBytes: 1e6, Ranks: []*pb.Span{{First: uint32(i), Count: 1, Stride: 1}}}}
		}
		s.lead(s.c.cat)
		s.pass(3 * time.Second)
		assert.Len(t, s.sent["a"].Orders.Neighbors, want, limit)
	}
}
