package hedging

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// A node that has never delivered a push goes by the other nodes' pace, in seconds a byte.
const (
	// othersWait is how long that may take to come: a heartbeat each way, and late ones. Meanwhile only slowestPace is too slow.
	othersWait  = 5 * time.Second
	slowestPace = 1 / 1e6
	// assumedPace is for a node that is the only one to push.
	assumedPace = 1 / 250e6
)

// shunFor is how long a partner that a hedge has outrun comes after the others. A job that calls back to back then
// tries it once in many saves. A longer memory would load the other partner twice for one bad moment of the network.
const shunFor = time.Minute

// Habits is what a node has learnt from its earlier pushes, and from the other nodes'.
type Habits struct {
	pace   float64 // the usual seconds a byte to a partner; 0 until one is measured
	grace  time.Duration
	outrun map[string]time.Time // when a hedge last beat each partner

	lastSave time.Duration // how long that took; 0 before the first

	own, others latest
	led         atomic.Bool // a leader gathers them
}

// latest is the pace and the size of a node's latest bundle, or the medians of all nodes'.
type latest struct{ pace, bytes figure }

type figure struct{ bits atomic.Uint64 }

func (f *figure) get() float64  { return math.Float64frombits(f.bits.Load()) }
func (f *figure) set(v float64) { f.bits.Store(math.Float64bits(v)) }

// NewHabits starts out patient: the first push pays for handshakes and for the partner's buffers.
func NewHabits() *Habits { return &Habits{grace: 4 * leastGrace, outrun: map[string]time.Time{}} }

func (h *Habits) shuns(partner string, now time.Time) bool {
	return now.Sub(h.outrun[partner]) < shunFor
}

// Compare takes the medians of the nodes' latest paces and sizes, and returns this node's. Each is 0 if
// there is none yet. It and Streams may be called from any goroutine.
func (h *Habits) Compare(pace, bytes float64) (ownPace, ownBytes float64) {
	h.others.pace.set(pace)
	h.others.bytes.set(bytes)
	h.led.Store(true)
	return h.own.pace.get(), h.own.bytes.get()
}

// mostWeight bounds the streams of a large bundle, as a multiple of the usual.
const mostWeight = 3

// Streams returns how many a bundle of so many bytes gets, where one of the median size gets usual. TCP shares a link
// by streams, so the bundles on it then end together. With equal shares the largest would be left to go on alone, at its own link's rate.
func (h *Habits) Streams(usual int, bytes int64) int {
	median := h.others.bytes.get()
	if median == 0 {
		return usual
	}
	return max(usual, int(math.Round(float64(usual)*min(mostWeight, float64(bytes)/median))))
}

// othersTime returns how long most nodes' pushes are taking, or 0. It is no longer than the last save, since their partners may be slow too.
func (h *Habits) othersTime() time.Duration {
	took := time.Duration(h.others.pace.get() * h.others.bytes.get() * float64(time.Second))
	return min(took, cmp.Or(h.lastSave, took))
}

// usual returns the pace to expect of a healthy partner, so long into a save.
func (h *Habits) usual(age time.Duration) float64 {
	unknown := assumedPace
	if h.led.Load() && age < othersWait {
		unknown = slowestPace
	}
	return cmp.Or(h.pace, h.others.pace.get(), unknown)
}

func (h *Habits) notePace(took time.Duration, bytes int64) {
	pace := took.Seconds() / float64(max(1, bytes))
	h.pace = (2*cmp.Or(h.pace, pace) + pace) / 3
	h.own.pace.set(pace)
}

// noteAttempt learns from an attempt's pushes, oldest first. A hedge that was no
// faster shows that this node or the whole network is slow, and more would add to that.
func (h *Habits) noteAttempt(pushes []*Push) {
	first := slices.IndexFunc(pushes, func(p *Push) bool { return p.hedged })
	switch {
	case first < 0:
		h.grace = max(leastGrace, h.grace*2/3)
	case pushes[first].Whole || !slices.ContainsFunc(pushes[first:], func(p *Push) bool { return p.Whole && !p.hedged }):
		h.grace = min(mostGrace, 3*h.grace)
	}
}
