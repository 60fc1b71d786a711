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
