package campaign

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// story reads events, each written as its second, its kind, and perhaps its number and pause. A step takes 1 s.
func story(text string) (*ledger, error) {
	var events []event
	for line := range strings.SplitSeq(text, ";") {
		var e event
		var at, paused float64
		_, _ = fmt.Sscan(strings.TrimSpace(line), &at, &e.Kind, &e.N, &paused)
		e.At, e.Paused = times(at, time.Second), times(paused, time.Second)
		events = append(events, e)
	}
	return book(events, Site{Queue: 100 * time.Second, Person: 1000 * time.Second}, time.Second)
}

const firstStart = "0 granted 10; 1 launch; 2 started; 3 set-up; 10 restored 0; 11 step 1; 12 step 2; 12 saving 2;"

func TestEveryMomentHasOneCause(t *testing.T) {
	for name, c := range map[string]struct {
		events     string
		work       float64
		lost       map[Cause]float64
		recoveries []time.Duration
	}{
		"a fault undoes the steps since the checkpoint, and not its pause": {
			events: "13.5 step 3 0.25; 14 struck; 16 launch; 19 started; 23 set-up; 28 restored 2",
			work:   2, lost: map[Cause]float64{Pauses: 0.25, Redone: 1.75, Noticing: 2, Relaunching: 3, SettingUp: 4, Restoring: 5},
			recoveries: []time.Duration{14 * time.Second},
		},
		"a save that a fault cuts short is a pause": {
			events: "20 struck; 21 launch; 22 started; 23 set-up; 24 restored 0",
			lost:   map[Cause]float64{Pauses: 8, Redone: 2, Noticing: 1, Relaunching: 1, SettingUp: 1, Restoring: 1},

			recoveries: []time.Duration{4 * time.Second},
		},
		"a second fault prolongs one recovery": {
			events: "13 step 3; 13 struck; 14 launch; 15 started; 15.5 struck; 20 launch; 21 started; 22 set-up; 23 restored 2",
			work:   2, lost: map[Cause]float64{Redone: 1, Noticing: 5.5, Relaunching: 2, SettingUp: 1.5, Restoring: 1},
			recoveries: []time.Duration{10 * time.Second},
		},
		"so does a crash before the first step": {
			events: "12 struck; 13 launch; 14 started; 15 set-up; 16 restored 2; 17 launch; 18 started; 19 set-up; 20 restored 2",
			work:   2, lost: map[Cause]float64{Noticing: 2, Relaunching: 2, SettingUp: 2, Restoring: 2},
			recoveries: []time.Duration{8 * time.Second},
		},
		"a change of allocation has the queue, and not the time to make nodes": {
			events: "14 step 3; 14 stopping 3; 15 struck; 16 launch; 20 released; 50 granted 10; 52 launch; 55 started; 59 set-up; 64 restored 3",
			work:   3, lost: map[Cause]float64{Slowdown: 1, Stopping: 6, Queue: 100, Starting: 2, FirstLaunch: 3, FirstSetUp: 4, FirstRestore: 5},
		},
		"a launch that the allocation's end cuts short is part of the stop": {
			events: "12 struck; 13 launch; 14 started; 30 released; 40 granted 10; 41 launch; 42 started; 43 set-up; 44 restored 2",
			work:   2,
			lost: map[Cause]float64{
				Noticing: 1, Relaunching: 1, Stopping: 16, Queue: 100, Starting: 1, FirstLaunch: 1, FirstSetUp: 1, FirstRestore: 1,
			},
			recoveries: []time.Duration{122 * time.Second},
		},
		"a job that gives up waits for a person, and its recovery lasts until it computes": {
			events: "12 slowed; 13.5 step 3; 15 step 4; 15 struck; 20 released; 20 fetched 1; 30 granted 10; 31 launch; 32 started; 33 set-up; 34 restored 3",
			work:   3,
			lost: map[Cause]float64{
				SlowNode: 0.5, Redone: 1.5, Noticing: 5, Person: 1000, Queue: 100, Starting: 1, FirstLaunch: 1, FirstSetUp: 1, FirstRestore: 1,
			},
			recoveries: []time.Duration{1109 * time.Second},
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, err := story(firstStart + c.events)
			require.NoError(t, err)
			for _, cause := range causes {
				require.InDelta(t, c.lost[cause], l.lost[cause].Seconds(), 1e-6, cause)
			}
			require.InDelta(t, c.work, l.work().Seconds(), 1e-6)
			require.Equal(t, c.recoveries, l.recoveries)

			// The totals are sums of the causes, and must equal what the definitions give.
			r := &Result{Request: Request{Config: Config{Nodes: 8}}}
			r.add(l, true)
			require.InDelta(t, 100*(1-c.work/r.WallSeconds), r.Lost.Wall, 1e-6)
			require.InDelta(t, 100*(1-c.work*8*127/128/(10*r.HeldSeconds)), r.Lost.NodeHours, 1e-6)
			require.InDelta(t, 100*(1-c.work*127/128/r.HeldSeconds), r.WithoutSpares, 1e-6)
		})
	}
}

func TestKeepersCountForAsLongAsTheyAreHeld(t *testing.T) {
	const next = "50 granted 10; 52 launch; 53 started; 54 set-up; 56 restored 2"
	for events, want := range map[string]struct{ nodeSeconds, stopping, smallJobs float64 }{
		"12 stopping 2; 22 released;" + next:                                          {180, 80, 0},
		"12 stopping 2; 13 shrunk 2; 22 released;" + next:                             {108, 26, 0},
		"12 keepers-came 3; 12 stopping 2; 13 released;" + next + "; 60 keepers-left": {222, 8, 132},
	} {
		l, err := story(firstStart + events)
		require.NoError(t, err)
		r := &Result{Request: Request{Config: Config{Nodes: 8}}}
		r.add(l, false)
		require.InDelta(t, want.nodeSeconds, 3600*r.NodeHours, 1e-6, events)
		require.InDelta(t, 100*want.stopping/want.nodeSeconds, r.Causes[Stopping].NodeHours, 1e-6, events)
		require.InDelta(t, 100*want.smallJobs/want.nodeSeconds, r.Causes[SmallJobs].NodeHours, 1e-6, events)
		require.InDelta(t, 100*(1-2*8/want.nodeSeconds), r.Lost.NodeHours, 1e-6, events)
	}
}

func TestASaveIsLostOnlyOnce(t *testing.T) {
	l, err := story(firstStart + "13 launch; 14 restored 2; 15 step 3; 15 saving 3; 16 launch; 17 restored 2; 18 launch; 19 restored 2")
	require.NoError(t, err)
	require.Equal(t, 1, l.savesLost)
}

func TestARecordThatCannotBeTrueIsRefused(t *testing.T) {
	for events, complaint := range map[string]string{
		"13 step 3":                           "no allocation to measure",
		"13 step 4; 14 launch; 15 restored 2": "step 4 has come after step 2",
		"14 launch; 15 restored 3":            "had only reached 2",
	} {
		_, err := story(firstStart + events)
		require.ErrorContains(t, err, complaint)
	}
}
