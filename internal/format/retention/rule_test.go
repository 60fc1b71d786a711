package retention

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
)

func TestRulesAsPeopleTypeThem(t *testing.T) {
	for typed, want := range map[string]string{
		"3":                           "3",
		"010":                         "10",
		"2,6h:4,1d:7":                 "2,6h:4,1d:7",
		" 1D : 7 , 1000 Steps:5, 1\r": "1,1d:7,1000steps:5",
		"1h30m:2,1.5d:2,1w:4":         "2,90m:2,36h:2,7d:4",
		"5min:3,2 days:1,1m:4":        "2,1m:4,5m:3,2d:1",
		"24h:3,1d:5,1step:1":          "2,1d:5,1steps:1",
	} {
		rule, err := Parse(typed)
		require.NoError(t, err, typed)
		require.Equal(t, want, rule.String())
		require.Equal(t, rule, Stored(want))
	}
	for _, typed := range []string{
		"", "0", "-1", "1001", "two", "2,", "6h", "6h:", "6h:0", ":4", "6:4", "0s:4", "-1d:4", "1us:4", "d:4", "1h1d:4", "6h:4:2",
		"2,1M:12", "1mo:12", "12:00:00:4", "0steps:4", "1.5steps:4", "99999999w:1", "999999d:1", "1,1s:1,2s:1,3s:1,4s:1,5s:1,6s:1,7s:1,8s:1,9s:1",
	} {
		_, err := Parse(typed)
		require.Equal(t, errcode.Invalid, errcode.CodeOf(err), typed)
	}
}

func TestAUnionCoversBoth(t *testing.T) {
	a, b := Stored("2,6h:4,1d:7"), Stored("3,6h:2,10steps:1")
	both := a.Union(b)
	require.Equal(t, "3,6h:4,1d:7,10steps:1", both.String())
	require.True(t, both.Covers(a) && both.Covers(b) && a.Covers(Stored("")))
	require.False(t, a.Covers(b) || b.Covers(a))
}

func TestPeriodsOfStepsStartAtMultiples(t *testing.T) {
	for step, want := range map[int64]int64{-11: -2, -10: -1, -1: -1, 0: 0, 9: 0, 10: 1} {
		require.Equal(t, want, Term{Steps: 10}.Period(0, step), step)
	}
}
