package tasks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

func TestAReadMovesWithinAChunkButItsRetriesDoNotForEver(t *testing.T) {
	check := &task{order: &pb.Task{Kind: pb.Task_CHECK_STORE}}
	check.read.Streamed.Add(7)
	require.EqualValues(t, 7, check.report().BytesDone)
	check.read.Streamed.Add(3 * bundle.ChunkBytes)
	require.EqualValues(t, bundle.ChunkBytes, check.report().BytesDone)
}
