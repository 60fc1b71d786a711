package runs

import "time"

// Waits within a checkpoint call. Together they stay well under the rank's max_stall.
const (
	// roomGrace is how long a checkpoint call waits for a buffer or a file that is being let go.
	roomGrace = 50 * time.Millisecond
	// allocationGrace is how long it waits for a new buffer's pages. The rest are allocated during the copy.
	allocationGrace = 50 * time.Millisecond
)

// Waits around a restore. They only order work, so no result depends on them.
const (
	// probeGrace is how long after a rank has protected its regions it is expected to probe.
	probeGrace = 100 * time.Millisecond
	// choiceGrace is the longest that second copies wait for a choice, which takes a few syncs.
	choiceGrace = 250 * time.Millisecond
	// wishGrace is how long a rank's wish waits for those of the node's other ranks, so that a chunk is read once for all.
	wishGrace = time.Second
)

// Waits after a rank has gone.
const (
	// returnGrace is how long an attempt waits for a rank that lost its connection.
	returnGrace = 2 * time.Second
	// deathNotice is how long a run whose ranks died stays in the report, so that the leader hears of it.
	deathNotice = 10 * time.Second
)
