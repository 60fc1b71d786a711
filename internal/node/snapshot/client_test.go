package snapshot

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
)

func open(t testing.TB, h *fakeHost, o client.Options) *client.Client {
	t.Helper()
	o.Socket = h.socket
	if o.MaxStall == 0 {
		o.MaxStall = patience
	}
	c, err := client.Open(o)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func scramble(b []byte) {
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Int()), byte(rand.Int()), byte(rand.Int())}).Read(b)
}

func random(n int) []byte {
	b := make([]byte, n)
	scramble(b)
	return b
}

func same(t testing.TB, want, got []byte, name string) {
	t.Helper()
	require.True(t, bytes.Equal(want, got), "%s differs", name)
}

// canCow says whether this user gets a full userfaultfd.
func canCow() bool {
	device, err := os.OpenFile("/dev/userfaultfd", os.O_RDWR, 0)
	return err == nil && device.Close() == nil
}

// eachMode runs test in the modes that this user can have.
func eachMode(t *testing.T, test func(t *testing.T, mode, setting string, flags client.Flags)) {
	t.Run("copy", func(t *testing.T) { test(t, "copy", "copy", 0) })
	t.Run("deferred", func(t *testing.T) { test(t, "deferred", "auto", client.Deferred) })
	if canCow() {
		t.Run("cow", func(t *testing.T) { test(t, "cow", "cow", 0) })
	}
}

// Regions of Go's heap, of awkward sizes, are overwritten straight after each
// call and resized between calls. Every snapshot holds the bytes of its call.
func TestSnapshotsHoldTheBytesOfTheCall(t *testing.T) {
	eachMode(t, func(t *testing.T, mode, setting string, flags client.Flags) {
		h := newHost(t)
		c := open(t, h, client.Options{Snapshot: setting})
		sizes := []int{0, 1, 63, 4097, 5<<20 + 3, 0, ChunkBytes, 300_001, 7 << 20}
		regions := map[string][]byte{}
		for seq := uint64(1); seq <= 4; seq++ {
			want := map[string][]byte{}
			for i := range sizes {
				name := fmt.Sprint("région ", i)
				if seq%2 == 1 {
					regions[name] = random(sizes[(i+int(seq))%len(sizes)] + i)[i:]
				}
				require.NoError(t, c.Protect(name, regions[name]))
				want[name] = bytes.Clone(regions[name])
			}
			require.NoError(t, c.Checkpoint(int64(seq)*10, flags))
			for name, region := range regions {
				if flags != 0 {
					require.NoError(t, c.BeforeWrite(name))
				}
				scramble(region)
			}
			info, err := c.Wait(client.Saved, client.Forever)
			require.NoError(t, err)
			require.Equal(t, client.Info{ID: 100 + seq, Step: int64(seq) * 10}, info)
			saved := h.outcome(0, seq)
			require.Equal(t, mode, saved.Mode)
			require.Equal(t, mode, c.Status().Mode)
			require.Positive(t, saved.pause)
			for name := range regions {
				same(t, want[name], saved.region(name), name)
			}
			_, err = c.Restore()
			require.NoError(t, err)
			for name, region := range regions {
				same(t, want[name], region, name)
			}
		}
	})
}

func requireError(t *testing.T, err error, code client.Code, text string) {
	t.Helper()
	require.ErrorIs(t, err, code)
	require.ErrorContains(t, err, text)
}

func save(t *testing.T, c *client.Client, step int64) {
	t.Helper()
	require.NoError(t, c.Checkpoint(step, 0))
	_, err := c.Wait(client.Saved, client.Forever)
	require.NoError(t, err)
}

func TestBadRegions(t *testing.T) {
	t.Parallel()
	c, data := open(t, newHost(t), client.Options{}), make([]byte, 100)
	require.NoError(t, c.Protect("a", data[:50]))
	require.NoError(t, c.Protect("empty", data[10:10]))
	require.NoError(t, c.Protect("next", data[50:]))
	require.NoError(t, c.Protect("b", data[49:50]))
	requireError(t, c.Checkpoint(1, 0), client.ErrInvalid, `"b" overlaps region "a"`)
	require.NoError(t, c.Unprotect("b"))
	require.NoError(t, c.Protect("a", data[:51]))
	requireError(t, c.Checkpoint(1, 0), client.ErrInvalid, `"next" overlaps region "a"`)
	require.NoError(t, c.Protect("a", data[:50]))
	for _, name := range []string{"", "a\nb", "a\x00b", "\xff", "\xc0\xaf", "\xed\xa0\x80", "\xe2\x82", string(bytes.Repeat([]byte("n"), 256))} {
		requireError(t, c.Protect(name, nil), client.ErrInvalid, "name must be")
		requireError(t, c.Checkpoint(1, 0), client.ErrInvalid, "the last kedge_protect of")
		require.NoError(t, c.Unprotect(name))
	}
	require.NoError(t, c.Protect("海/🌊:@", nil))
	requireError(t, c.Unprotect("b"), client.ErrInvalid, `no region is named "b"`)
	requireError(t, c.BeforeWrite("b"), client.ErrInvalid, `no region is named "b"`)
	requireError(t, c.Checkpoint(1, 64), client.ErrInvalid, "flags")
	save(t, c, 2)
}

