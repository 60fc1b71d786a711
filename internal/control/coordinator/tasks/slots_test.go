package tasks

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// storeModel is a store that shares a rate among its streams, and slows down past a
// knee. Each stream is limited by its node's link too, of which saves take two thirds for half of every 30 s.
type storeModel struct {
	name        string
	bundles     int
	rate, knee  float64
	bytes, link float64
	slowEvery   int           // one node in so many has a tenth of the link
	wait        time.Duration // for answers, before a stream's first byte
}

// share moves one checkpoint under a new leader, and returns the share of the store's rate that it got.
func (m storeModel) share(seed uint64) float64 {
	return m.run(newSlots(0), seed, 2*time.Second, false)
}

// run is share with samples of some length. Readers share their links with no save.
func (m storeModel) run(s *slots, seed uint64, window time.Duration, reading bool) float64 {
	type stream struct {
		bytes, left, link, counted float64
		began                      time.Time
	}
	const socketBytes = 10e6
	tick := min(250*time.Millisecond, time.Duration(m.bytes/1e6)*4*time.Millisecond)
	random := rand.New(rand.NewPCG(seed, 0))
	var streams, held []*stream
	var moved float64
	queued, elapsed, phase := m.bundles, time.Duration(0), random.IntN(30)
	for ; queued+len(streams)+len(held) > 0; elapsed += tick {
		now := time.Unix(1, 0).Add(elapsed)
		if elapsed%time.Second == 0 { // progress is reported on the beat
			s.step(now, true, window)
		}
		saving := float64((int(elapsed.Seconds()) + phase) / 15 % 2)
		if reading {
			saving = 0
		}
		for ; len(held) > 0 && len(streams) < s.limit(); held = held[:len(held)-1] {
			streams = append(streams, held[len(held)-1])
		}
		for ; queued > 0 && len(streams) < s.limit(); queued-- {
			link, bytes := m.link, m.bytes
			if m.slowEvery > 0 && random.IntN(m.slowEvery) == 0 {
				link /= 10
			}
			if bytes < 64<<20 {
				bytes *= 0.25 + 1.5*random.Float64()
			}
			streams = append(streams, &stream{bytes, bytes, link, 0, now})
		}
		for m.bytes >= longStream && len(streams) > s.limit() {
			streams, held = streams[:len(streams)-1], append(held, streams[len(streams)-1])
		}
		s.busy = len(streams)
		moving := slices.DeleteFunc(slices.Clone(streams), func(st *stream) bool { return now.Sub(st.began) < m.wait })
		slices.SortStableFunc(moving, func(a, b *stream) int { return int(a.link - b.link) })
		budget := m.rate / math.Sqrt(max(1, float64(len(moving))/m.knee))
		for i, st := range moving {
			link := st.link * (1 - saving*2/3)
			rate := min(link, budget/float64(len(moving)-i))
			budget, st.left = budget-min(rate, st.left/tick.Seconds()), st.left-rate*tick.Seconds()
			// A node counts what its socket has taken, which runs ahead of the store.
			taken := min(st.bytes, st.bytes-st.left+socketBytes, st.counted+link*tick.Seconds())
			s.fresh += int64((taken - st.counted) * (0.8 + 0.4*random.Float64()))
			if st.counted = taken; st.left <= 0 {
				s.finish(st.began, now.Add(tick), int64(st.bytes))
				moved += st.bytes
			}
		}
		streams = slices.DeleteFunc(streams, func(st *stream) bool { return st.left <= 0 })
	}
	return moved / elapsed.Seconds() / m.rate
}

func TestSlotsFindWhatTheStoreLikes(t *testing.T) {
	for _, m := range []storeModel{
		{"a file system", 2048, 40e9, 256, 40e9, 0.8e9, 0, 0},
		{"one server", 256, 0.4e9, 64, 1e9, 1e9, 0, 0},
		{"one server with a low knee", 256, 30e6, 8, 200e6, 1e9, 0, 0},
		{"2 servers", 64, 62e6, 8, 200e6, 100e6, 0, 0},
		{"8 servers", 248, 248e6, 32, 200e6, 100e6, 0, 0},
		{"40 servers", 1000, 1e9, 160, 200e6, 100e6, 0, 0},
		{"8 servers with a knee of 2", 1000, 248e6, 16, 200e6, 100e6, 0, 0},
		{"some slow nodes", 1000, 248e6, 32, 200e6, 100e6, 8, 0},
		{"small bundles", 2048, 50e6, 64, 1e6, 1e9, 0, 0},
		{"small bundles and slow answers", 4096, 50e6, 64, 1e6, 1e9, 0, time.Second / 2},
	} {
		const seeds = 20
		mean := 0.0
		for seed := range uint64(seeds) {
			share := m.share(seed)
			assert.Greater(t, share, 0.8, m.name)
			mean += share / seeds
		}
		t.Logf("%s: %.2f", m.name, mean)
		assert.Greater(t, mean, 0.9, m.name)
	}
}

// A large job's reports are seconds apart, so its new leader has no time to search from the lowest rung.
func TestAColdReadSoonFillsALargeStore(t *testing.T) {
	for _, c := range []struct {
		storeModel
		window time.Duration
	}{
		{storeModel{"2,048 nodes", 2048, 40e9, 256, 20e9, 1e9, 0, 0}, 4 * time.Second},
		{storeModel{"2,048 nodes and slow requests", 2048, 40e9, 256, 20e9, 0.3e9, 0, 0}, 4 * time.Second},
		{storeModel{"2,048 nodes and a close knee", 2048, 40e9, 48, 20e9, 1e9, 0, 0}, 4 * time.Second},
		{storeModel{"2,048 small nodes", 2048, 40e9, 256, 4e9, 0.3e9, 0, 0}, 4 * time.Second},
		{storeModel{"8,192 nodes", 8192, 300e9, 2048, 17e9, 1e9, 0, 0}, 8 * time.Second},
		{storeModel{"8,192 nodes and slow requests", 8192, 300e9, 2048, 17e9, 0.3e9, 0, 0}, 8 * time.Second},
		{storeModel{"8,192 nodes and a close knee", 8192, 300e9, 350, 17e9, 1e9, 0, 0}, 8 * time.Second},
	} {
		const seeds = 3
		mean := 0.0
		for seed := range uint64(seeds) {
			drains, turns := newSlots(0), newSlots(0)
			c.run(drains, seed, c.window, false)
			turns.beginAt(gateways{all: c.bundles}.firstSlots(slotsOn(drains.best)))
			mean += c.run(turns, seed, c.window, true) / seeds
		}
		t.Logf("%s: %.3f", c.name, mean)
		// In the last of a few rounds, too few readers are left to fill the store. The model gives them no further requests.
		lastRound := c.rate / c.link / float64(c.bundles)
		assert.Greater(t, mean, min(0.9, 1-lastRound), c.name)
	}
}

// The ranks start while the first readers run, and starve them.
func TestABadMomentIsSoonForgotten(t *testing.T) {
	for bad := range 5 {
		s, got := newSlots(0), 0.0
		const samples, need = 30, 45
		for i := range samples {
			rate := min(1, float64(s.limit())/need)
			if i == bad {
				rate /= 4
			}
			got += rate / samples
			s.judge(rate, time.Time{})
		}
		assert.Greater(t, got, 0.8, "sample %d", bad)
	}
}
