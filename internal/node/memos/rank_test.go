package memos

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
)

func newShelf(t *testing.T) *Shelf {
	pool := tier.NewPool(1<<30, func() {})
	t.Cleanup(pool.Close)
	return New(board.New(t.Context(), "node", slog.New(slog.DiscardHandler)), pool)
}

func reportOf(s *Shelf) *pb.MemoReport {
	report := &pb.Report{}
	s.Report(report)
	return report.Memos
}

// compute has rank 0 of 2 compute a set-up, and returns why that is not remembered.
func compute(t *testing.T, s *Shelf, run string, launch uint64) error {
	k := s.Seat(snapshot.Hello{Run: run, Size: 2})
	if _, err := k.Begin(t.Context(), snapshot.SetUp{Launch: launch, Floor: min(launch, 10)}, true); err != nil {
		return err
	}
	file, err := k.Grow(100)
	if err != nil {
		return err
	}
	require.NoError(t, file.Close())
	return k.Keep(100)
}

func TestASecondProgramOfALaunchDropsTheFirstsMemos(t *testing.T) {
	for _, second := range []string{"same", "other"} {
		s := newShelf(t)
		require.NoError(t, compute(t, s, "same", 10))
		require.Len(t, reportOf(s).Holdings, 1)
		require.Error(t, compute(t, s, second, 10))
		require.Empty(t, reportOf(s).Holdings)
		require.EqualValues(t, 11, reportOf(s).Floor)
	}
}

func TestARankOfAnEarlierLaunchOnlyVotesAgainst(t *testing.T) {
	s := newShelf(t)
	require.Error(t, compute(t, s, "unstamped", 0))
	require.NoError(t, compute(t, s, "new", 12))
	require.Error(t, compute(t, s, "old", 11))
	report := reportOf(s)
	require.Len(t, report.Holdings, 1)
	require.Len(t, report.Votes, 1)
	require.True(t, report.Votes[0].Lacking)
	require.EqualValues(t, 11, report.Votes[0].Of.Launch)
}

func TestAVerdictToComputeOutlivesItsLeader(t *testing.T) {
	for _, votesFirst := range []bool{true, false} {
		s := newShelf(t)
		k := s.Seat(snapshot.Hello{Run: "second", Size: 2})
		k.enter(snapshot.SetUp{Launch: 11, Floor: 10})
		if votesFirst {
			k.vote(true)
		}
		s.Orders = &pb.Orders{Memos: &pb.MemoOrders{Floor: 10, Verdicts: []*pb.MemoVerdict{{Of: k.of.Set()}}}}
		if s.Obey(); !votesFirst {
			k.vote(true)
		}
		s.Orders = &pb.Orders{}
		require.True(t, reportOf(s).Votes[0].Lacking)
	}
}

// A rehearsal reports the first reason that does not point to another rank.
func TestARankWhoseMemoWentWithAnothersRefusalSaysSo(t *testing.T) {
	s := newShelf(t)
	require.NoError(t, compute(t, s, "first", 10))
	for rank, want := range []string{"no whole set", "another rank"} {
		k := s.Seat(snapshot.Hello{Run: "second", Rank: uint32(rank), Size: 2})
		_, err := k.Begin(t.Context(), snapshot.SetUp{Launch: 11, Floor: 10}, false)
		require.ErrorContains(t, err, want)
	}
}
