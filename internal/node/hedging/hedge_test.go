package hedging

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stretchr/testify/assert"

	"halyard.example/kedge/internal/format/pb"
)

func TestAPushIsSlowOnlyIfAnotherWouldFinishWellBeforeIt(t *testing.T) {
	const total, afresh = 1000, 10 * time.Second
	for _, c := range []struct {
		sent int64
		busy time.Duration
		slow bool
	}{
		{25, 2500 * time.Millisecond, true}, // a tenth of the usual speed
		{10, time.Second, false},            // too early to tell
		{250, 5 * time.Second, false},       // half the speed
		{900, 35 * time.Second, false},      // slow, but nearly done
	} {
		assert.Equal(t, c.slow, isSlow(c.sent, total, c.busy, afresh, leastGrace), "%+v", c)
	}
}

func TestAPushThatIsNearlyDoneMayStandStillForLonger(t *testing.T) {
	const afresh = 20 * time.Second
	require.True(t, isStuck(10, 100, 4*time.Second, afresh))
	require.False(t, isStuck(99, 100, 4*time.Second, afresh))
	require.True(t, isStuck(99, 100, afresh/2, afresh))
}

func TestHedgesThatDoNotPayComeLater(t *testing.T) {
	h := Habits{grace: leastGrace}
	h.noteAttempt([]*Push{{hedged: true}, {Whole: true}})
	assert.Equal(t, leastGrace, h.grace)
	for range 10 {
		h.noteAttempt([]*Push{{hedged: true, Whole: true}, {}})
	}
	assert.Equal(t, mostGrace, h.grace)
	for range 20 {
		h.noteAttempt([]*Push{{Whole: true}})
	}
	assert.Equal(t, leastGrace, h.grace)
}

func TestOnlyOneOfTwoPushesOnASlowLinkGoesOn(t *testing.T) {
	const total = 1000
	for name, c := range map[string]struct {
		before, now, sent int64
		stuck             time.Duration
		left              []string
	}{
		"both share the link":       {300, 350, 50, 0, []string{"first"}},
		"the first is slow":         {10, 20, 100, 0, []string{"hedge"}},
		"it may yet be overtaken":   {300, 305, 100, 0, []string{"first", "hedge"}},
		"it was fast, and is stuck": {300, 900, 50, 2 * mostStuck, []string{"first", "hedge"}},
		"it is never confirmed":     {total, total, 50, 0, []string{"first", "hedge"}},
		"neither moves":             {20, 20, 0, 0, []string{"first", "hedge"}},
	} {
		newPush := func(name string, sent int64) *Push {
			return &Push{Peer: &pb.Peer{Name: name}, Sent: sent, busy: leastTrial}
		}
		first, hedge := newPush("first", c.now), newPush("hedge", c.sent)
		first.slow, first.stuck, hedge.rivals = true, c.stuck, map[*Push]int64{first: c.before}
		rp := &Replication{pushes: []*Push{first, hedge}}
		rp.settleRaces(total, time.Second)
		var left []string
		for _, p := range rp.pushes {
			left = append(left, p.Peer.Name)
		}
		assert.Equal(t, c.left, left, name)
		assert.Equal(t, 2-len(left), len(rp.plan.Cancel), name)
		assert.Equal(t, len(left) == 2, rp.pushes[0].slow, name)
	}
}
