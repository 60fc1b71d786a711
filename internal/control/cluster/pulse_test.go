package cluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/timing"
)

var testPace = timing.Of(1, nil)

// borne plays words that are each so late, and returns how long the pulse then bears the lack of the next.
func borne(t *testing.T, told time.Duration, delays ...time.Duration) (silence time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancelCause(t.Context())
		pace := testPace
		pace.Leeway = told
		p := &pulse{pace: func() timing.Pace { return pace }, overdue: func(time.Duration) {}, stop: stop}
		defer p.end()
		for _, delay := range delays {
			p.expect(pace.Heartbeat)
			time.Sleep(pace.Heartbeat + delay)
			p.heard()
		}
		require.NoError(t, ctx.Err())
		p.expect(0)
		due := time.Now()
		<-ctx.Done()
		silence = time.Since(due)
	})
	return silence
}

func TestPulseBearsWhatLateHeartbeatsForetell(t *testing.T) {
	const ms = time.Millisecond
	assert.LessOrEqual(t, borne(t, 0, 0, 50*ms, 0), 1250*ms, "a healthy connection")
	assert.GreaterOrEqual(t, borne(t, 4*time.Second, 0), 5250*ms, "the cluster's leeway")
	// One packet is lost once, then one twice, and so on, and TCP doubles its wait each time.
	silence := borne(t, 0, 200*ms, 600*ms, 1400*ms, 3000*ms, 6200*ms)
	assert.LessOrEqual(t, silence, 1500*ms+mostLeeway)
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
