package tasks

import "time"

// A request that moves fewer bytes a second mostly waits for the store's rate, so another beside it only takes the store past its knee.
const leastRequestRate = 8e6

// requestCap takes requests away from streams that are slow. That finds a low knee in seconds, where the ladder needs many bundles.
// But a distant store may limit each request by itself, so the cap goes for good if the store's rate falls under it.
type requestCap struct {
	most int // for each stream; 0 is no cap

	recent  sample  // its time is that of all streams together
	warm    bool    // the first sample is over, which full buffers flatter
	uncut   float64 // the store's rate before there was a cap
	harmful bool
	short   bool // the last stream to end spent most of its time waiting for answers
}

// step takes in what so many streams have moved.
func (c *requestCap) step(bytes int64, streams int, elapsed, window time.Duration) {
	c.recent.bytes, c.recent.time = c.recent.bytes+bytes, c.recent.time+time.Duration(streams)*elapsed
	if c.recent.time/time.Duration(streams) < window {
		return
	}
	each, warm := c.recent.rate(), c.warm
	c.recent, c.warm = sample{}, true
	if rate := each * float64(streams); c.most == 0 {
		c.uncut = rate
	} else if rate < c.uncut/2 {
		c.harmful = true
	}
	if c.most = 0; warm && !c.harmful && !c.short {
		c.most = max(1, int(each/leastRequestRate))
	}
}
