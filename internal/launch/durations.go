package launch

import "time"

const (
	// firstRevival is how long an agent is down before it is started again: a live one dials back sooner.
	firstRevival = 2 * time.Second
	// lastRevival is the most between tries, so that a node that returns is soon used.
	lastRevival = time.Minute
	// agentGrace lets an agent finish its writes before it is signalled.
	agentGrace = 3 * time.Second

	// progressEvery keeps a long drain to a few lines of the log.
	progressEvery = 30 * time.Second

	// blameWait is how long a failed job waits for the leader to name a dead node,
	// before the failure counts as the program's own.
	blameWait = 500 * time.Millisecond

	// giveUpEvery spaces the questions to Slurm's controller, which all jobs share.
	giveUpEvery = 10 * time.Second

	// beatEvery is well inside guardSilence, and a whole number of heartbeats.
	beatEvery = 2 * time.Second
	// guardSilence is how long a guard hears no beat before it asks Slurm, and then between questions.
	guardSilence = 10 * time.Second

	// downGrace lets an agent dial again before its node counts as dead.
	downGrace = 300 * time.Millisecond
	// regroupWait lets the agents find a new leader, which at first has met none.
	// Once most have, the rest get stragglerWait.
	regroupWait   = 3 * time.Second
	stragglerWait = 750 * time.Millisecond
	// joinWait is how long after the last agent joined the job starts without the rest.
	joinWait = 30 * time.Second

	// troubleWait keeps out of the log what mends itself: a job that checkpoints often skips some.
	troubleWait = 5 * time.Second
	// stillLimit is how long a drain may move no byte before it counts as stopped.
	stillLimit = time.Minute

	// askTimeout is longer than the voters take to replace a leader.
	askTimeout = 3 * time.Second
	// hedgeEvery starts another search for the leader while an answer is late.
	hedgeEvery = 400 * time.Millisecond

	// postTimeout keeps a store that is down from holding up the job.
	postTimeout = 5 * time.Second
	// postRetry spaces the tries at such a store.
	postRetry = time.Second

	// termGrace is how long a launcher gets to end its ranks. It would wait much
	// longer for those on a dead node, and the next run fences any that survive.
	termGrace = time.Second

	// pollEvery bounds what polling adds to a recovery.
	pollEvery = 50 * time.Millisecond
	// calmEvery is rare, since each poll interrupts the ranks beside the leader and this process.
	calmEvery = 5 * time.Second
	// pollPerNode slows the polls of a large cluster, whose status costs its leader more.
	pollPerNode = 100 * time.Microsecond

	// ignoredFor gives a job that saves very often time to hear the advice to stop.
	ignoredFor = 5 * time.Second
	// maxMargin covers the last save, and a scheduler whose clock runs ahead.
	maxMargin = 2 * time.Minute

	// stuckAfter is how long srun gets to exit once its step has, and the time between questions to Slurm.
	stuckAfter = 5 * time.Second

	// settleWait bounds the wait for the leader to hear that the ranks have gone.
	settleWait = 5 * time.Second

	// limitEvery spaces the questions about the job's end, which seldom moves.
	limitEvery = time.Minute

	// minSilence is the least silence that counts as a hang: a step with output may take minutes.
	minSilence = 10 * time.Minute
	// minOrphaned is the least silence allowed to ranks that have outlived a dead one.
	minOrphaned = 5 * time.Second
	// maxSuspended is longer than the leader takes to see that a whole node is frozen.
	maxSuspended = 4 * time.Second
)
