package save

import (
	"cmp"
	"fmt"

	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/hedging"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/transfer"
)

// Saver opens a node's drafts. Its methods and theirs are called with the board's lock held.
type Saver struct {
	*board.Board
	Peers      *transfer.Client // set before the first orders
	IgnoreNaNs bool
	Habits     *hedging.Habits

	held   *holdings.Set
	copies int            // until the leader says
	line   []*replication // oldest first
}

// New returns the saver of the node that has held.
func New(held *holdings.Set, copies int) *Saver {
	return &Saver{Board: held.Board, held: held, copies: copies, Habits: hedging.NewHabits()}
}

// Copies returns the number of domains that must hold each bundle.
func (saver *Saver) Copies() int64 { return cmp.Or(int64(saver.Orders.Copies), int64(saver.copies)) }

// spareMemory is for a node that has no takers. If it has no disk either, it keeps to one checkpoint at a time, since its copies and its
// partners' would come to many times the state. A call with nothing ahead of it always goes on, whatever it needs, so a drain ends the skips.
func (saver *Saver) spareMemory(at Attempt, state int64) {
	if len(saver.Orders.Partners) > 0 && saver.held.LacksDisk(state) && at.Queued() {
		at.GiveUp("memory", fmt.Sprintf("node %s does without its disk, and has nobody to hand its copies to, so it takes no checkpoint "+
			"until that disk or the store has the last; mend the disk, or give its agent a --memory that holds more", saver.Name))
	}
}

// Attempt is the checkpoint call that a draft is for. Its methods are called with the board's lock held.
type Attempt interface {
	// Review is called when a shard has become whole or hashed.
	Review()
	// Fail skips the attempt for want of a shard, and GiveUp asks the leader to skip it.
	Fail(cause, format string, args ...any)
	GiveUp(cause, detail string) bool
	holdings.Attempt
	Required() bool
	// Queued reports whether an open call that is neither required nor pinned comes behind another.
	Queued() bool
}
