package snapshot

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
