package snapshot

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
)

// coldHost has one buffer, whose pages come when allocate is called.
func coldHost(t *testing.T) (h *fakeHost, allocate func()) {
	h = newQuickHost(t)
	b := h.take(fieldBytes)
	b.allocated = make(chan struct{})
	h.put(b)
	return h, func() { close(b.allocated) }
}

func (h *fakeHost) awaitPrepare(t *testing.T, bytes int64) {
	waitUntil(t, func() (asked bool) {
		h.locked(func() { asked = slices.Contains(h.prepared, bytes) })
		return asked
	})
}

func TestANewSizeOvertakesAPreparation(t *testing.T) {
	t.Parallel()
	h, _ := coldHost(t)
	c := open(t, h, client.Options{})
	require.NoError(t, c.Protect("a", make([]byte, 100)))
	h.awaitPrepare(t, 128)
	require.NoError(t, c.Protect("b", make([]byte, 4*mib)))
	h.awaitPrepare(t, 128+4*mib)
}

func TestANewJobStartsOnceItsFirstBufferIsAllocated(t *testing.T) {
	t.Parallel()
	h, allocate := coldHost(t)
	c := open(t, h, client.Options{})
	require.NoError(t, c.Protect("a", make([]byte, mib)))
	h.awaitPrepare(t, mib)
	probed := make(chan error, 1)
	go func() {
		_, err := c.Probe()
		probed <- err
	}()
	require.Never(t, func() bool { return len(probed) > 0 }, 200*time.Millisecond, time.Millisecond)
	allocate()
	require.ErrorIs(t, <-probed, client.ErrNone)
}

// No machine maps 256 MiB of new pages in 5 ms. The call gives up, and the helper goes on for a later one.
func TestACallSkipsRatherThanWaitForNewPages(t *testing.T) {
	t.Parallel()
	h := newQuickHost(t)
	b := h.take(256 * mib)
	require.NoError(t, unix.Fallocate(b.Fd(), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 256*mib))
	b.allocated = make(chan struct{})
	h.put(b)
	c := open(t, h, client.Options{Snapshot: "copy", MaxStall: 5 * time.Millisecond})
	require.NoError(t, c.Protect("a", make([]byte, 256*mib)))
	h.awaitPrepare(t, 256*mib)
	waitUntil(t, func() bool {
		var free bool // or the host would make another, with pages
		if h.locked(func() { free = slices.Contains(h.free, b) }); !free {
			return false
		}
		require.ErrorIs(t, c.Checkpoint(1, 0), client.ErrSkipped)
		return strings.Contains(c.Status().SkipReason, "pages")
	})
	close(b.allocated)
	waitUntil(t, func() bool { return c.Checkpoint(2, 0) == nil })
}
