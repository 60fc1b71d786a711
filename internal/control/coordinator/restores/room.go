package restores

import (
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// Room decides which copies the nodes keep.
type Room interface {
	// FreeForRestore reports whether a node that has no memory for a restore is going to get some.
	FreeForRestore(*fleet.Node) bool
	NoteFailedRestore(*fleet.Node)
	// RestoreAdvice returns what to add to the error of that restore, if anything.
	RestoreAdvice(*fleet.Node) string
}

// cramped is a node whose ranks wait for memory.
type cramped struct {
	node *fleet.Node
	why  string
}

// awaitRoom fails once some node would wait in vain. Until then the restore counts as moving, so that nobody takes it for hung.
func (rs *Restores) awaitRoom(choice *pb.Choice, r *round, all []cramped, room Room) error {
	if len(all) == 0 {
		return nil
	}
	for _, c := range all {
		if !room.FreeForRestore(c.node) {
			room.NoteFailedRestore(c.node)
			return errcode.New(errcode.NoRoom, "%s (on %s)%s", c.why, c.node.Name(), room.RestoreAdvice(c.node))
		}
	}
	if !r.cramped {
		r.cramped = true
		rs.term.Event(&pb.Event{Kind: "keep", Id: choice.Id, Step: choice.Step,
			Detail: "the restore waits for " + all[0].node.Name() + " to free some memory, if need be by a drain"})
	}
	rs.restores.Add(1, rs.term.Now())
	return nil
}
