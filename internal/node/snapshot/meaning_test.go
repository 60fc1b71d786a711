package snapshot

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/format/bundle"
)

// Three levels rotate while the last snapshot may still be open, and the oldest is overwritten at once.
func TestNamesTradePlaces(t *testing.T) {
	eachMode(t, func(t *testing.T, _, setting string, flags client.Flags) {
		h := newHost(t)
		c := open(t, h, client.Options{Snapshot: setting})
		names, levels := []string{"before", "now", "after"}, [][]byte{random(5 * mib), random(5 * mib), random(5 * mib)}
		for seq := uint64(1); seq <= 4; seq++ {
			var want [][]byte
			for i, name := range names {
				require.NoError(t, c.Protect(name, levels[i]))
				want = append(want, bytes.Clone(levels[i]))
			}
			require.NoError(t, c.Checkpoint(int64(seq), flags))
			levels = append(levels[1:], levels[0])
			require.NoError(t, c.Protect("after", levels[2]))
			require.NoError(t, c.BeforeWrite("after")) // which the snapshot knows as "before"
			scramble(levels[2])
			_, err := c.Wait(client.Saved, client.Forever)
			require.NoError(t, err)
			for i, name := range names {
				requireSaved(h, seq, name, want[i])
			}
		}
		_, err := c.Restore()
		requireError(t, err, client.ErrInvalid, "overlaps")
	})
}

func TestNothingGoesPastAFailedProtect(t *testing.T) {
	t.Parallel()
	c, u := open(t, newHost(t), client.Options{}), make([]float64, 4)
	require.NoError(t, c.Protect("u", u))
	save(t, c, 1)
	for _, unfit := range []any{3.5, (*int)(nil), []string{"a"}, &struct{ p *int }{}, [][]float64{u}} {
		require.ErrorIs(t, c.Protect("u", unfit), client.ErrInvalid)
		requireError(t, c.Checkpoint(2, client.Replace), client.ErrInvalid, `the last kedge_protect of "u" failed`)
		_, err := c.Restore()
		requireError(t, err, client.ErrInvalid, `the last kedge_protect of "u" failed`)
		require.NoError(t, c.Protect("u", u))
		_, err = c.Restore()
		require.NoError(t, err)
	}
	save(t, c, 2)
}

func TestAFieldBesideAPointerCanBeProtected(t *testing.T) {
	t.Parallel()
	c, model := open(t, newHost(t), client.Options{}), &struct {
		step, time int64
		plain      [8]byte
		row        [4]float64
		elsewhere  []float64
	}{elsewhere: make([]float64, 1000)}
	require.NoError(t, c.Protect("step", &model.step))
	require.NoError(t, c.ProtectSame("time", &model.time))
	require.NoError(t, c.Protect("plain", model.plain[:]))
	require.NoError(t, c.ProtectBlock("row", model.row[:], client.Block{GlobalShape: []int64{4}, Offset: []int64{0}}))
	save(t, c, 1)
}

func TestAnArrayIsRestoredOnlyIntoItsLike(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c, u := open(t, h, client.Options{}), [][3]float64{{1, 2, 3}, {4, 5, 6}}
	require.NoError(t, c.Protect("u", u))
	require.NoError(t, c.Protect("clock", new(int32)))
	require.NoError(t, c.Protect("plain", make([]byte, 8)))
	save(t, c, 1)
	var descriptions []string
	for _, r := range h.outcome(0, 1).Regions {
		descriptions = append(descriptions, r.Description)
	}
	require.Equal(t, []string{"type=<f8\nshape=2,3\norder=C\n", "type=<i4\nshape=\norder=C\n", ""}, descriptions)

	for want, into := range map[string]any{
		"type=(<i8), but was saved with type=(<f8)":   make([][3]int64, 2),
		"shape=(3,2), but was saved with shape=(2,3)": new([3][2]float64),
		"shape=(6)": make([]float64, 6),
	} {
		require.NoError(t, c.Protect("u", into))
		_, err := c.Restore()
		requireError(t, err, client.ErrMismatch, want)
	}
	require.NoError(t, c.Protect("clock", new(float32)))
	_, err := c.Restore()
	requireError(t, err, client.ErrMismatch, `These differ too: "clock"`)

	// Plain bytes go with anything, and a key from a later version is passed over.
	like := new([2][3]float64)
	require.NoError(t, c.Protect("u", like))
	require.NoError(t, c.Describe("u", descriptions[0]+"halo=1,1\n"))
	require.NoError(t, c.Protect("clock", make([]byte, 4)))
	require.NoError(t, c.Protect("plain", new(float64)))
	_, err = c.Restore()
	require.NoError(t, err)
	require.Equal(t, u, like[:])
	save(t, c, 2)
	require.Equal(t, descriptions[0]+"halo=1,1\n", h.outcome(0, 2).Regions[0].Description)
}

