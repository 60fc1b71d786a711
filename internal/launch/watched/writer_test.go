package watched

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// In each story a number is that rank's first or last write to the set, and "log" is a write to the output.
func TestAnOutputMayGrowOnlyUntilItsWriterCouldBeAhead(t *testing.T) {
	for story, c := range map[string]struct {
		holders []int
		want    string
	}{
		"log 0 0 1 1":     {nil, "known"},
		"0 log 1 0 1":     {nil, "known"},
		"0 log 1 1 0":     {[]int{0}, "known"},
		"1 log 0 0 1":     {nil, "known"},
		"0 0 log 1 1":     {nil, "assumed"},
		"0 0 2 log 1 1 2": {[]int{0, 1, 2}, "assumed"},
		"1 1 log 0 0":     {nil, "assumed"},
		"1 1 log 0 2 0 2": {[]int{0}, "known"},
		"1 1 log 2 0 0 2": {[]int{1}, "unknown"},
		"0 0 log 2 2 1 1": {[]int{2}, "known"},
		"1 1 log 3 3":     {[]int{3}, "assumed"}, // the files are not numbered as the ranks are
		"3 3 1 1 log 0 0": {[]int{0}, "known"},   // the node also hears of another's files
		"0 1 log 0 1":     {nil, "unknown"},
	} {
		line := newTimeline()
		line.living = map[int]bool{noRank: true, 0: true, 1: true}
		line.metOutput("log")
		line.caughtUp()
		for _, rank := range c.holders {
			line.outputs["log"].holders[rank] = true
		}
		for event := range strings.FieldsSeq("log " + story) {
			if event == "log" {
				line.wroteOutput("log")
				line.outputs["log"].current().read = true
			} else {
				line.wroteSet(name{key: "set", rank: event}, source{}, false, false)
				line.latest.began = time.Now().Add(time.Hour) // no rank is late by the clock
			}
		}
		e, got := line.extentAt("log", "set", true), "known"
		if e.Doubt != "" {
			got = "unknown"
		} else if e.Assumed {
			got = "assumed"
		}
		require.Equal(t, c.want, got, story)
	}
}

func TestOneNodeThatKnowsAnOutputsWriterIsEnough(t *testing.T) {
	s := &Session{shared: []string{"."}}
	told := func(e extent) report { return report{Extents: map[string]extent{"log": e}} }
	guess, sure := told(extent{Assumed: true}), told(extent{})
	require.False(t, s.isAssumed([]report{guess, sure, guess}))
	require.True(t, s.isAssumed([]report{guess, told(extent{Untouched: true}), told(extent{Doubt: hurried})}))
}
