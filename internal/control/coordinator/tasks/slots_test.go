package tasks

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// storeModel is a store whose stripes share a rate among their streams, and slow down past a
// knee. Each stream is limited by its node's link too, of which saves take two thirds for half of every 30 s.
type storeModel struct {
	name             string
	stripes, bundles int
	rate, knee       float64
	bytes, link      float64
	slowEvery        int // one node in so many has a tenth of the link
}

// share moves one checkpoint under a new leader, and returns the share of the store's rate that it got.
func (m storeModel) share(seed uint64) float64 {
	type stream struct{ left, link, counted float64 }
	const tick, socketBytes = 250 * time.Millisecond, 10e6
	s, random := newSlots(m.stripes, 0), rand.New(rand.NewPCG(seed, 0))
	queued, running := make([]int, m.stripes), make([][]stream, m.stripes)
	for position := range m.bundles {
		queued[s.stripeOf(position)]++
	}
	elapsed, phase := time.Duration(0), random.IntN(30)
	for left := m.bundles; left > 0; elapsed += tick {
		if elapsed%time.Second == 0 { // progress is reported on the beat
			s.step(time.Unix(1, 0).Add(elapsed), 2*time.Second)
		}
		saving := float64((int(elapsed.Seconds()) + phase) / 15 % 2)
		for i, streams := range running {
			for ; queued[i] > 0 && len(streams) < s.limit(i); queued[i]-- {
				link := m.link
				if m.slowEvery > 0 && random.IntN(m.slowEvery) == 0 {
					link /= 10
				}
				streams = append(streams, stream{m.bytes, link, 0})
			}
			slices.SortStableFunc(streams, func(a, b stream) int { return cmp.Compare(a.left, b.left) })
			for len(streams) > s.limit(i) && m.bytes-streams[len(streams)-1].left < m.bytes/shedBelow {
				streams, queued[i] = streams[:len(streams)-1], queued[i]+1
			}
			s.stripes[i].tasks = len(streams)
			slices.SortFunc(streams, func(a, b stream) int { return int(a.link - b.link) })
			budget := m.rate / math.Sqrt(max(1, float64(len(streams))/m.knee))
			for j := range streams {
				link := streams[j].link * (1 - saving*2/3)
				rate := min(link, budget/float64(len(streams)-j))
				budget, streams[j].left = budget-rate, streams[j].left-rate*tick.Seconds()
				// A node counts what its socket has taken, which runs ahead of the store.
				taken := min(m.bytes, m.bytes-streams[j].left+socketBytes, streams[j].counted+link*tick.Seconds())
				s.stripes[i].fresh += int64((taken - streams[j].counted) * (0.8 + 0.4*random.Float64()))
				streams[j].counted = taken
			}
			running[i] = slices.DeleteFunc(streams, func(s stream) bool { return s.left <= 0 })
			left -= len(streams) - len(running[i])
		}
	}
	return m.bytes * float64(m.bundles) / elapsed.Seconds() / m.rate / float64(m.stripes)
}

func TestSlotsFindWhatTheStoreLikes(t *testing.T) {
	for _, m := range []storeModel{
		{"a file system", 1, 2048, 40e9, 256, 40e9, 0.8e9, 0},
		{"one server", 1, 256, 0.4e9, 64, 1e9, 1e9, 0},
		{"one server with a low knee", 1, 256, 30e6, 8, 200e6, 1e9, 0},
		{"2 stripes", 2, 64, 31e6, 4, 200e6, 100e6, 0},
		{"8 stripes", 8, 248, 31e6, 4, 200e6, 100e6, 0},
		{"40 stripes", 40, 1000, 25e6, 4, 200e6, 100e6, 0},
		{"1,000 nodes on shared links", 32, 1000, 26e6, 4, 200e6, 20e6, 0},
		{"a knee of 2", 8, 1000, 31e6, 2, 200e6, 100e6, 0},
		{"slow links", 32, 992, 31e6, 4, 200e6, 25e6, 0},
		{"links so slow that each stripe needs many", 8, 1000, 31e6, 32, 200e6, 6e6, 0},
		{"some slow nodes", 8, 1000, 31e6, 4, 200e6, 100e6, 8},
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
