package cluster

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

func TestRecordsAndNoticesOutliveTheAgentUnlessTheyAreTorn(t *testing.T) {
	dir := t.TempDir()
	reopen := func() *records {
		r, err := openRecords(dir, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return r
	}
	r := reopen()
	r.want([]*pb.Record{{Id: 1, Job: "ocean"}, {Id: 2, Job: "ocean"}}, nil)
	r.wantNotices(&pb.Notices{Gaps: []*pb.Gap{{After: 3, Before: 9}}})
	require.Zero(t, r.keptNotices().Len(), "it is not synced yet")
	require.NoError(t, r.catchUp(t.Context()))

	for key, left := range map[string]struct{ records, notices int }{recordKey(2): {1, 1}, noticesKey: {2, 0}} {
		path := filepath.Join(dir, key)
		whole, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, n := range []int{0, 5, 14, len(whole) - 32, len(whole) - 16} {
			for _, torn := range [][]byte{whole[:n], slices.Concat(whole[:n], make([]byte, len(whole)-n))} {
				require.NoError(t, os.WriteFile(path, torn, 0o600))
				r := reopen()
				require.Len(t, r.ids(), left.records)
				require.Equal(t, left.notices, r.keptNotices().Len())
			}
		}
		require.NoError(t, os.WriteFile(path, whole, 0o600))
	}

	r = reopen()
	require.EqualValues(t, 9, r.keptNotices().Gaps[0].Before)

	released := &pb.Notices{Gaps: []*pb.Gap{{After: 7, Before: 7, OldPinRunId: "run", OldPinSeq: 2}}}
	require.NoError(t, os.WriteFile(filepath.Join(dir, noticesKey), ledger.Encode(released), 0o600))
	require.True(t, proto.Equal(&pb.Notices{Pins: []*pb.PinnedCall{{Id: 7, RunId: "run", Seq: 2}}}, reopen().keptNotices()), "a pin as release 0.1.0 kept it")
	r.wantNotices(&pb.Notices{})
	require.NoError(t, r.catchUp(t.Context()))
	require.Zero(t, reopen().keptNotices().Len())
}
