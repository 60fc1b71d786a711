package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// epochSpan is the IDs of a counted epoch, which is what these tests have.
const epochSpan = 1_000_000_000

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
			foreign := unlisted(entry, &pb.Record{Id: id})
			require.Equal(t, foreign, New(entry, nil).History().Believed(&pb.Notices{Gaps: []*pb.Gap{{After: 1, Before: id}}}) == nil)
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

func TestAnEarlierReleaseGoesBehindTheNewestDurableCheckpointOnlyForAReason(t *testing.T) {
	const floor = epochSpan + 2
	rollback := []*pb.Gap{{After: floor - 1, Before: floor + 1}}
	for name, c := range map[string]struct {
		record  *pb.Record
		logged  []*pb.Gap
		foreign bool
	}{
		"goes on":                       {record: &pb.Record{Step: 91, Parent: floor + 4}},
		"replaces":                      {record: &pb.Record{Step: 5, Parent: floor}},
		"has a name of its own":         {record: &pb.Record{Step: 5, Parent: floor + 4, Label: "ice", ClockMs: 700}},
		"has a name, after a reset":     {record: &pb.Record{Step: 5, Parent: floor + 4, Label: "ice", ClockMs: 1}, foreign: true},
		"follows a logged rollback":     {record: &pb.Record{Step: 5, Parent: floor + 4}, logged: rollback},
		"follows an unlogged rollback":  {record: &pb.Record{Step: 5, Parent: floor + 4, Gaps: rollback}},
		"follows another log's reset":   {record: &pb.Record{Step: 5}, foreign: true},
		"follows another log's fall":    {record: &pb.Record{Step: 5, Parent: floor - 1}, foreign: true},
		"has run on since one of those": {record: &pb.Record{Step: 5, Parent: floor + 4}, foreign: true},
	} {
		claim := &pb.Ledger{
			Epoch: 2, Nonce: 20, Epochs: []*pb.Epoch{{Number: 1}}, Floor: floor, Durable: []*pb.DurableEntry{{Id: floor}}, Gaps: c.logged,
		}
		c.record.Id = floor + 5
		require.Equal(t, c.foreign, New(claim, map[uint64]*pb.Record{floor: {Id: floor, Step: 90, ClockMs: 600}}).History().Foreign(c.record), name)
	}
}

func TestARollbackAnswersForAForeignCheckpointWhoseClockWasFast(t *testing.T) {
	claim := &pb.Ledger{Epoch: 4, Nonce: 40, Job: "job", Epochs: []*pb.Epoch{{Number: 1, Nonce: 10}, {Number: 3, Nonce: 30, AfterUnixMs: 100}}}
	ours := &pb.Record{Id: 3*epochSpan + 1, Job: "job", EpochNonce: 30, TakenUnixMs: 200, Bundles: []*pb.Bundle{{Id: 1}}}
	theirs := &pb.Record{Id: 2*epochSpan + 1, Job: "job", EpochNonce: 21, TakenUnixMs: 9000, Bundles: []*pb.Bundle{{Id: 2}}, Ancestry: claim.Epochs[:1:1]}
	claim.Floor, claim.Durable = ours.Id, []*pb.DurableEntry{{Id: ours.Id}}
	ListEpoch(claim).AfterUnixMs = 300
	c := New(claim, map[uint64]*pb.Record{ours.Id: ours})
	c.Apply(&pb.Entry{Op: &pb.Entry_Adopt{Adopt: theirs}})
	all := func(*pb.Checkpoint) bool { return true }
	require.Error(t, c.History().Undecided(all))

	change, err := c.Decide(&pb.Command{Verb: pb.Command_ROLLBACK, Id: ours.Id}, Reach{Visible: all, Whole: all})
	require.NoError(t, err)
	for _, entry := range append(change.Entries, &pb.Entry{Op: &pb.Entry_Manifest{Manifest: change.ID}}) {
		c.Apply(entry)
	}
	require.NoError(t, c.History().Undecided(all))
}

// Release 0.3.0 gave an epoch a nonce, but kept no list. The next claim lists that epoch by its number alone.
func TestAClaimDescendsFromAnEpochThatAnOldReleaseDidNotList(t *testing.T) {
	old := &pb.Ledger{Number: 13, Epoch: 1, Nonce: 7}
	claim := &pb.Ledger{Number: 13, Epoch: 1, Nonce: 7}
	ListOldEpochs(claim)
	claim.Number, claim.Epoch, claim.Nonce = 14, 500, 8
	ListEpoch(claim)
	require.True(t, Descends(claim, old))
	require.False(t, Descends(claim, &pb.Ledger{Number: 20, Epoch: 2, Nonce: 9}), "a later old epoch, which a backup lacks")
	require.False(t, Descends(claim, &pb.Ledger{Number: 13, Epoch: 1, Nonce: 9, Epochs: []*pb.Epoch{{Number: 1, Nonce: 9}}}), "another, which is listed")
}
