package tick

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestWaitsThatBeginApartEndTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := After(Chores)
		time.Sleep(Chores / 3)
		end := <-After(Chores)
		assert.Equal(t, end, <-first)
		assert.Equal(t, Chores, Until(Chores))
	})
}

func TestEveryPeriodHasABeatOnTheSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var skewed Clock
		skewed.Reset(2 * time.Millisecond)
		<-skewed.After(time.Second)
		for period := time.Second; period > time.Millisecond/2; period /= 2 {
			start := time.Now()
			for range time.Second / period {
				<-skewed.After(period)
			}
			assert.Equal(t, time.Second, time.Since(start), period)
		}
		assert.Equal(t, 998_000_000, time.Now().Nanosecond())
	})
}
