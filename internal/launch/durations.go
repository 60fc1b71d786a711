package launch

import (
	"time"

	"halyard.example/kedge/internal/control/timing"
)

// Asking the leader.
const (
	// pollEvery bounds what polling adds to a recovery.
	pollEvery = timing.Soon
	// pollPerNode slows the polls of a large cluster, whose status costs its leader more.
	pollPerNode = 100 * time.Microsecond
	// calmEvery is rare, since each poll interrupts the ranks beside the leader and this process.
	calmEvery = 5 * time.Second
	// lookEvery spaces the looks that cost more than a poll, and that no recovery waits for.
	lookEvery = time.Second
	// askTimeout is longer than the voters take to replace a leader.
	askTimeout = 3 * time.Second
	// hedgeEvery starts another search for the leader while an answer is late.
	hedgeEvery = 400 * time.Millisecond
	// peekTimeout is all that a job with no cluster yet spends looking for one.
	peekTimeout = time.Second
)

// Telling a dead node from a failed program.
const (
	// downGrace lets an agent dial again before its node counts as dead.
	downGrace = 300 * time.Millisecond
	// blameWait is how long a failed job waits for the leader to name a dead node,
	// before the failure counts as the program's own.
	blameWait = downGrace + 4*pollEvery
	// regroupWait lets the agents find a new leader, which at first has met none.
	regroupWait = askTimeout
	// stragglerWait is what the rest get, once most have.
	stragglerWait = regroupWait / 4
)

// Telling a hang from a long step.
const (
	// minSilence is the least silence that counts as a hang: a step with output may take minutes.
	minSilence = 10 * time.Minute
	// minOrphaned is the least silence allowed to ranks that have outlived a dead one.
	minOrphaned = 5 * time.Second
	// maxSuspended is longer than the leader takes to see that a whole node is frozen.
	maxSuspended = 4 * time.Second
)

// Starting and ending processes.
const (
	// joinWait is how long after the last agent joined the job starts without the rest.
	joinWait = 30 * time.Second
	// firstRevival is how long an agent is down before it is started again: a live one dials back sooner.
	firstRevival = 2 * time.Second
	// lastRevival is the most between tries, so that a node that returns is soon used.
	lastRevival = time.Minute
	// termGrace is how long a launcher gets to end its ranks. It would wait much
	// longer for those on a dead node. Slurm is told to kill any that survive, and the next run fences them.
	termGrace = time.Second
	// agentGrace lets an agent finish its writes before it is signalled.
	agentGrace = 3 * time.Second
)

// Stopping a job.
const (
	// ignoredFor gives a job that saves very often time to hear the advice to stop.
	ignoredFor = 5 * time.Second
	// settleWait bounds the wait for the leader to hear that the ranks have gone.
	settleWait = 5 * time.Second
	// maxMargin covers the last save, and a scheduler whose clock runs ahead.
	maxMargin = 2 * time.Minute
)

// Asking Slurm, whose controller all jobs share.
const (
	// slurmEvery spaces the questions while something is wrong.
	slurmEvery = 10 * time.Second
	// limitEvery spaces those about the job's end, which seldom moves.
	limitEvery = time.Minute
	// retryEvery spaces the tries at a controller that is away, while the job can do nothing without it.
	retryEvery = slurmEvery / 5
	// probeTimeout lets a busy controller start a step on thousands of nodes.
	probeTimeout = time.Minute
	// stuckAfter is how long srun gets to exit once its step has, and the time between questions.
	stuckAfter = slurmEvery / 2
	// guardSilence is how long a guard hears no beat before it asks, and then between questions.
	guardSilence = slurmEvery
	// beatEvery is well inside guardSilence, and a whole number of heartbeats.
	beatEvery = guardSilence / 5
)

// Telling the user.
const (
	// quietWait keeps out of the log the waits that every launch has.
	quietWait = time.Second
	// troubleWait keeps out what mends itself: a job that checkpoints often skips some.
	troubleWait = 5 * time.Second
	// progressEvery keeps a long drain to a few lines.
	progressEvery = 30 * time.Second
	// stillLimit is how long a drain may move no byte before it counts as stopped.
	stillLimit = time.Minute
	// postTimeout keeps a store that is down from holding up the job.
	postTimeout = 5 * time.Second
	// postRetry spaces the tries at such a store.
	postRetry = postTimeout / 5
)
