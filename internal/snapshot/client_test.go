package snapshot

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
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
