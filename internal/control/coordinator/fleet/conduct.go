package fleet

import (
	"time"
)

// conduct is how well a node has worked of late.
type conduct struct {
	late   uint32
	failed time.Time
}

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
