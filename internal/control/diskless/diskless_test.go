package diskless

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/format/pb"
)

func TestTheTightestNodeDecidesHowAJobSaves(t *testing.T) {
	var r Route
	judge := func(room int64) bool {
		return r.Judge(Job{Keep: 1, Copies: 2, DrainRate: 1e9}, []Node{{Name: "small", State: 20e9, Room: room}, {Name: "large", State: 40e9, Room: room}})
	}
	require.False(t, judge(106e9))
	require.Empty(t, r.Note())

	require.True(t, judge(90e9))
	require.Equal(t, sizing.BetweenDrains, r.Mode())
	edge := sizing.Job{State: 40e9, Keep: 1, Copies: 2, Diskless: true, Ratio: 2}.Least(sizing.EveryCall)
	require.False(t, judge(edge), "a better mode needs some slack")
	require.True(t, judge(106e9))
	require.False(t, judge(edge))

	r.Measure(100, 100)
	require.True(t, judge(106e9))
	require.Regexp(t, "saves through the store.* in 1m0s.*node large", r.Note())
	r.Measure(100, 50)
	require.True(t, judge(106e9))
	require.Equal(t, sizing.EveryCall, r.Mode())
}

func TestOnlyANodeWithTooManyCopiesHandsItsDrainOver(t *testing.T) {
	record := &pb.Record{Bundles: []*pb.Bundle{
		{Id: 1, Bytes: 100, Holders: []string{"a0", "b0"}},
		{Id: 2, Bytes: 100, Holders: []string{"a1", "b1"}},
		{Id: 3, Bytes: 67, Holders: []string{"b0", "a0"}},
		{Id: 4, Bytes: 67, Holders: []string{"b1", "a1"}},
		{Id: 5, Bytes: 67, Holders: []string{"b2", "a1", "a0"}}, // a hedge does not stay
	}}
	var d Drainers
	for i, want := range []string{"a0", "b1", "b0", "b1", "b2"} {
		require.Equal(t, want, d.Of(record, record.Bundles[i], 2))
	}
}

func TestRepairsGoToTheEmptiestNodeUntilNoneHasRoom(t *testing.T) {
	all := Sorted([]Vacancy[string]{{"full", 1}, {"small", 2}, {"spare", 5}, {"same domain", 9}})
	suits, ready := func(n string) bool { return n != "same domain" }, func(string) bool { return true }
	_, full := all.Take(2, suits, func(string) bool { return false })
	require.False(t, full, "a busy node is worth waiting for")
	for _, want := range []string{"spare", "spare", "small", ""} {
		got, full := all.Take(2, suits, ready)
		require.Equal(t, want, got)
		require.Equal(t, want == "", full)
	}
}
