package sched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// follow has workers ask for their periods for a second, and returns what each was last granted.
func follow(t *tempo, start time.Time, asked ...time.Duration) (granted []time.Duration) {
	granted = make([]time.Duration, len(asked))
	for at := time.Duration(0); at < time.Second; at += shortestBeat {
		for i := range asked {
			if granted[i] == 0 || at%granted[i] == 0 {
				granted[i] = t.grant(asked[i], start.Add(at))
			}
		}
	}
	return granted
}

func TestAQuickerBeatNeedsAThirdOfTheWorkers(t *testing.T) {
	const slow, quick, drain = time.Second / 16, time.Second / 128, time.Second
	type periods = []time.Duration
	var node tempo
	now := time.Now()
	for _, c := range []struct{ asked, granted periods }{
		{periods{quick, slow, slow, slow}, periods{slow, slow, slow, slow}},
		{periods{quick, quick, slow, slow}, periods{quick, quick, slow, slow}},
		{periods{slow, slow, slow, quick}, periods{slow, slow, slow, slow}},
		{periods{quick, drain, drain, drain}, periods{quick, drain, drain, drain}},
	} {
		require.Equal(t, c.granted, follow(&node, now, c.asked...))
		now = now.Add(time.Second)
	}
}

func TestNewWorkBeginsOnItsOwnBeat(t *testing.T) {
	var node tempo
	now := time.Now()
	follow(&node, now, slowestTempo)
	require.Equal(t, glance, node.grant(glance, now.Add(2*time.Second)), "after a rest")
	follow(&node, now.Add(3*time.Second), slowestTempo)
	node.forget()
	require.Equal(t, glance, node.grant(glance, now.Add(4*time.Second)), "after a call")
}
