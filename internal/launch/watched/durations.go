package watched

import "time"

const (
	// settleFor is the pause between a write and the next look at the sets. It saves
	// work, and proves nothing.
	settleFor = 100 * time.Millisecond
	// retryEvery is how often a set is looked at while a file of it stays open.
	retryEvery = time.Second

	// recheckAfter is how long an output's length must hold to be believed. It also
	// keeps a burst of writes from waking the watcher for each.
	recheckAfter = 2 * time.Millisecond

	// How long the last launch's processes may take to die: any, and one that has a file open.
	lingerWait, leavingWait = 5 * time.Second, 30 * time.Second

	// gatherFor lets a burst of writes go out as one report.
	gatherFor = 50 * time.Millisecond
)
