package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestWhatAnEarlierReleaseLeftIsBelievedOnlyOfEpochsThatItLedInThisLog(t *testing.T) {
	entry := &pb.Ledger{Number: 9, Epoch: 2, Nonce: 20}
	claim := func(epoch uint64) {
		ListOldEpochs(entry)
		entry.Epoch, entry.Nonce = epoch, 10*epoch
		ListEpoch(entry)
	}
	believed := func() (epochs []uint64) {
		for epoch := uint64(1); epoch <= entry.Epoch; epoch++ {
			id := epoch*epochSpan + 1
			foreign := Foreign(entry, &pb.Record{Id: id})
			require.Equal(t, foreign, New(entry, nil).Believed(&pb.Notices{Gaps: []*pb.Gap{{After: 1, Before: id}}}) == nil)
			if !foreign {
				epochs = append(epochs, epoch)
			}
		}
		return epochs
	}
	claim(3)
	claim(6)
	require.Equal(t, []uint64{1, 2}, believed())
	entry.Epoch, entry.Nonce = 7, 70 // the job goes back to that release for a while
	claim(8)
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7}, believed())
}
