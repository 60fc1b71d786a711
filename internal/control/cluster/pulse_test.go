package cluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testPace = 250 * time.Millisecond

// borne plays words with the given gaps before them, and returns how long the pulse then bears silence.
func borne(t *testing.T, told time.Duration, gaps ...time.Duration) (silence time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancelCause(t.Context())
		p := startPulse(ctx, stop, func() (time.Duration, time.Duration) { return testPace, told })
		time.Sleep(time.Millisecond)
		for _, gap := range gaps {
			time.Sleep(gap)
			p.heard()
		}
		require.NoError(t, ctx.Err())
		last := time.Now()
		<-ctx.Done()
		silence = time.Since(last)
	})
	return silence
}

func TestPulseBearsWhatLateHeartbeatsForetell(t *testing.T) {
	const ms = time.Millisecond
	assert.LessOrEqual(t, borne(t, 0, testPace, testPace+50*ms, testPace), 7*testPace, "a healthy connection")
	assert.GreaterOrEqual(t, borne(t, 4*time.Second, testPace), 6*testPace+4*time.Second, "the cluster's leeway")
	// One packet is lost once, then one twice, and so on, and TCP doubles its wait each time.
	silence := borne(t, 0, testPace+200*ms, testPace+600*ms, testPace+1400*ms, testPace+3000*ms, testPace+6200*ms)
	assert.LessOrEqual(t, silence, 7*testPace+mostLeeway)
}

func TestLeewayFades(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l leeway
		l.raise(8 * time.Second)
		time.Sleep(2 * leewayHalfLife)
		l.raise(time.Second)
		assert.Equal(t, 2*time.Second, l.get())
	})
}

func TestOneStalledDomainIsNotCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c congestion
		assert.Zero(t, c.note("a", time.Second))
		assert.Zero(t, c.note("a", 2*time.Second))
		assert.Equal(t, time.Second, c.note("b", time.Second))
		time.Sleep(2 * sameTrouble)
		assert.Zero(t, c.note("b", time.Second))
	})
}
