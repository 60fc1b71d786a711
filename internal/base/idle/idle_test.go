package idle

import (
	"runtime"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUsersInTurnShareOneUntilItIsCollected(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	made := 0
	list := List[[1 << 20]byte]{New: func() *[1 << 20]byte {
		made++
		return new([1 << 20]byte)
	}}
	for range 100 {
		var user sync.WaitGroup
		user.Go(func() { list.Put(list.Get()) })
		user.Wait()
	}
	assert.Equal(t, 1, made)
	runtime.GC()
	assert.NotSame(t, list.Get(), list.Get())
	assert.Equal(t, 3, made)
}
