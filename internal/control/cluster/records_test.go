package cluster

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestRecordsAndGapsOutliveTheAgentUnlessTheyAreTorn(t *testing.T) {
	dir := t.TempDir()
	reopen := func() *records {
		r, err := openRecords(dir, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return r
	}
	r := reopen()
	r.want([]*pb.Record{{Id: 1, Job: "ocean"}, {Id: 2, Job: "ocean"}}, nil)
	r.wantGaps(&pb.Gaps{Gaps: []*pb.Gap{{After: 3, Before: 9}}})
	require.Empty(t, r.keptGaps(), "it is not synced yet")
	require.NoError(t, r.catchUp(t.Context()))

	for key, left := range map[string]struct{ records, gaps int }{recordKey(2): {1, 1}, gapsKey: {2, 0}} {
		path := filepath.Join(dir, key)
		whole, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, n := range []int{0, 5, 14, len(whole) - 32, len(whole) - 16} {
			for _, torn := range [][]byte{whole[:n], slices.Concat(whole[:n], make([]byte, len(whole)-n))} {
				require.NoError(t, os.WriteFile(path, torn, 0o600))
				r := reopen()
				require.Len(t, r.ids(), left.records)
				require.Len(t, r.keptGaps(), left.gaps)
			}
		}
		require.NoError(t, os.WriteFile(path, whole, 0o600))
	}

	r = reopen()
	require.EqualValues(t, 9, r.keptGaps()[0].Before)
	r.wantGaps(&pb.Gaps{})
	require.NoError(t, r.catchUp(t.Context()))
	require.Empty(t, reopen().keptGaps())
}
