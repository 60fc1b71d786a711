package plainfiles

import "time"

const (
	// clusterWait lets voters that listen elect a leader.
	clusterWait = 15 * time.Second
	// listEvery bounds what polling adds to the wait for a pin's drain.
	listEvery = 200 * time.Millisecond
	// maxStall can be long, since no computation waits for these saves.
	maxStall = time.Minute
	// stakeWait lets the slowest process that shares a directory read its whole part. The others look for its word every stakePoll.
	stakeWait, stakePoll = 10 * time.Minute, 50 * time.Millisecond
)
