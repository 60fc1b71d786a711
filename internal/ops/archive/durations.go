package archive

import "time"

const (
	// knockWait is how long a voter gets to accept a connection, which its kernel does however busy it is.
	knockWait = time.Second
	// clusterWait lets voters that listen elect a leader.
	clusterWait = 15 * time.Second
	// listEvery bounds what polling adds to the wait for a pin's drain.
	listEvery = 200 * time.Millisecond
	// maxStall can be long, since no computation waits for these saves.
	maxStall = time.Minute
)
