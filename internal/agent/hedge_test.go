package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
		{total, time.Minute, true},          // sent, and never confirmed
	} {
		assert.Equal(t, c.slow, isSlow(c.sent, total, c.busy, afresh, leastGrace), "%+v", c)
	}
}

func TestHedgesThatDoNotPayComeLater(t *testing.T) {
	h := habits{grace: leastGrace}
	h.noteAttempt([]*push{{slow: true}, {whole: true}})
	assert.Equal(t, leastGrace, h.grace)
	for range 10 {
		h.noteAttempt([]*push{{slow: true, whole: true}, {}})
	}
	assert.Equal(t, mostGrace, h.grace)
	for range 20 {
		h.noteAttempt([]*push{{whole: true}})
	}
	assert.Equal(t, leastGrace, h.grace)
}
