package runs

import "time"

// Waits within a checkpoint call. They stay under the rank's max_stall.
const (
	// roomGrace is how long a checkpoint call waits for a buffer or a file that is being let go.
	roomGrace = 50 * time.Millisecond
	// reliefGrace is how much longer it waits for the leader to give up copies that the store has. Both are well within a rank's max_stall.
	reliefGrace = 200 * time.Millisecond
	// allocationGrace is how long it waits in all, if it needs a new buffer's pages. After that it is skipped.
	allocationGrace = 400 * time.Millisecond
)

// roomRetry is how often a required call asks for room again. The leader lets it wait for a drain only on
// a fresh refusal, and one may go uncounted: it follows another too soon, or comes as a copy is leaving.
const roomRetry = time.Second

// Waits around a restore. They only order work, so no result depends on them.
const (
	// probeGrace is how long after a rank has protected its regions it is expected to probe.
	probeGrace = 100 * time.Millisecond
	// choiceGrace is the longest that other writes give way to a choice, which takes a few syncs.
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
