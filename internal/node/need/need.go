// Package need says how much memory and disk a node's agent needs. The agent's
// own limits, `kedge doctor` and `kedge plan` all ask it, so they cannot disagree.
package need

// Working, with a quarter of the state, is the most that an agent has resident besides its buffers. See journal/independent-check.md.
const Working = 384 << 20

const (
	// Passing is the checkpoints that a node holds besides those that are kept: one being saved, and one being drained.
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
	State               int64 // bytes that the node's ranks protect
	Regions, RegionText int64 // how many those ranks have, and the bytes of their names and descriptions
	Ranks, Keep, Copies int
	Diskless            bool
}

// Room is in bytes, and is enough for state that does not compress at all.
type Room struct {
	// Buffers is the --memory with which no checkpoint is skipped while the store is slower than the job.
	Buffers int64
	// LeastBuffers is the --memory below which the job can never go on saving.
	LeastBuffers int64
	Disk         int64
}

// Memory is all that the agent takes.
func (r Room) Memory() int64 { return r.Buffers + Working }

// Of returns the room that one node needs. Each pin, and each checkpoint that is owed to the store, takes a Checkpoint more.
func Of(j Job) Room {
	held := int64(j.Keep+Passing) * j.Checkpoint()
	lists := j.Lists()
	if j.Diskless {
		return Room{Buffers: lists + held, LeastBuffers: lists + int64(j.Keep+1)*int64(j.Copies)*j.State}
	}
	return Room{Buffers: lists + j.State + j.State/4 + leanSlack, LeastBuffers: lists + j.State, Disk: held}
}

// Checkpoint is the room for a node's own copy of one checkpoint, and for its partners'.
func (j Job) Checkpoint() int64 {
	return int64(j.Copies) * (j.State + j.State/indexShare + int64(j.Ranks)*shardPadding)
}

// Lists is what the lists of regions, the node's own and its partners', take of --memory. The collector lets the heap grow to twice what is live.
func (j Job) Lists() int64 {
	return max(0, 2*int64(j.Copies)*(j.Regions*regionBytes+j.RegionText)-workingLists)
}
