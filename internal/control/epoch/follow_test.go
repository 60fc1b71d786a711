package epoch

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// The source has resumed and rolled back at random, and the archive has marked some more checkpoints than its gaps hold.
func TestAnArchivesGapsAccountForItsMarksAndChangeNothingElse(t *testing.T) {
	for seed := range uint64(2000) {
		random, source, ids := rand.New(rand.NewPCG(seed, 0)), &pb.Ledger{}, []uint64{1}
		for range 12 {
			last := ids[len(ids)-1]
			if ids = append(ids, last+1+10*random.Uint64N(2)); random.IntN(4) == 0 {
				last = ids[random.IntN(len(ids)-1)]
			}
			source.Gaps = append(source.Gaps, &pb.Gap{After: last, Before: ids[len(ids)-1]})
		}
		entry, want := &pb.Ledger{}, map[uint64]bool{}
		for _, id := range ids {
			if want[id] = source.Descent(nil).Descends(id, 0); random.IntN(3) == 0 {
				continue // not archived, though a leg may have ended there
			}
			if want[id] = want[id] && random.IntN(3) != 0; want[id] {
				entry.Floor = id
			}
			entry.Durable = append(entry.Durable, &pb.DurableEntry{Id: id, PassedOver: !want[id]})
		}
		descent := (&pb.Ledger{Gaps: gapsFor(entry, source)}).Descent(nil)
		for _, id := range ids {
			require.Equal(t, want[id], descent.Descends(id, 0), "seed %d, checkpoint %d", seed, id)
		}
	}
}
