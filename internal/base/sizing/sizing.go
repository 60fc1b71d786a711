// Package sizing says how much memory and disk a node's agent needs. The agent's
// own limits, `kedge doctor` and `kedge plan` all ask it, so they cannot disagree.
package sizing

// Working, with a quarter of the state, is the most that an agent with a disk has resident besides its buffers. See journal/independent-check.md.
const Working = 384 << 20

const (
	// Passing is the checkpoints that a disk holds besides those that are kept: one being saved, and one being drained.
	Passing = 2
	// A file is larger than its state by the index, and by the padding of chunks and shards to whole blocks.
	indexShare, shardPadding = 128, 16 << 10
	// leanSlack lets an agent keep a small state twice over, with its replicas.
	leanSlack = 32 << 20
	// regionBytes is what a region takes in a list, besides its name and description.
	regionBytes = 56
	// workingLists is the part of Working that is for lists of regions.
	workingLists = 128 << 20
)

// Job is what the need depends on.
type Job struct {
	State               int64 // bytes that the node's ranks protect; with no disk, give the largest node's
	Regions, RegionText int64 // how many those ranks have, and the bytes of their names and descriptions
	Ranks, Keep, Copies int
	Diskless            bool
	Ratio               float64 // by which compression shrinks the state; it counts only with no disk, and 0 is 1
	Spare               int64   // memory that a diskless node would have left even if nothing compressed; it lets more work be under way
}

// Room is in bytes.
type Room struct {
	// Buffers is the --memory with which no checkpoint is skipped while the store is slower than the job.
	Buffers int64
	// LeastBuffers is the --memory below which the job can never save. With no disk and less than Buffers, it saves through the store.
	LeastBuffers int64
	// Beside is what the agent takes besides its --memory.
	Beside int64
	Disk   int64
}

// Memory is all that the agent takes.
func (r Room) Memory() int64 { return r.Buffers + r.Beside }

// Of returns the room that one node needs. Each pin, and each checkpoint that is owed to the store, takes a Checkpoint more.
func Of(j Job) Room {
	aside := j.Aside()
	if j.Diskless {
		return Room{Buffers: aside + j.peak(), LeastBuffers: aside + j.State, Beside: j.working() - j.workingAside()}
	}
	return Room{
		Buffers: aside + j.State + j.State/4 + leanSlack, LeastBuffers: aside + j.State,
		Beside: Working, Disk: int64(j.Keep+Passing) * j.Checkpoint(),
	}
}

// Checkpoint is the room for a node's own copy of one checkpoint, and for its partners'.
func (j Job) Checkpoint() int64 {
	if j.Diskless {
		return int64(j.Copies) * j.packed()
	}
	return int64(j.Copies) * (j.State + j.State/indexShare + int64(j.Ranks)*shardPadding)
}

// Aside is the part of --memory that holds neither snapshots nor copies.
func (j Job) Aside() int64 {
	if j.Diskless {
		return j.Lists() + j.workingAside()
	}
	return j.Lists()
}

// Lists is what the lists of regions, the node's own and its partners', take of --memory. The collector lets the heap grow to twice what is live.
func (j Job) Lists() int64 {
	return max(0, 2*int64(j.Copies)*(j.Regions*regionBytes+j.RegionText)-workingLists)
}

// Margin is what an agent leaves free under a limit that it shares with the ranks, so that they can grow until it has given memory back.
func Margin(limit int64) int64 { return max(limit/128, min(limit/16, 64<<20)) * 3 / 2 }

// MostHeld returns the bytes of each checkpoint, its own and others' together, that a node can hold with so much disk, or --memory if it has none.
func (j Job) MostHeld(limit int64) int64 {
	if !j.Diskless {
		return limit / int64(j.Keep+Passing)
	}
	// It has the kept checkpoints, the new one, and half of that in the drain.
	return int64(float64(max(0, limit-j.Aside())) / (float64(j.Keep) + 1.5) * max(1, j.Ratio))
}
