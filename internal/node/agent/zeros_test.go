package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
)

// The leader ends a drain that shows no progress. A rate of one byte a second lets nothing reach the store.
func TestADrainShowsProgressThroughZerosBeforeItHasWrittenAnything(t *testing.T) {
	n := newSite(t).start("a")
	b := saveAndEnd(t, make([]byte, 8*bundle.ChunkBytes), n)
	n.Obey(&pb.Orders{Tasks: []*pb.Task{{Id: 1, Kind: pb.Task_DRAIN, Source: &pb.Source{Bundle: b}, StoreKey: "d/bundle", BytesPerS: 1}}})
	report := n.until(t, "progress", func(r *pb.Report) bool { return r.Tasks[0].BytesDone > 0 })
	require.Zero(t, report.Usage.StoreWritten)
}
