package fleet

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// takeAbsences tells a new leader which nodes were known to be down.
func (f *Fleet) takeAbsences() {
	for _, a := range f.cat.Absences {
		n := f.nodes[a.Name]
		if n == nil {
			n = &Node{hello: &pb.Hello{Name: a.Name, Domain: a.Domain}, changed: time.UnixMilli(a.SinceUnixMs)}
			f.departed = append(f.departed, n)
		}
		n.downSince = time.UnixMilli(a.SinceUnixMs)
	}
}

// NoteGone takes in that a node which has had no session under this leader is not on its way.
func NoteGone(f *Fleet, n *Node) {
	if n.downSince.IsZero() && !n.earlier {
		n.lost, f.moved = true, true
	}
}

// callRoll logs who has gone down and who has come up. Nodes that died with the last
// leader never had a session to lose, so they count once a hail has shown that, or the living have had time to connect.
func (f *Fleet) callRoll() {
	settled := f.term.Since(f.term.Started()) > f.ReconnectTime()
	roll := &pb.Entry_Roll{}
	var came, went []*Node
	for _, n := range f.all {
		switch known := !n.downSince.IsZero(); {
		case n.Donor():
		case n.Live() && known:
			roll.Up, came, n.downSince = append(roll.Up, n.Name()), append(came, n), time.Time{}
		case n.joining && !n.unbroken && settled:
			came = append(came, n)
		case !n.Live() && !known && (n.lost || settled && !n.earlier):
			roll.Down = append(roll.Down, &pb.Absence{Name: n.Name(), Domain: n.Domain(), SinceUnixMs: n.changed.UnixMilli()})
			went, n.downSince = append(went, n), n.changed
		}
	}
	if len(roll.Up)+len(roll.Down) > 0 {
		f.term.Log(&pb.Entry{Op: &pb.Entry_Roll_{Roll: roll}})
	}
	if len(went) > 0 {
		f.term.Event(&pb.Event{Kind: "node-down", Node: went[0].Name(), Detail: Names(went), SinceUnixMs: went[0].changed.UnixMilli()})
	}
	if len(came) > 0 {
		f.term.Event(&pb.Event{Kind: "node-up", Node: came[0].Name(), Detail: Names(came)})
	}
	f.rollCalled = settled
}
