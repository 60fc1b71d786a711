package cluster

import (
	"sync"
	"time"
)

// leastSkew is the least by which a leader corrects its host's clock. Below that, the host's is likely the better one.
const leastSkew = time.Second

// epochClock is the time by which all of an epoch's leaders date the catalog, so that none of them subtracts another host's clock from its own.
// It begins as the founder's, goes from voter to voter with each Raft packet, and runs on by the monotonic clock. Its zero value knows no time.
type epochClock struct {
	mu     sync.Mutex
	unixMs int64
	at     time.Time // when that was so
}

// hear takes in a reading. One that was long on its way is behind, and changes nothing.
func (c *epochClock) hear(unixMs int64, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if unixMs > c.project(now) {
		c.unixMs, c.at = unixMs, now
	}
}

// read returns the epoch's time, or 0.
func (c *epochClock) read(now time.Time) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.project(now)
}

func (c *epochClock) project(now time.Time) int64 {
	if c.unixMs == 0 {
		return 0
	}
	return c.unixMs + now.Sub(c.at).Milliseconds()
}

// skew returns how far this host's clock is ahead of the epoch's.
func (c *epochClock) skew(now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if skew := time.Duration(now.UnixMilli()-c.project(now)) * time.Millisecond; c.unixMs != 0 && skew.Abs() >= leastSkew {
		return skew
	}
	return 0
}
