package sched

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
		var disk Turns
		waits := func(u Urgency) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			disk.Wait(ctx, u)
			return ctx.Err() != nil
		}
		end := disk.Begin(OwnCopy)
		assert.Equal(t, []bool{false, false, true, false}, []bool{waits(Streamed), waits(OwnCopy), waits(SecondCopy), waits(Unranked)})
		end()
		assert.False(t, waits(SecondCopy))
	})
}

func TestBackgroundWorkGetsAShareOfABusyDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk Turns
		delay := func() time.Duration {
			start := time.Now()
			disk.GiveWay(t.Context())
			return time.Since(start)
		}
		defer disk.Begin(SecondCopy)()
		assert.Zero(t, delay())
		defer disk.Begin(OwnCopy)()
		assert.Equal(t, backgroundPatience, delay())
		for i := range backgroundShare {
			time.AfterFunc(time.Duration(i+1)*time.Millisecond, disk.Begin(OwnCopy))
		}
		assert.Equal(t, backgroundShare*time.Millisecond, delay())
	})
}
