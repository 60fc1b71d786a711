package holdings

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/node/board"
)

func TestAReadWaitsForAsLongAsTheDiskDeliversToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := &Set{}
		ctx, end := set.WhileDiskDelivers(t.Context(), 10, 3*time.Second, ErrSlowDisk)
		defer end()
		deliver := func(bytes int64) {
			for range 20 {
				set.delivered.Add(bytes)
				time.Sleep(time.Second)
			}
		}
		deliver(10)
		require.NoError(t, ctx.Err())
		deliver(1)
		assert.Equal(t, ErrSlowDisk, context.Cause(ctx))
	})
}

func TestARestoreWaitsForRoomWhileABundleIsLeavingTheBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own := &Own{}
		set := &Set{Board: board.New(t.Context(), "a", slog.New(slog.DiscardHandler)), all: map[uint64]*Holding{1: {Own: own}}}
		go func() {
			for second := range int64(100) {
				time.Sleep(time.Second)
				set.Lock()
				own.Sent = second % 50 // the second try gets no further
				set.Unlock()
			}
		}()
		began := time.Now()
		set.Lock()
		require.NoError(t, set.AwaitRoom(t.Context(), 10*time.Second, func() bool { return false }))
		set.Unlock()
		assert.InDelta(t, 65, time.Since(began).Seconds(), 5)
		time.Sleep(time.Minute)
	})
}
