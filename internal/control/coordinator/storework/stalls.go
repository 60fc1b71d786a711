package storework

import (
	"cmp"
	"time"

	"halyard.example/kedge/internal/control/coordinator/term"
)

// stallMeter tells a stall of the store from the pauses that every drain has, as for a sync.
type stallMeter struct {
	done    term.Motion
	longest time.Duration // of the pauses that the drain in hand has got over
	usual   time.Duration // the longest pause of the drain before
}

func (m *stallMeter) begin(now time.Time) { m.done, m.longest = term.StillSince(now), 0 }

func (m *stallMeter) reach(bytes int64, now time.Time) {
	if bytes > m.done.Bytes() {
		m.longest = max(m.longest, m.pause(now))
		m.done.Reach(bytes, now)
	}
}

// pause is 0 until a new leader has seen the drain that it took over.
func (m *stallMeter) pause(now time.Time) time.Duration { return now.Sub(cmp.Or(m.done.At(), now)) }

// end returns by how much the drain's longest pause outlasted the usual one. With
// no drain before, the pause after the last byte is taken to be usual.
func (m *stallMeter) end(now time.Time) time.Duration {
	usual := cmp.Or(m.usual, m.pause(now))
	m.usual = max(m.longest, m.pause(now))
	return max(0, m.usual-usual)
}
