package tasks

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"halyard.example/kedge/internal/store"
)

// stripesModel is a store whose stripes each share a rate among their requests, and slow down past a knee.
// Each node has one bundle and uses one stripe. Saves take two thirds of its link for half of every 30 s.
type stripesModel struct {
	name              string
	stripes, nodes    int
	rate, knee        float64 // of a stripe
	bytes, link, each float64 // each is the most that one request moves in a second
	least             float64 // of the shares that it may get
}

type stripeStream struct {
	stripe        int
	left, counted float64
}

// share moves one checkpoint under a new leader, and returns the share of the store's rate that it got.
func (m stripesModel) share(seed uint64) float64 {
	const (
		tick = 100 * time.Millisecond
		// A request waits for the beat between two parts, and a server takes some bytes ahead of its rate.
		duty, takenAhead = 0.85, 2e6
	)
	g := evenGateways(m.stripes, m.nodes/m.stripes)
	s, random := newSlots(0), rand.New(rand.NewPCG(seed, 0))
	s.beginAt(g.firstSlots(0))
	var queued []*stripeStream
	for _, node := range random.Perm(m.nodes) {
		queued = append(queued, &stripeStream{node % m.stripes, m.bytes, 0})
	}
	var streams []*stripeStream
	elapsed, phase := time.Duration(0), random.IntN(30)
	for ; len(queued)+len(streams) > 0; elapsed += tick {
		if elapsed%time.Second == 0 {
			s.step(time.Unix(1, 0).Add(elapsed), true, 4*time.Second)
		}
		for i := len(streams) - 1; i >= 0 && s.busy > s.limit(); i-- {
			if st := streams[i]; g.isOverfull(s, uint64(st.stripe)) {
				s.use(uint64(st.stripe), longStream, -1)
				streams, queued = slices.Delete(streams, i, i+1), slices.Insert(queued, 0, st)
			}
		}
		for _, level := range []Level{math.Floor, math.Ceil} {
			room := g.anyRoom(s)
			for i := 0; i < len(queued) && room; i++ {
				if stripe := queued[i].stripe; g.hasRoom(s, uint64(stripe), level) {
					s.use(uint64(stripe), longStream, 1)
					streams, queued = append(streams, queued[i]), slices.Delete(queued, i, i+1)
					i, room = i-1, g.anyRoom(s)
				}
			}
		}
		link, at := m.link*(1-float64((int(elapsed.Seconds())+phase)/15%2)*2/3), make([]float64, m.stripes)
		for _, st := range streams {
			at[st.stripe]++
		}
		for _, st := range streams {
			requests := float64(g.requests(s, uint64(st.stripe), store.MostParts, store.MostParts))
			clients := at[st.stripe] * requests * duty
			st.left -= min(link, requests*m.each, m.rate*min(1, clients)/math.Sqrt(max(1, clients/m.knee))/at[st.stripe]) * tick.Seconds()
			taken := max(st.counted, min(m.bytes, m.bytes-st.left+requests*takenAhead))
			s.fresh += int64((taken - st.counted) * (0.8 + 0.4*random.Float64()))
			st.counted = taken
		}
		streams = slices.DeleteFunc(streams, func(st *stripeStream) bool {
			if st.left <= 0 {
				s.use(uint64(st.stripe), longStream, -1)
			}
			return st.left <= 0
		})
	}
	return float64(m.nodes) * m.bytes / elapsed.Seconds() / m.rate / float64(m.stripes)
}

func TestSlotsFindWhatStripesLike(t *testing.T) {
	for _, m := range []stripesModel{
		{"a knee of 4", 32, 2048, 45e6, 4, 100e6, 100e6, 1e9, 0.9},
		{"slow links", 32, 2048, 45e6, 4, 100e6, 30e6, 1e9, 0.8},
		{"a knee of 2", 32, 2048, 45e6, 2, 100e6, 100e6, 1e9, 0.78},
		{"no knee", 32, 2048, 45e6, 1e9, 100e6, 100e6, 1e9, 0.9},
		{"slow requests", 8, 2048, 400e6, 128, 1e9, 1e9, 10e6, 0.8},
		{"large bundles", 32, 2048, 1.25e9, 16, 40e9, 0.8e9, 200e6, 0.9},
		{"a distant server", 1, 256, 400e6, 1e9, 200e6, 100e6, 3e6, 0.9},
		{"a fast server", 1, 256, 4e9, 1e9, 400e6, 1e9, 60e6, 0.85},
		{"one server with a knee of 4", 1, 256, 45e6, 4, 100e6, 100e6, 1e9, 0.85},
		{"one server with a knee of 16", 1, 256, 200e6, 16, 100e6, 100e6, 1e9, 0.85},
	} {
		const seeds = 10
		mean, least := 0.0, 1.0
		for seed := range uint64(seeds) {
			share := m.share(seed)
			mean, least = mean+share/seeds, min(least, share)
		}
		t.Logf("%s: %.2f, and at least %.2f", m.name, mean, least)
		assert.Greater(t, least, m.least, m.name)
	}
}