func TestInaccessibleRegionsAreErrors(t *testing.T) {
	t.Parallel()
	c := open(t, newHost(t), client.Options{})
	memory, err := unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	require.NoError(t, c.Protect("a", memory))
	requireError(t, c.Checkpoint(1, 0), client.ErrInvalid, `"a" cannot be read`)
	require.NoError(t, unix.Mprotect(memory, unix.PROT_READ))
	save(t, c, 2)
	_, err = c.Restore()
	requireError(t, err, client.ErrInvalid, `"a" cannot be written`)
}

func TestRestoreMatchesByName(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c, a, b := open(t, h, client.Options{}), random(1000), random(70)
	_, err := c.Restore()
	require.ErrorIs(t, err, client.ErrNone)
	require.NoError(t, c.Protect("a", a))
	require.NoError(t, c.Protect("b", b))
	save(t, c, -5)
	require.NoError(t, c.Close())

	c = open(t, h, client.Options{})
	entries, err := c.SavedEntries()
	require.NoError(t, err)
	require.Equal(t, []client.Entry{{Name: "a", Bytes: 1000}, {Name: "b", Bytes: 70}}, entries)
	_, err = c.SavedSize("c")
	requireError(t, err, client.ErrMismatch, `"c"`)

	into := make([]byte, 70)
	require.NoError(t, c.Protect("b", into))
	for name, want := range map[string]string{"a": `"a" of rank 0 has 8 bytes, but 1000 were saved`, "c": `no region "c"`} {
		require.NoError(t, c.Protect(name, make([]byte, 8)))
		_, err = c.Restore()
		requireError(t, err, client.ErrMismatch, want)
		h.locked(func() {
			reported := h.failures[len(h.failures)-1]
			require.ErrorContains(t, reported, want)
			require.Equal(t, errcode.Mismatch, errcode.CodeOf(reported))
		})
		require.Equal(t, make([]byte, 70), into)
		require.NoError(t, c.Unprotect(name))
	}
	info, err := c.Restore()
	require.NoError(t, err)
	require.Equal(t, client.Info{ID: 101, Step: -5}, info)
	require.Equal(t, b, into)
}

func TestAFailedRestoreStopsCheckpointsUntilOneSucceeds(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{})
	require.NoError(t, c.Protect("a", random(1000)))
	save(t, c, 900)
	require.NoError(t, c.Close())

	c = open(t, h, client.Options{})
	restoreInto := func(bytes int) error {
		require.NoError(t, c.Protect("a", make([]byte, bytes)))
		_, err := c.Restore()
		return err
	}
	require.ErrorIs(t, restoreInto(8), client.ErrMismatch)
	requireError(t, c.Checkpoint(1, 0), client.ErrUnsafe, "could not restore")
	require.NoError(t, restoreInto(1000))
	require.ErrorIs(t, restoreInto(8), client.ErrMismatch)
	save(t, c, 901) // a run that has its state loses nothing by a later failure
}

func TestSkipsAndRefusals(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{RequiredTimeout: 3 * time.Second}) // the pin's answer must come within it
	_, err := c.Wait(client.Saved, 0)
	require.ErrorIs(t, err, client.ErrNone)
	h.locked(func() {
		h.onBegin = func(ctx context.Context, r Request) error {
			switch {
			case r.Pin && r.Required:
				return errcode.New(errcode.Replaced, "a newer run")
			case r.Required:
				<-ctx.Done()
			}
			return &Skipped{Cause: "memory", Detail: "no room"}
		}
	})
	requireError(t, c.Checkpoint(1, 0), client.ErrSkipped, "no room")
	_, err = c.Wait(client.Saved, client.Forever)
	requireError(t, err, client.ErrSkipped, "no room")
	require.Equal(t, "no room", c.Status().SkipReason)
	requireError(t, c.Checkpoint(2, client.Pin), client.ErrReplaced, "a newer run")
	requireError(t, c.Checkpoint(3, client.Required), client.ErrTimeout, "KEDGE_REQUIRED_TIMEOUT")
	requireError(t, c.Skip("a write failed"), client.ErrSkipped, "a write failed")
	requireVoid(h, 4, "rank", "a write failed")

	h.locked(func() { h.onBegin = nil })
	save(t, c, 5) // of no regions at all
	require.EqualValues(t, 5, h.outcome(0, 5).Step)
	_, err = c.Wait(client.Durable, 0)
	require.ErrorIs(t, err, client.ErrTimeout)
}

