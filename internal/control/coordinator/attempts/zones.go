package attempts

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/copies"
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
	if backlog := len(at.attempts) > 0; n == nil || backlog || !at.roles.HasZones() || !at.cat.Outcome(a.seq-1).GetSkip().ForWantOfRoom() {
		return
	}
	starved := func(p Piece) bool { return p.Node == n && room.FullFor(p, a.times.called) == n }
	holdsGuests := a.skip.Shortage == pb.Skip_DISK || a.skip.Shortage == pb.Skip_MEMORY && n.Hello().Diskless
	if a.skip.Cause == "partner" {
		leaveFullPartners(at, n)
	} else if holdsGuests && slices.ContainsFunc(a.pieces, starved) {
		leaveFullPartners(at, extraGuests(at, n)...)
	}
}

// zonesDuringWait looks at the oldest open attempt.
func zonesDuringWait(at *Attempts, a *Attempt, room Room) {
	if !at.roles.HasZones() {
		return
	}
	t := a.times
	still := min(at.term.Since(t.stirred), at.term.Since(t.oldest))
	if still > roomPatience*at.fleet.ReconnectTime() {
		var starved, refused []*fleet.Node
		for _, p := range a.pieces {
			if full := room.FullFor(p, t.called); full == p.Node {
				starved = append(starved, full)
			} else if full != nil {
				refused = append(refused, p.Node)
			}
		}
		leaveFullPartners(at, append(refused, extraGuests(at, starved...)...)...)
	}
	// Until every bundle is sealed, the wait may be for ranks, for room or for compression.
	var sealed time.Duration
	for _, p := range a.pieces {
		sealed = max(sealed, t.sealed[p.Node])
	}
	waited, patience := min(at.term.Since(t.oldest), at.term.Since(t.called)-sealed), slowPatience*at.fleet.ReconnectTime()
	if waited <= patience || !at.Held(a) {
		return
	} else if stuck := still > patience; !stuck && !farSlower(at, a, waited) {
		return
	}
	lead := map[string]int{} // of a zone's pieces that have yet to leave it, over those that have
	for _, p := range a.pieces {
		if zone := p.Node.Place().Zone; hasLeftZone(at, p) {
			lead[zone]--
		} else {
			lead[zone]++
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(lead)) {
		if lead[zone] > 0 {
			at.roles.GiveWay(zone, "its copies take too long to reach them")
		}
	}
}

// hasLeftZone reports whether a node of another zone has a piece's bundle, even if no disk has yet.
func hasLeftZone(at *Attempts, p Piece) bool {
	return p.Bundle == nil || slices.ContainsFunc(at.copies.Holders(p.Bundle), func(h copies.Held) bool {
		return fleet.CoverOf(2, p.Node, h.Node).Suffices()
	})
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

// leaveFullPartners lets the owners' copies stay in their zones, where another rack has the room. One owner stands for each zone.
func leaveFullPartners(at *Attempts, owners ...*fleet.Node) {
	seen := map[string]bool{}
	for _, owner := range owners {
		share, zone := &pb.Bundle{Bytes: owner.StateBytes()}, owner.Place().Zone
		couldTake := func(n *fleet.Node) bool {
			memory := n.Up().GetReport().GetUsage().GetMemoryUsed() + share.Bytes
			hasMemory := !n.Hello().Diskless || memory <= n.MemoryRoom()
			return fleet.CoverOf(2, n, owner).Racks() == 2 && fleet.Roomy(n, share) && hasMemory
		}
		if !seen[zone] && slices.ContainsFunc(at.roles.Members(zone), couldTake) {
			at.roles.GiveWay(zone, "they have no room for its copies")
		}
		seen[zone] = true
	}
}

// extraGuests returns the owners whose copies go to nodes that have no room for their own shards. Those are to blame only where a node has more than the usual.
func extraGuests(at *Attempts, starved ...*fleet.Node) (owners []*fleet.Node) {
	if len(starved) == 0 {
		return nil
	}
	guests := map[*fleet.Node][]*fleet.Node{}
	for _, n := range at.fleet.Live() {
		for _, partner := range at.roles.FirstPartners(n) {
			if n.Role() == fleet.Compute {
				guests[partner] = append(guests[partner], n)
			}
		}
	}
	for _, n := range starved {
		if len(guests[n]) >= at.fleet.CopiesWanted() {
			owners = append(owners, guests[n]...)
		}
	}
	return owners
}
