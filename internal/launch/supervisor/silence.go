package supervisor

import (
	"cmp"
	"time"
)

// silence is a spell in which no leader answers. Nothing is concluded from a status that was only missed.
type silence struct{ since, now time.Time }

func (s *silence) update(o Observation) {
	if s.since, s.now = cmp.Or(s.since, o.Now), o.Now; o.Status != nil {
		s.since = time.Time{}
	}
}

// isUnder reports whether there is one, and it has lasted less than limit.
func (s *silence) isUnder(limit time.Duration) bool {
	return !s.since.IsZero() && s.now.Sub(s.since) < limit
}
