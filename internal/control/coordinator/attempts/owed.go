package attempts

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// Pins and the rule's checkpoints are never dropped for room. Once they fill the nodes, plain calls are skipped, and a required
// one waits for as long as the store gets on. So does one that only the store can save, and that queues behind another.

// awaitsDrain reports whether a is such a call.
func (at *Attempts) awaitsDrain(a *Attempt, room Room) bool {
	getsOn := at.term.StoreError() == "" && at.work.DrainError() == "" && at.term.Since(at.work.Moved()) < at.term.AttemptDeadline()
	if !a.required && !a.pin || !getsOn || len(at.runs.MissingNodes()) > 0 {
		return false
	}
	return at.StoreBusy() && at.needsStore(a) || slices.ContainsFunc(a.pieces, func(p Piece) bool { return room.FullFor(p, a.times.called) != nil })
}

// followRoom counts the drain's progress as that of the call which waits for it.
func (at *Attempts) followRoom(a *Attempt, room Room) {
	if moved := at.work.Moved(); at.awaitsDrain(a, room) {
		a.times.drained = moved
		creditDrain(at, moved)
	} else if at.term.Since(a.times.called) > at.term.ConfiguredDeadline()/2 { // the next call may wait for this one's buffer
		beat(at, a.times.stirred)
	}
}

// beat has the ranks hear of progress, which starts their own waits again. It changes their orders once in a report's time at most.
func beat(at *Attempts, moved time.Time) {
	at.roomBeat = max(at.roomBeat, moved.Truncate(at.fleet.Pace().Report()).Unix())
}

// creditDrain counts the store's last progress as that of the run's saves.
func creditDrain(at *Attempts, moved time.Time) {
	if beat(at, moved); moved.After(at.saves.At()) {
		at.saves.Add(1, moved)
	}
}

// RoomBeat is for pb.RunOrders.
func (at *Attempts) RoomBeat() int64 { return at.roomBeat }

// withRule adds to a skip for want of room what the rule has to do with it.
func withRule(skip *pb.Skip, waiting int) *pb.Skip {
	if waiting == 0 || skip.Shortage == pb.Skip_NONE && skip.Cause != "partner" {
		return skip
	}
	skip = proto.CloneOf(skip)
	skip.Detail += fmt.Sprintf("; the store has yet to take %d of the rule's checkpoints, and `kedge keep` can shorten the rule", waiting)
	return skip
}
