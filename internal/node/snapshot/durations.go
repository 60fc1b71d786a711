package snapshot

import "time"

// What a rank expects of its agent. The rank's own limits are SOCKET_PATIENCE and SILENT_SECONDS in client/c.
const (
	// socketCheck is well within the 5 s for which a rank waits for a socket to appear.
	socketCheck = 2 * time.Second
	// heartbeat is well within the 30 s of silence after which a rank gives its agent up.
	heartbeat = time.Second
)

// A rank's arrival and departure.
const (
	// acceptPause lets descriptors come free after a failed accept.
	acceptPause = 100 * time.Millisecond
	// helloTimeout drops a connection that never says which rank it is.
	helloTimeout = time.Minute
	// locateTimeout keeps a hung file system from holding up the check that a rank names this agent's store.
	locateTimeout = 10 * time.Second
	// unlockLag delays a second sweep for a dead rank's files: a dying process drops its locks one by one.
	unlockLag = time.Second
)

// Waits within a rank's call.
const (
	// leastWait replaces a wait of no time, which is a poll and should still get the host's answer.
	leastWait = time.Millisecond
	// captureGrace is the longest that a checkpoint call waits for the last one's end to be noticed.
	captureGrace = 20 * time.Millisecond
)
