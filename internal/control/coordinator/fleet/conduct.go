package fleet

import (
	"time"

	"halyard.example/kedge/internal/control/fitness"
)

// Record returns the record of health, which only package triage changes.
func (f *Fleet) Record() *fitness.Record { return f.record }

// Standing returns what that says of a node.
func (f *Fleet) Standing(n *Node) fitness.Standing { return f.record.Of(n.Name(), n.Domain()) }

// Sick reports whether the node or its domain is.
func (f *Fleet) Sick(n *Node) bool { return f.Standing(n).Sick != nil }

// Ours reports whether n belongs to this allocation.
func (f *Fleet) Ours(n *Node) bool {
	return !n.earlier || n.hello.Allocation == f.term.Config().Hello.Allocation
}

// conduct is how well a node has worked of late. It is evidence, and no verdict.
type conduct struct {
	late   uint32
	failed time.Time
	deaf   bool
}

// Afflicted reports whether several of the node's own paths lose packets.
func (n *Node) Afflicted() bool { return fitness.Afflicted(n.up.GetReport().GetPaths()) }

// Lateness returns how many checkpoints in a row the node has held up.
func (n *Node) Lateness() uint32 { return n.conduct.late }

// CountLate counts one more.
func (n *Node) CountLate() { n.conduct.late++ }

// Forgive starts the count anew.
func (n *Node) Forgive() { n.conduct.late = 0 }

// LastFailure returns when a task last failed on the node, or was overtaken.
func (n *Node) LastFailure() time.Time { return n.conduct.failed }

// NoteFailure sets that.
func (n *Node) NoteFailure(now time.Time) { n.conduct.failed = now }

// NoteDeaf takes in that the node could not read a bundle which another could.
func (n *Node) NoteDeaf() { n.conduct.deaf = true }

// TakeDeaf reports whether that has happened since it was last called.
func (n *Node) TakeDeaf() (deaf bool) {
	deaf, n.conduct.deaf = n.conduct.deaf, false
	return deaf
}
