package snapshot

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
)

// coldHost has buffers whose pages come when allocate is called.
func coldHost(t *testing.T) (h *fakeHost, allocate func()) {
	h, cold := newQuickHost(t), make(chan struct{})
	h.locked(func() { h.cold = cold })
	return h, func() { close(cold) }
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
	h, allocate := coldHost(t)
	c := open(t, h, client.Options{Snapshot: "copy", MaxStall: 5 * time.Millisecond})
	require.NoError(t, c.Protect("a", make([]byte, 256*mib)))
	h.awaitPrepare(t, 256*mib)
	waitUntil(t, func() bool {
		require.ErrorIs(t, c.Checkpoint(1, 0), client.ErrSkipped)
		return strings.Contains(c.Status().SkipReason, "pages")
	})
	allocate()
	waitUntil(t, func() bool { return c.Checkpoint(2, 0) == nil })
}

func TestNewPagesCostNoSnapshotWhileNobodyIsPaused(t *testing.T) {
	for name, then := range map[string][]string{"it goes on": nil, "it gives the region up": {"unprotect a"}} {
		t.Run(name, func(t *testing.T) {
			eachLazyMode(t, func(t *testing.T, setting string, flags client.Flags) {
				h, _ := coldHost(t)
				h.locked(func() { h.onRead = func() error { return unix.EPERM } }) // so the rank copies it all
				p := startRank(h, "KEDGE_SNAPSHOT="+setting, "KEDGE_MAX_STALL=5ms")
				p.do("private a", 256*mib)
				p.do("fill a 1")
				h.awaitPrepare(t, 256*mib)
				var seq uint64
				waitUntil(t, func() bool { // a busy agent may miss some calls
					seq++
					p.tell("checkpoint -", seq, flags)
					code, _ := p.answer()
					return code == 0
				})
				for _, command := range then {
					p.do(command)
				}
				requireSaved(h, seq, "a", generation(1, 256*mib))
			})
		})
	}
}

// These calls return before the copy, so it is the next write that would wait for the pages.
func TestAWriteAfterTheCallDoesNotWaitForNewPages(t *testing.T) {
	eachLazyMode(t, func(t *testing.T, setting string, flags client.Flags) {
		h, allocate := coldHost(t)
		_, thaw := h.holdWorkers() // so the rank copies it all
		thaw = sync.OnceFunc(thaw)
		defer thaw()
		p := startRank(h, "KEDGE_SNAPSHOT="+setting, "KEDGE_MAX_STALL=5ms")
		p.do("private a", 256*mib)
		p.do("fill a 1")
		h.awaitPrepare(t, 256*mib)
		var seq uint64
		// next makes a snapshot that a write follows at once. A busy agent may miss some calls.
		next := func() *fakeCapture {
			waitUntil(t, func() bool {
				seq++
				p.tell("checkpoint -", seq, flags)
				code, _ := p.answer()
				return code == 0
			})
			if flags != 0 {
				p.do("before_write")
			}
			p.do("fill a 2")
			p.do("fill a 1")
			thaw()
			return h.outcome(0, seq)
		}
		mode := next().Mode
		requireVoid(h, seq, "void", "pages")
		allocate()
		waitUntil(t, func() bool { return next().void == nil })
		require.Equal(t, mode, h.outcome(0, seq).Mode)
		requireSaved(h, seq, "a", generation(1, 256*mib))
	})
}
