package attempts

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// Zones are drawn from estimates. One gives way to its racks when saves show that the nodes outside it cannot take its copies.

const (
	// A zone gives way only at the second skip in a row, or after as long a wait, since the first has the leader make room.
	roomPatience = 3 // in reconnect times
	// A zone's copies are too slow once they have taken so many reconnect times, and slowFactor times as long as a recent save.
	slowPatience, slowFactor = 5, 4
)

// zonesAfterSkip takes in a skip, before it is logged. While an earlier call is open, any node may run out of room.
func zonesAfterSkip(at *Attempts, a *Attempt, room Room) {
	n := at.fleet.Named(a.skip.Node)
	if backlog := len(at.attempts) > 0; n == nil || backlog || !at.cat.Outcome(a.seq-1).GetSkip().ForWantOfRoom() {
		return
	}
	starved := func(p Piece) bool { return p.Node == n && room.FullFor(p, a.times.called) == n }
	holdsGuests := a.skip.Shortage == pb.Skip_DISK || a.skip.Shortage == pb.Skip_MEMORY && n.Hello().Diskless
	if a.skip.Cause == "partner" {
		leaveFullPartners(at, n)
	} else if holdsGuests && slices.ContainsFunc(a.pieces, starved) {
		relieve(at, n)
	}
}

// zonesDuringWait looks at the oldest open attempt.
func zonesDuringWait(at *Attempts, a *Attempt, room Room) {
	if !at.roles.HasZones() {
		return
	}
	t := a.times
	still, waited := min(at.term.Since(t.stirred), at.term.Since(t.oldest)), at.term.Since(t.oldest)
	if still > roomPatience*at.fleet.ReconnectTime() {
		for _, p := range a.pieces {
			if full := room.FullFor(p, t.called); full == p.Node {
				relieve(at, full)
			} else if full != nil {
				leaveFullPartners(at, p.Node)
			}
		}
	}
	patience := slowPatience * at.fleet.ReconnectTime()
	if waited <= patience || !at.Held(a) {
		return
	} else if stuck := still > patience; !stuck && !farSlower(at, a, waited) {
		return
	}
	lead := map[string]int{} // of a zone's pieces that are unsent, over those that are sent
	for _, p := range a.pieces {
		lead[p.Node.Place().Zone]--
	}
	unsent := at.unsent(a)
	for _, p := range unsent {
		lead[p.Node.Place().Zone] += 2
	}
	for _, p := range unsent {
		if zone := p.Node.Place().Zone; lead[zone] > 0 {
			at.roles.GiveWay(zone, "its copies take too long to reach them")
		}
	}
}

// farSlower reports whether any save that the events tell of was far quicker than a, whose bundles are sealed. A larger state may take longer.
func farSlower(at *Attempts, a *Attempt, waited time.Duration) bool {
	var bytes int64
	for _, p := range a.pieces {
		bytes += p.Bundle.GetBytes()
	}
	return slices.ContainsFunc(at.cat.Events, func(e *pb.Event) bool {
		growth := max(1, float64(bytes)/float64(max(1, e.Bytes)))
		return e.Kind == "saved" && e.TookMs > 0 && float64(waited.Milliseconds()) > slowFactor*growth*float64(e.TookMs)
	})
}

// leaveFullPartners lets an owner's copies stay in its zone, if another rack there has the room.
func leaveFullPartners(at *Attempts, owner *fleet.Node) {
	share, zone := &pb.Bundle{Bytes: owner.StateBytes()}, owner.Place().Zone
	couldTake := func(n *fleet.Node) bool {
		memory := n.Up().GetReport().GetUsage().GetMemoryUsed() + share.Bytes
		hasMemory := !n.Hello().Diskless || memory <= n.MemoryRoom()
		return fleet.CoverOf(2, n, owner).Racks() == 2 && fleet.Roomy(n, share) && hasMemory
	}
	if at.roles.Stands(zone) && slices.ContainsFunc(at.roles.Members(zone), couldTake) {
		at.roles.GiveWay(zone, "they have no room for its copies")
	}
}

// relieve is for a node that has no room for its own shards. Its guests are to blame only if it has more than the usual.
func relieve(at *Attempts, full *fleet.Node) {
	if !at.roles.HasZones() {
		return
	}
	guests := slices.DeleteFunc(slices.Clone(at.fleet.Live()), func(n *fleet.Node) bool {
		return n.Role() != fleet.Compute || !slices.Contains(at.roles.FirstPartners(n), full)
	})
	if len(guests) >= at.fleet.CopiesWanted() {
		for _, guest := range guests {
			leaveFullPartners(at, guest)
		}
	}
}
