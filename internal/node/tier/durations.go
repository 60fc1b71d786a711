package tier

import (
	"time"

	"halyard.example/kedge/internal/base/tick"
)

// How long what is not in use is kept for the next checkpoint.
const (
	// surplusLife is how long the pool keeps spare memory if no checkpoints come to show that they are needless.
	surplusLife = 10 * time.Minute
	// reusableLife is how long reusable files are kept on a node with no ranks. It outlasts a relaunch.
	reusableLife = time.Minute
)

// Watching and allocating memory.
const (
	// measureLife keeps a dense node from reading several files for each of its buffers.
	measureLife = 100 * time.Millisecond
	// The pool looks at free memory more often the sooner the ranks could use it up. leastWatch
	// bounds what that costs, and at mostWatch it shares a wake-up with the agent's other chores.
	leastWatch, mostWatch = 10 * time.Millisecond, tick.Chores
	// mappingLull is how long allocation waits after a slab was mapped, for the next. Each mmap
	// would queue behind the allocations in progress, and hold up the whole pool meanwhile.
	mappingLull = 10 * time.Millisecond
)

// Sharing a disk with cleaners and other jobs.
const (
	// lockPatience outlasts the look that a cleaner or another job's agent takes at a home.
	lockPatience = time.Second
	// touchInterval keeps files young for the cleaners that know nothing of locks.
	touchInterval = time.Hour
	// surveyLife is how long what is known of other stores' homes is believed.
	surveyLife = time.Minute
)

// Writing to a disk.
const (
	// longestDiskBeat is the most that a writer sleeps before it looks whether the disk can take more.
	longestDiskBeat = time.Second / 16
	// DiskPatience is how long a disk that gets little done may keep a call waiting, before the node does without it.
	DiskPatience = 5 * time.Second
	// troubleLife is how long such a disk is spared others' copies, if none of the node's own has shown it to be well again.
	troubleLife = 10 * time.Minute
)
