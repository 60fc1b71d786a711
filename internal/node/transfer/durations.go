package transfer

import "time"

// Telling a dead peer from a slow one.
const (
	// stallTimeout ends a request in which no byte moves.
	stallTimeout = 3 * time.Second
	// pushPatience ends a push in which nothing moves. On a congested network one connection
	// often stalls while TCP backs off, and to start again would add to the congestion.
	pushPatience = 5 * stallTimeout
	// writePatience is longer than stallTimeout, since a receiver that waits for its disk reads nothing meanwhile.
	writePatience = 3 * stallTimeout
	// beatInterval is how often a peer that is working on a reply says so.
	beatInterval = time.Second
	// batchWait is how long a read waits for a batch, before it takes the link for slow.
	batchWait = 100 * time.Millisecond
)

// LongestBeat is the most that a stream on a full node sleeps. Its sockets' buffers seldom hold more.
const LongestBeat = time.Second / 16

// Choosing among a peer's networks.
const (
	// routeGrace is how long a request waits for a faster network, once a slower one has answered.
	routeGrace = 250 * time.Millisecond
	// routeLife is how long a slower network is used before the faster ones are tried again.
	routeLife = time.Minute
)
