package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestAnOldRecordDoesNotUndoAnUnpinThatTheLogHasForgotten(t *testing.T) {
	const unpinned = keptUnpinned + 6
	c := New(&pb.Ledger{Epoch: 2}, nil)
	for id := range uint64(unpinned) {
		c.Apply(&pb.Entry{Op: &pb.Entry_Unpin{Unpin: id + 1}})
	}
	require.NotContains(t, c.Next.Unpinned, uint64(1))
	for id, pinned := range map[uint64]bool{1: false, unpinned: false, unpinned + 1: true} {
		c.Apply(&pb.Entry{Op: &pb.Entry_Adopt{Adopt: &pb.Record{Id: id, Pin: true}}})
		require.Equal(t, pinned, c.Pinned(id), id)
	}
}
