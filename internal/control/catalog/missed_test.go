package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// A restarted agent takes an old call for skipped. This one's checkpoint has been unpinned and deleted, so no pin of its step makes it good.
func TestACallThatWasSavedAsAPinIsNotMissed(t *testing.T) {
	c := New(&pb.Ledger{Epoch: 2}, nil)
	c.Run = &pb.Run{Id: "run1", Origin: 2*epochSpan + 1}
	c.Next.PinnedCalls = []*pb.PinnedCall{{Id: 2*epochSpan + 2, RunId: "run1", Seq: 3}}

	entry, news := c.Miss(&pb.Outcome{Seq: 3, Step: 30, Skip: &pb.Skip{}})
	require.Nil(t, entry)
	require.False(t, news)

	entry, news = c.Miss(&pb.Outcome{Seq: 4, Step: 40, Skip: &pb.Skip{}})
	require.NotNil(t, entry, "the next call was not saved")
	require.True(t, news)
}

func TestNoNoticeIsForgottenWhileAnUndrainedRecordCarriesIt(t *testing.T) {
	c := New(&pb.Ledger{Epoch: 2, Floor: epochSpan}, nil)
	record := &pb.Record{Id: epochSpan - 1}
	for id := uint64(1); id <= keptNotices+10; id++ {
		record.Gaps = append(record.Gaps, &pb.Gap{After: 3 * id, Before: 3*id + 2})
		record.PinnedCalls = append(record.PinnedCalls, &pb.PinnedCall{Id: 3 * id})
		record.MissedPins = append(record.MissedPins, &pb.MissedPin{Before: 3 * id, Seq: id, Closed: true})
	}
	AddNotices(c.Next, record.Notices())
	forgotten := func() int {
		editor(c).pruneNotices()
		return Unknown(c.Next, record.Notices()).Len()
	}
	require.Zero(t, forgotten(), "the nodes have yet to bring it")
	c.Apply(&pb.Entry{Op: &pb.Entry_Adopt{Adopt: record}})
	c.Apply(&pb.Entry{Op: &pb.Entry_Recalled{Recalled: true}})
	require.Zero(t, forgotten())
	c.Apply(&pb.Entry{Op: &pb.Entry_Collect{Collect: record.Id}})
	require.NotZero(t, forgotten())
}
