package fleet

import (
	"cmp"
	"time"

	"halyard.example/kedge/internal/control/changes"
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
	n.picture, n.touchedCopies = changes.Picture{}, nil
	n.receiver = nil
	n.brought, n.role = bring(first.Inherited), f.roleAtHello(first.Hello)
}

// InSession returns a session's node, or nil if it has ended.
func (f *Fleet) InSession(session uint64) *Node { return f.sessions[session] }

// Hear takes in the next report of n's session, and returns how its lists have changed.
func (f *Fleet) Hear(n *Node, up *pb.Up, now time.Time) *pb.UpChanges {
	changed, report := n.picture.Take(up), cmp.Or(up.Report, &pb.Report{})
	report.Holdings, n.role = n.picture.Holdings(), n.role.after(report)
	n.up, n.reported = &pb.Up{Report: report, Records: n.picture.Records(), Unsynced: up.Unsynced, Fence: up.Fence, Confirm: up.Confirm, Paused: up.Paused, Notices: up.Notices}, now
	f.unlistRecords(n, changed.Records.GetRemoved())
	f.listRecords(n, changed.Records.GetAdded())
	n.brought.keepOnly(n.up.Records)
	n.touchedCopies = append(n.touchedCopies, changed.Dropped...)
	for _, h := range changed.Held {
		n.TouchCopy(h.Bundle)
	}
	return changed
}

// Disconnect ends a node's session.
func (f *Fleet) Disconnect(n *Node, now time.Time) {
	delete(f.sessions, n.session)
	f.unlistRecords(n, n.up.Records)
	n.session, n.changed, n.lost, n.joining, f.moved = 0, now, true, false, true
	if now.Sub(n.awaited) > lossesApart*f.ReconnectTime() {
		f.lastLoss, n.awaited = now, now
	}
}
