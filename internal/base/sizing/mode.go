package sizing

// Mode is how a job saves on diskless nodes. A higher one needs less memory, and loses more work to a failure.
type Mode int

// The modes. See docs/reference/diskless.md.
const (
	// EveryCall saves each call in two domains, however slow the store is.
	EveryCall Mode = iota
	// BetweenDrains saves in two domains, and skips calls while a checkpoint that is no longer kept is being drained.
	BetweenDrains
	// ThroughStore saves a checkpoint by draining it from the buffers.
	ThroughStore
	// Never is for a node that cannot hold one snapshot.
	Never
)

// Least returns the --memory that a diskless node needs for a mode.
func (j Job) Least(m Mode) int64 {
	room := Of(j)
	return [...]int64{EveryCall: room.Buffers, BetweenDrains: room.Buffers - j.packed(), ThroughStore: room.LeastBuffers, Never: 0}[m]
}

// Mode returns the best that a diskless node gets with so much --memory.
func (j Job) Mode(memory int64) Mode {
	m := EveryCall
	for m < Never && memory < j.Least(m) {
		m++
	}
	return m
}
