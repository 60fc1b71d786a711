package watched

import "time"

// Following the program. These save work, and prove nothing about a set.
const (
	// gatherFor lets a burst of writes go out as one report.
	gatherFor = 50 * time.Millisecond
	// settleFor lets every node's report of one burst arrive before the next look at the sets.
	settleFor = 2 * gatherFor
	// retryEvery is how often a set is looked at while a file of it stays open.
	retryEvery = time.Second
	// recheckAfter is how long an output's length must hold to be believed. It also
	// keeps a burst of writes from waking the watcher for each.
	recheckAfter = 2 * time.Millisecond
	// maxStall can be long, since a watcher that waits for its agent holds up no rank.
	maxStall = time.Minute
)

// Ending a launch.
const (
	// closeWait bounds a watcher's last call, which may wait for others that have gone.
	closeWait = time.Second
	// lingerWait is how long the last launch's processes may take to die.
	lingerWait = 5 * time.Second
	// leavingWait is that for one with a file open, which may be flushing it.
	leavingWait = 6 * lingerWait
	// leaversEvery bounds what looking for them adds to a recovery.
	leaversEvery = 20 * time.Millisecond
)
