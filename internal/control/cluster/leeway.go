package cluster

import (
	"math"
	"sync"
	"sync/atomic"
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
// It takes no lock, for a leader reads it at every message.
type leeway struct{ latest atomic.Pointer[peak] }

type peak struct {
	height time.Duration
	at     time.Time
}

func (p *peak) faded() time.Duration {
	if p == nil {
		return 0
	}
	return time.Duration(float64(p.height) * math.Exp2(-time.Since(p.at).Seconds()/leewayHalfLife.Seconds()))
}

func (l *leeway) get() time.Duration { return l.latest.Load().faded() }

func (l *leeway) raise(to time.Duration) {
	for to = min(to, mostLeeway); ; {
		if old := l.latest.Load(); to <= old.faded() || l.latest.CompareAndSwap(old, &peak{to, time.Now()}) {
			return
		}
	}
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
