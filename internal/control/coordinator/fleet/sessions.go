package fleet

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// Work pauses for a reconnect time after a node's loss, but for the same node only once in so many
// of those. Or one that keeps coming and going would stop repairs, and saves in one domain, for good.
const lossesApart = 30

// Greet returns the node that says hello, and whether it is another process than before. Its last session may still be open.
func (f *Fleet) Greet(hello *pb.Hello) (n *Node, restarted bool) {
	n = f.node(hello.Name)
	restarted = n.hello.Incarnation != hello.Incarnation
	n.unbroken = (n.Live() || n.lost) && !restarted
	return n, restarted
}

// Connect starts a session for a node that has none.
func (f *Fleet) Connect(n *Node, session uint64, first *pb.Up, now time.Time) {
	if n.hello.Incarnation != first.Hello.Incarnation {
		n.conduct.late, n.up = 0, nil
	}
	n.hello, n.session, n.changed, n.joining, n.inherited = first.Hello, session, now, true, first.Inherited
	f.sessions[session], f.moved, n.lineage, n.prospect = n, true, first.Lineage, expected
	n.brought, n.donor = bring(first.Inherited), first.Hello.Allocation != f.cat.Stored.Allocation
}

// InSession returns a session's node, or nil if it has ended.
func (f *Fleet) InSession(session uint64) *Node { return f.sessions[session] }

// Hear replaces the node's report.
func (n *Node) Hear(up *pb.Up, now time.Time) {
	n.brought.keepOnly(up.Records)
	n.up, n.reported = &pb.Up{Report: up.Report, Records: up.Records, Unsynced: up.Unsynced, Fence: up.Fence, Confirm: up.Confirm, Notices: up.Notices}, now
}

// Disconnect ends a node's session.
func (f *Fleet) Disconnect(n *Node, now time.Time) {
	delete(f.sessions, n.session)
	n.session, n.changed, n.lost, n.joining, f.moved = 0, now, true, false, true
	if now.Sub(n.awaited) > lossesApart*f.ReconnectTime() {
		f.lastLoss, n.awaited = now, now
	}
}
