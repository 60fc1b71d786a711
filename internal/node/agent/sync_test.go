package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestARankFrozenInItsCopyIsWaitedForOnlySoLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pauses
		start := time.Now()
		end := p.begin(2 * slowestCopy)
		p.wait(t.Context())
		assert.Equal(t, 2*time.Second, time.Since(start))
		end()
		assert.Zero(t, p.count)
	})
}

func TestAWriteWaitsOnlyForMoreUrgentOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk turns
		waits := func(u urgency) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			disk.wait(ctx, u)
			return ctx.Err() != nil
		}
		end := disk.begin(ownCopy)
		assert.Equal(t, []bool{false, false, true, false}, []bool{waits(streamed), waits(ownCopy), waits(spareCopy), waits(unranked)})
		end()
		assert.False(t, waits(spareCopy))
	})
}

func TestBackgroundWorkGetsAShareOfABusyDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk turns
		delay := func() time.Duration {
			start := time.Now()
			disk.giveWay(t.Context())
			return time.Since(start)
		}
		defer disk.begin(spareCopy)()
		assert.Zero(t, delay())
		defer disk.begin(ownCopy)()
		assert.Equal(t, backgroundPatience, delay())
		for i := range backgroundShare {
			time.AfterFunc(time.Duration(i+1)*time.Millisecond, disk.begin(ownCopy))
		}
		assert.Equal(t, backgroundShare*time.Millisecond, delay())
	})
}
