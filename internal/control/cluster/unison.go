package cluster

import (
	"time"

	"halyard.example/kedge/internal/base/tick"
)

// A network spreads heartbeats and their answers over many milliseconds. On full nodes, some rank would be held up for all of that time.
// So hushed nodes read their heartbeats at one moment after the beat, and a hushed leader reads the answers at another.
// Both are far below any lateness that counts. See journal/heartbeats-in-unison.md.
const (
	readHeartbeatAt = 16 * time.Millisecond
	readAnswersAt   = 2 * readHeartbeatAt
	// A heartbeat that comes within onTheBeat shares the moment in which every node wakes anyway.
	onTheBeat = 2 * time.Millisecond
)

// muffleNext has the node read its next heartbeat with the others, if this one came off the beat.
func (s *session) muffleNext() {
	period := s.pace().Heartbeat
	if tick.Hushed() && time.Duration(s.Clock.At(s.link.Arrived()))%period > onTheBeat {
		tick.AfterFunc(s.Clock.Until(period), func() {
			s.link.Muffle(true)
			tick.AfterFunc(readHeartbeatAt, func() { s.link.Muffle(false) })
		})
	}
}

// muffleAnswers comes on the beat, before the heartbeats go.
func muffleAnswers(nodes []*attendant) {
	if !tick.Hushed() || len(nodes) <= fewNodes {
		return
	}
	for _, a := range nodes {
		a.link.Muffle(true)
	}
	tick.AfterFunc(readAnswersAt, func() {
		for _, a := range nodes {
			a.link.Muffle(false)
		}
	})
}
