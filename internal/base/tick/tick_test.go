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
