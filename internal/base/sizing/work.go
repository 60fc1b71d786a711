package sizing

// Work on chunks takes memory for each chunk that is under way, so these bound how many are. With no disk, they keep it within Job.Work.
const (
	// A worker has two chunks of scratch, and the codec's own. There is one for each so many bytes, beyond the least.
	leastWorkers, workerBytes, workerScratch = 8, 32 << 20, 4 << 20
	// With no disk there are fewer, and the first two workers' share goes to what every agent takes.
	leastDisklessWorkers, mostDisklessWorkers, disklessWorkerBytes = 2, 256, 96 << 20
	// Workers, the window and caches each get a spareShare of Job.Spare, up to what they have with a disk.
	spareShare = 8

	// LeastWindow is what a drain hands the store at first, if Job.Window allows.
	LeastWindow = 8 << 20
	smallBundle = 640 << 20

	// A file goes to a bucket in parts, which grow with it in steps of a chunk. Amazon promises a prefix 3,500 writes a second,
	// so the largest carry 58 GB/s. Larger ones would leave a slow stream too few sockets to last through a beat. See journal/s3-at-scale.md.
	LeastPart, largestPart, partStep, fewestParts = 6 << 20, 16 << 20, 2 << 20, 48

	// Rings is the memory through which a free core sends with no copy.
	Rings = 12 << 20
)

// Work is the memory for chunks that are under way. What they take beyond it comes out of --memory.
func (j Job) Work() int64 {
	withDisk := Working + j.State/4
	if j.Diskless {
		return min(withDisk, j.working()+j.Spare/spareShare)
	}
	return withDisk
}

// Workers is how many may work on the state at once, given the cores.
func (j Job) Workers() int {
	withDisk := leastWorkers + int(j.State/workerBytes)
	if j.Diskless {
		return min(withDisk, j.fewestWorkers()+int(j.Spare/spareShare/workerScratch))
	}
	return withDisk
}

func (j Job) fewestWorkers() int {
	return int(min(max(leastDisklessWorkers, j.State/disklessWorkerBytes-2), mostDisklessWorkers))
}

// Packers is how many may compress the state at once. Each takes only one chunk of scratch.
func (j Job) Packers() int { return 2 * j.Workers() }

// HasRings reports whether there is memory for Rings. Workers gain more from it, so they come first.
func (j Job) HasRings() bool { return j.Workers() >= leastWorkers }

// Reads is how many chunks of the state may be asked of one place at once.
func (j Job) Reads() int { return max(2*j.fewestWorkers(), j.Workers()-2) }

// Window is the most that a drain hands the store at once.
func (j Job) Window() int64 {
	withDisk := LeastWindow + min(j.State, smallBundle)/16 + j.State/64
	if j.Diskless {
		return min(withDisk, max(LeastWindow/4, j.State/128)+j.Spare/spareShare)
	}
	return withDisk
}

// Part is how much of a file of so many bytes a bucket gets by one request. A writer holds at least that.
func Part(bytes int64) int64 {
	return min(max(LeastPart, (bytes/fewestParts/partStep+1)*partStep), largestPart)
}
