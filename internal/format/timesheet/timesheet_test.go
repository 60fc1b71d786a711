package timesheet

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"halyard.example/kedge/internal/format/pb"
)

func TestTheAccountsAddUpAndTheSheetStaysSmall(t *testing.T) {
	ms, account, id := rapid.Int64Range(-1000, 1e9), rapid.Int32Range(0, int32(AllocationChanges)), rapid.Uint64Range(0, 5)
	rapid.Check(t, func(t *rapid.T) {
		s, wall := Of(nil), int64(0)
		t.Repeat(map[string]func(*rapid.T){
			"pass": func(t *rapid.T) {
				passed := ms.Draw(t, "ms")
				rapid.SampledFrom([]func(int64){s.Pass, s.PassUnwatched}).Draw(t, "how")(passed)
				wall += max(0, passed)
			},
			"turn":   func(t *rapid.T) { s.Turn(Account(account.Draw(t, "to")), ms.Draw(t, "ago")) },
			"move":   func(t *rapid.T) { s.Move(Work, Account(account.Draw(t, "to")), ms.Draw(t, "ms")) },
			"commit": func(t *rapid.T) { s.Commit(id.Draw(t, "id"), ms.Draw(t, "work")) },
			"resume": func(t *rapid.T) {
				s.Resume(&pb.Record{Id: id.Draw(t, "id"), Run: id.Draw(t, "run"), WorkMs: rapid.Ptr(ms, true).Draw(t, "work")})
			},
			"fail": func(*rapid.T) {
				for _, s.Run = range strings.Fields("a b c d") {
					s.Fail(1_800_000_000_000, "x"+strings.Repeat("é", 500))
				}
			},
			"": func(t *rapid.T) {
				require.Equal(t, wall, s.Wall())
				for _, spent := range s.SpentMs {
					require.GreaterOrEqual(t, spent, int64(0))
				}
				data, err := proto.Marshal(s.Message())
				require.NoError(t, err)
				require.Less(t, len(data), 2048)
			},
		})
	})
}

func TestARollbackUndoesWorkAndAnotherBringsItBack(t *testing.T) {
	s := Of(&pb.Timesheet{Open: Work})
	s.Pass(1000)
	s.Commit(2, 900)
	for i, held := range []int64{300, 300, 900} {
		s.Resume(&pb.Record{Id: uint64(3 + i), WorkMs: &held})
		require.Equal(t, []int64{held, 1000 - held}, []int64{s.Spent(Work), s.Spent(Redone)})
	}
}

func TestALeaseOfAnEarlierJobOrMomentIsPassedOver(t *testing.T) {
	entry := &pb.Ledger{ResetAt: 7, Timesheet: &pb.Timesheet{ResetAt: 7, Version: 2}}
	for _, stale := range []*pb.Timesheet{nil, {Version: 9}, {ResetAt: 7, Version: 1}} {
		require.Same(t, entry.Timesheet, Newest(entry, &pb.Lease{Timesheet: stale}))
	}
	later := &pb.Timesheet{ResetAt: 7, Version: 2}
	require.Same(t, later, Newest(entry, &pb.Lease{Timesheet: later}))
}
