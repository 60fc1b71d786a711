package snapshot

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
)

// puller is a borrower that puts what it fetches in the buffer, as it is.
type puller struct {
	borrower
	workers sync.WaitGroup
	pulled  *atomic.Int64
}

func (p *puller) Pull(fetch Fetch) {
	p.workers.Go(func() {
		scratch := random(ChunkBytes)
		for chunk, ok := fetch(scratch); ok; chunk, ok = fetch(scratch) {
			copy(p.buffer.bytes[chunk*ChunkBytes:p.Bytes], scratch)
			p.pulled.Add(1)
			p.Ready(chunk)
		}
	})
}

func (p *puller) Complete(pause, stall time.Duration) {
	p.workers.Wait()
	p.fakeCapture.Complete(pause, stall)
}

// pullUntil saves regions of awkward sizes until done, and overwrites them after each call. A rank may copy all before the agent has begun.
func pullUntil(t *testing.T, h *fakeHost, afterCall func(), done func(pulled int64) bool) {
	c := open(t, h, client.Options{Snapshot: "copy"})
	var pulled atomic.Int64
	h.locked(func() {
		h.wrap = func(c *fakeCapture) Capture {
			return &puller{borrower: borrower{fakeCapture: c, use: func(giveBack func()) { giveBack() }}, pulled: &pulled}
		}
	})
	regions := map[string][]byte{}
	for i, size := range []int{64 << 20, 1, 5<<20 + 3, 0, 63, ChunkBytes, 300_001} {
		regions[fmt.Sprint(i)] = random(size + i)[i:]
		require.NoError(t, c.Protect(fmt.Sprint(i), regions[fmt.Sprint(i)]))
	}
	for seq := uint64(1); !done(pulled.Load()); seq++ {
		want := map[string][]byte{}
		for name, region := range regions {
			want[name] = bytes.Clone(region)
		}
		require.NoError(t, c.Checkpoint(int64(seq), client.Required))
		for _, region := range regions {
			scramble(region)
		}
		afterCall()
		for name := range regions {
			same(t, want[name], h.outcome(0, seq).region(name), name)
		}
	}
}

func TestPulledChunksHoldTheBytesOfTheCall(t *testing.T) {
	pullUntil(t, newHost(t), func() {}, func(pulled int64) bool { return pulled > 8 })
}

func TestARankCopiesWhatAFrozenPullHasClaimed(t *testing.T) {
	h := newHost(t)
	var frozen atomic.Int64
	var ice sync.RWMutex
	ice.Lock()
	h.locked(func() {
		h.onRead = func() error {
			frozen.Add(1)
			ice.RLock()
			defer ice.RUnlock()
			return nil
		}
	})
	pullUntil(t, h, ice.Unlock, func(int64) bool {
		ice.TryLock()
		return frozen.Load() > 0
	})
}

func TestARankCopiesWhatAPullMayNotRead(t *testing.T) {
	h := newHost(t)
	var refused atomic.Bool
	h.locked(func() { h.onRead = func() error { refused.Store(true); return unix.EPERM } })
	pullUntil(t, h, func() {}, func(int64) bool { return refused.Load() })
}
