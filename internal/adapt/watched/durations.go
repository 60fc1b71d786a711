package watched

import "time"

// Following the program. These save work, and prove nothing about a set.
const (
	// The wait between two listings is a quarter of the time since the last change, within these bounds.
	listSoonest, listLatest = 50 * time.Millisecond, 5 * time.Second
	// retryLatest bounds that between two looks at a set that waits for something, which every node takes part in.
	retryLatest = 30 * time.Second
	// settleFor lets every node's news of one set arrive before the next look.
	settleFor = 50 * time.Millisecond
	// renameWait is how long one node may see a renamed file before the writer's node has heard of the rename.
	renameWait = 2 * time.Second
	// maxStall can be long, since a watcher that waits for its agent holds up no rank.
	maxStall = time.Minute
	// packersRest keeps a program that reads its input beside its outputs from waking the watcher at each read.
	packersRest = 10 * time.Millisecond
	// patience is how long a job may write sets that can never be saved.
	patience = time.Minute
	// unpackWait is how long an old set that is being unpacked may stand still before it gets its old time back.
	unpackWait = 30 * time.Second
	// checkWait is how long --check may take for one rank's files, and a second more for each checkPace bytes.
	checkWait, checkPace = 10 * time.Minute, 1 << 20
	// The store's rule is read again after the first of these while it is not known, and otherwise after the second.
	ruleSoonest, ruleLatest = time.Second, time.Minute
	// straysAfter lets one line of the log name the files that a program writes together.
	straysAfter = 2 * time.Second
)

// Ending a launch.
const (
	// closeWait bounds a watcher's last call, which may wait for others that have gone.
	closeWait = time.Second
	// noteWait is how long a launch that has saved nothing waits for the nodes to end their start notes. A disk may be slow.
	noteWait = 20 * time.Second
	// partWait replaces that for a launch that was told to end, until every node has answered, since one may be dead.
	partWait = 2 * time.Second
	// leavingWait is how long a stranger may keep a file open, which may be a dying rank that has lost its environment.
	leavingWait = 30 * time.Second
	// leaversEvery bounds what looking for them adds to a recovery, or a quarter of the wait if that is more.
	leaversEvery = 20 * time.Millisecond
)
