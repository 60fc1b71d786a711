package archive

import "time"

const (
	// clusterWait lets voters that listen elect a leader.
	clusterWait = 15 * time.Second
	// listEvery bounds what polling adds to the wait for a pin's drain.
	listEvery = 200 * time.Millisecond
	// maxStall can be long, since no computation waits for these saves.
	maxStall = time.Minute
)