// A rank that calls after its attempt was refused learns from its wait what the others do.
func TestWaitFailsWhenTheRunWouldPushOutSavedWork(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{})
	h.locked(func() {
		h.onBegin = func(context.Context, Request) error {
			return &Skipped{Cause: "unrestored", Detail: "this run has not restored"}
		}
	})
	requireError(t, c.Checkpoint(1, client.Required), client.ErrSkipped, "not restored")
	_, err := c.Wait(client.Saved, client.Forever)
	requireError(t, err, client.ErrUnsafe, "not restored")

	require.ErrorIs(t, c.Skip("a write failed"), client.ErrSkipped)
	_, err = c.Wait(client.Saved, client.Forever)
	requireError(t, err, client.ErrSkipped, "a write failed")
}

// The agent freezes for so many calls that the socket fills. Each is skipped,
// and the agent, when it wakes, commits none of them.
func TestFrozenAgentSkips(t *testing.T) {
	t.Parallel()
	h, frozen := newHost(t), make(chan struct{})
	c, data := open(t, h, client.Options{MaxStall: time.Millisecond}), random(100)
	require.NoError(t, c.Protect("a", data))
	h.locked(func() {
		h.onBegin = func(context.Context, Request) error {
			<-frozen
			return nil
		}
	})
	step := int64(1)
	for ; step < 300; step++ {
		requireError(t, c.Checkpoint(step, 0), client.ErrSkipped, "frozen")
	}
	close(frozen)
	require.NotNil(t, h.outcome(0, 1).void)
	for ; c.Checkpoint(step, client.Required) != nil; step++ { // until the socket has room
		time.Sleep(10 * time.Millisecond)
	}
	requireSaved(h, uint64(step), "a", data)
	h.stop()
	for _, attempt := range h.attempts {
		require.Equal(t, attempt.Step == step, attempt.void == nil, "step %d", attempt.Step)
	}
}

func TestProbeEndsWithTheAgent(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{})
	h.locked(func() {
		h.onProbe = func(ctx context.Context) {
			go h.stop()
			<-ctx.Done()
		}
	})
	_, err := c.Probe()
	requireError(t, err, client.ErrNoAgent, "has stopped")
}

func TestStatusAndAdvice(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{})
	publish := func(s Status) { h.locked(func() { h.publish(s) }) }
	require.Zero(t, c.Advise())
	publish(Status{Saved: Info{ID: 1 << 40, Step: 9}, Durable: Info{ID: 3, Step: -1}, Skips: 2, SkipReason: "disk", Due: time.Now().Add(time.Hour)})
	status := c.Status()
	status.Mode, status.ModeReason = "", ""
	require.Equal(t, client.Status{Saved: client.Info{ID: 1 << 40, Step: 9}, Durable: client.Info{ID: 3, Step: -1}, Skips: 2, SkipReason: "disk"}, status)
	require.Zero(t, c.Advise())
	publish(Status{Due: time.Now()})
	require.Equal(t, client.Advice{Checkpoint: true}, c.Advise())
	publish(Status{Stop: true})
	require.Equal(t, client.Advice{Checkpoint: true, Stop: true}, c.Advise())
}

func TestManyRanks(t *testing.T) {
	t.Parallel()
	const size, regions, bytes = 128, 500, 200
	h := newHost(t)
	ranks := manyRanks(h, size, regions, bytes)
	together(ranks, "checkpoint")
	together(ranks, "close")
	for rank := range uint32(size) {
		saved := h.outcome(rank, 1)
		require.Len(t, saved.Regions, regions)
		for i, r := range saved.Regions {
			same(t, generation(uint64(int(rank)*regions+i), bytes), saved.shard[r.Offset:][:r.Bytes], r.Name)
		}
	}
}
