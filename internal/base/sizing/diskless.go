package sizing

// The model of a node with no disk. See journal/diskless-memory.md.
const (
	// The heap, the connections and the least part of a file for the store take leastWorking.
	leastWorking = 24 << 20
	// No more than an asideShare of the state comes out of --memory for those, so that a small state can have a small cap.
	asideShare = 10
)

func (j Job) packed() int64 { return int64(float64(j.State) / max(1, j.Ratio)) }

// peak is the snapshots and copies at the moment before a checkpoint is saved. The partners' new copies lie in the room
// that compression has freed in the buffers.
func (j Job) peak() int64 { return max(j.State, j.Checkpoint()) + int64(j.HeldCopies())*j.packed() }

// HeldCopies is how many a node with no disk has outside its buffers: all those of the kept checkpoints, and one of that in the drain.
func (j Job) HeldCopies() int { return j.Keep*j.Copies + 1 }

func (j Job) working() int64 {
	bytes := leastWorking + int64(j.Workers())*workerScratch + 2*j.Window() + Part(j.State) - LeastPart
	if j.HasRings() {
		bytes += Rings
	}
	return bytes
}

func (j Job) workingAside() int64 { return min(j.working(), j.State/asideShare) }