func TestASavedRegionIsNotDroppedInSilence(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c := open(t, h, client.Options{})
	for _, name := range []string{"u", "v", "w"} {
		require.NoError(t, c.Protect(name, []byte(name)))
	}
	save(t, c, 1)
	require.NoError(t, c.Close())
	restoreOnlyU := func() *client.Client {
		c := open(t, h, client.Options{Run: t.Name(), Size: 1})
		require.NoError(t, c.Protect("u", make([]byte, 1)))
		_, err := c.Restore()
		require.NoError(t, err)
		return c
	}

	c, v := restoreOnlyU(), make([]byte, 1)
	require.NoError(t, c.Protect("v", v))
	err := c.Checkpoint(2, 0)
	requireError(t, err, client.ErrUnsafe, `"v"`)
	requireError(t, err, client.ErrUnsafe, `"w"`)
	require.NoError(t, c.Protect("W", make([]byte, 1)))
	_, err = c.Restore()
	requireError(t, err, client.ErrMismatch, `no region "W" for rank 0; protect a new region after the restore. It has these, which are not protected: "w"`)

	// The second phase need not fill u again.
	require.NoError(t, c.Unprotect("W"))
	require.NoError(t, c.Unprotect("u"))
	_, err = c.Restore()
	require.NoError(t, err)
	require.Equal(t, "v", string(v))
	requireError(t, c.Checkpoint(2, 0), client.ErrUnsafe, `has not restored "w", which checkpoint 101 holds`)
	require.NoError(t, c.Unprotect("w"))
	require.NoError(t, c.Protect("u", []byte("u")))
	save(t, c, 2)
	require.NoError(t, c.Close())

	c = restoreOnlyU()
	requireError(t, c.Checkpoint(3, 0), client.ErrUnsafe, `"v"`)
	require.NoError(t, c.Checkpoint(3, client.Replace))
}

func TestTheHostHearsWhatARunMayReplaceAndOfAMissedPin(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	require.Contains(t, newPuppet(h, "KEDGE_REPLACE=yes").start().expect(client.ErrInvalid, "open"), "KEDGE_REPLACE")
	p := startRank(h, "KEDGE_REPLACE=0100")
	p.do("checkpoint")
	require.EqualValues(t, 100, h.outcome(0, 1).Replaces)

	c := open(t, h, client.Options{Run: "run", Rank: 1, Size: 2})
	require.NoError(t, c.Checkpoint(1, client.Replace))
	require.EqualValues(t, uint64(math.MaxUint64), h.outcome(1, 1).Replaces)
	require.Error(t, c.Protect("u", 1))
	requireError(t, c.Checkpoint(2, client.Pin), client.ErrInvalid, "a pin was missed: ")
	require.True(t, h.outcome(1, 2).void.Pin)
}

func TestTheMostRegionsComeBackInAnyOrder(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	c, cells := open(t, h, client.Options{}), make([]int32, maxEntries)
	for i := range cells {
		cells[i] = int32(i)
		require.NoError(t, c.Protect(fmt.Sprint(i), &cells[i]))
	}
	requireError(t, c.Protect("more", nil), client.ErrInvalid, "at most")
	require.NoError(t, c.Unprotect("more"))
	save(t, c, 1)
	saved := h.outcome(0, 1)
	require.Equal(t, bundle.IndexBytes(saved.Regions, saved.Bytes), saved.IndexBytes)

	into := make([]int32, maxEntries)
	for i := range cells {
		require.NoError(t, c.Unprotect(fmt.Sprint(i)))
	}
	for i := range slices.Backward(into) {
		require.NoError(t, c.Protect(fmt.Sprint(i), &into[i]))
	}
	_, err := c.Restore()
	require.NoError(t, err)
	require.Equal(t, cells, into)

	// A message lists the names that fit, and counts the rest.
	c = open(t, h, client.Options{})
	_, err = c.Restore()
	require.NoError(t, err)
	require.Regexp(t, `restored "0", "1", .* and 65\d{3} more, which.*KEDGE_REPLACE=101$`, c.Checkpoint(2, 0).Error())
}

func TestTheLargestShardFitsAnIndex(t *testing.T) {
	longest := Region{Name: string(make([]byte, maxName)), Description: string(make([]byte, maxDescription))}
	require.Less(t, bundle.IndexBytes(slices.Repeat([]Region{longest}, maxEntries), maxBytes), int64(bundle.MaxShardsIndexBytes))
}
