package coordinator

import (
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// takeAbsences tells a new leader which nodes were known to be down.
func (c *Coordinator) takeAbsences() {
	for _, a := range c.cat.Absences {
		n := c.nodes[a.Name]
		if n == nil {
			n = &node{hello: &pb.Hello{Name: a.Name, Domain: a.Domain}, changed: time.UnixMilli(a.SinceUnixMs)}
			c.departed = append(c.departed, n)
		}
		n.downSince = time.UnixMilli(a.SinceUnixMs)
	}
}

// callRoll logs who has gone down and who has come up. Nodes that died with the last
// leader never had a session to lose, so they count once the living have had time to connect.
func (c *Coordinator) callRoll() {
	settled := c.since(c.started) > c.reconnectTime()
	roll := &pb.Entry_Roll{}
	var came, went []*node
	for _, n := range c.all {
		switch known := !n.downSince.IsZero(); {
		case n.live() && known:
			roll.Up, came, n.downSince = append(roll.Up, n.name()), append(came, n), time.Time{}
		case n.joining && !n.unbroken && settled:
			came = append(came, n)
		case !n.live() && !known && (n.lost || settled && !n.earlier):
			roll.Down = append(roll.Down, &pb.Absence{Name: n.name(), Domain: n.domain(), SinceUnixMs: n.changed.UnixMilli()})
			went, n.downSince = append(went, n), n.changed
		}
	}
	if len(roll.Up)+len(roll.Down) > 0 {
		c.log(&pb.Entry{Op: &pb.Entry_Roll_{Roll: roll}})
	}
	if len(went) > 0 {
		c.event(&pb.Event{Kind: "node-down", Node: went[0].name(), Detail: names(went)})
	}
	if len(came) > 0 {
		c.event(&pb.Event{Kind: "node-up", Node: came[0].name(), Detail: names(came)})
	}
	c.rollCalled = settled
}

// noteDeath logs the first ranks of the current run to die. The launcher then ends the rest, which is no news.
// Nor are ranks that follow a dead node, which a new leader can tell only once the living have connected.
func (c *Coordinator) noteDeath() {
	i := slices.IndexFunc(c.parts, func(p part) bool { return p.Died > 0 })
	if i < 0 || c.mourned || !c.gathered() || c.Overdue {
		return
	}
	present := 0
	for _, p := range c.parts {
		present += ranks.Count(p.Ranks)
	}
	// The dead node may be back already, with no word of its ranks.
	troubled := max(c.lastLoss.UnixMilli(), c.started.UnixMilli()) > c.cat.Run.StartedUnixMs
	if c.mourned = true; troubled && present < int(c.cat.Run.Size) {
		return
	}
	for _, e := range slices.Backward(c.cat.Events) {
		if e.Kind == "rank-died" {
			return // under the last leader
		} else if e.Kind == "run" {
			break
		}
	}
	p := c.parts[i]
	c.event(&pb.Event{Kind: "rank-died", Node: p.node.name(), Detail: fmt.Sprintf(
		"rank %s of run %s ended without kedge_close, on %s", ranks.String(p.Dead), p.Id, p.node.name())})
}
