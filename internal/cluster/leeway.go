package cluster

import (
	"math"
	"sync"
	"time"
)

const (
	// Less than leastLate is the scheduler's doing. TCP waits at least 200 ms to send a lost packet again.
	leastLate = 100 * time.Millisecond
	// TCP doubles that wait at each loss, so this factor bears two more losses than have been seen.
	leewayFactor = 6
	mostLeeway   = 15 * time.Second
	// The leeway must last from one checkpoint's copies to the next.
	leewayHalfLife = 5 * time.Minute
	// Heartbeats that are late within this time of each other have one cause.
	sameTrouble = 3 * time.Second
)

// leeway is how much longer than usual silence is borne, because heartbeats have
// come late. A link that fills up delays many a little before it delays one for long.
type leeway struct {
	mu   sync.Mutex
	peak time.Duration
	at   time.Time
}

func (l *leeway) get() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.faded()
}

func (l *leeway) faded() time.Duration {
	return time.Duration(float64(l.peak) * math.Exp2(-time.Since(l.at).Seconds()/leewayHalfLife.Seconds()))
}

func (l *leeway) raise(to time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.peak, l.at = max(l.faded(), min(to, mostLeeway)), time.Now()
}

// congestion tells trouble in the network from a node or rack that stalls, which
// must not slow the detection of every other failure.
type congestion struct {
	mu     sync.Mutex
	domain string // with the latest heartbeat of late
	late   time.Duration
	at     time.Time
}

// note takes in a late heartbeat, and returns by how much two domains have just been late.
func (c *congestion) note(domain string, late time.Duration) (both time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.at) > sameTrouble {
		c.late = 0
	}
	if domain != c.domain {
		both = min(late, c.late)
	}
	if late >= c.late {
		c.domain, c.late, c.at = domain, late, time.Now()
	}
	return both
}
