package watched

import "time"

// Following the program. These save work, and prove nothing about a set.
const (
	// gatherFor lets one listing find a burst of writes.
	gatherFor = 50 * time.Millisecond
	// A directory is also listed with no news of it, since other nodes' writes bring none.
	// The wait is a quarter of the time since it last changed, within these bounds.
	listSoonest, listLatest = 2 * gatherFor, 30 * time.Second
	// settleFor lets every node's report of one burst arrive before the next look at the sets.
	settleFor = 2 * gatherFor
	// retryEvery is how often a set is looked at, at first, while a file of it stays open.
	retryEvery = time.Second
	// recheckAfter is how long an output's length must hold to be believed. It also
	// keeps a burst of writes from waking the watcher for each.
	recheckAfter = 2 * time.Millisecond
	// maxStall can be long, since a watcher that waits for its agent holds up no rank.
	maxStall = time.Minute
	// patience is how long a job may write sets that can never be saved.
	patience = time.Minute
	// firstSetWait is how long a new OpenFOAM job may take to write a set that is like its input.
	firstSetWait = time.Hour
	// clockTick is how far a file's time may lag behind the clock.
	clockTick = 20 * time.Millisecond
	// rewriteGap is the pause after which a change to a file may be a new version.
	rewriteGap = 500 * time.Millisecond
	// rankSkew is how much later than the first a rank may begin a set, and still be taken to be at the same step.
	rankSkew = 250 * time.Millisecond
	// straysAfter lets one line of the log name the files that a program writes together.
	straysAfter = 2 * time.Second
)

// Ending a launch.
const (
	// closeWait bounds a watcher's last call, which may wait for others that have gone.
	closeWait = time.Second
	// leavingWait is how long a stranger may keep a file open, which may be a dying rank that has lost its environment.
	leavingWait = 30 * time.Second
	// leaversEvery bounds what looking for them adds to a recovery, or a quarter of the wait if that is more.
	leaversEvery = 20 * time.Millisecond
)
