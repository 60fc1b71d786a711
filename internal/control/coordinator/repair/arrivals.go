package repair

import (
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// leavesDonorsAlone reports whether the job is being handed over, and waits for bytes. Every node then reads, and most from the donors.
func (re *Repairer) leavesDonorsAlone(l links) bool {
	re.sizers = re.sizingDonors()
	return re.cat.HasDonors() && (len(l.restoring) > 0 || re.restores.UnderWay())
}

// sizingDonors returns the diskless donors, which still report the least that their ranks left them. On fewer nodes, the ranks will take more.
func (re *Repairer) sizingDonors() (donors []*fleet.Node) {
	if !re.cat.HasDonors() {
		return nil
	}
	for _, n := range re.fleet.Heard() {
		if !n.TakesCopies() && n.MemoryRoom() > 0 {
			donors = append(donors, n)
		}
	}
	if len(donors) > len(re.fleet.Live()) {
		return nil
	}
	return donors
}

// firstHolder returns the node for a bundle that only donors have, or nil. What a diskless node can spare is known only once ranks have had their memory, here or on the donors.
func (re *Repairer) firstHolder(b *pb.Bundle, position int) *fleet.Node {
	sized := re.cat.HasSaved || re.cat.Run.GetRestored() != 0 || len(re.sizers) > 0
	suits := func(n *fleet.Node) bool {
		return n != nil && n.Live() && !n.DiskTrouble() && re.term.Since(n.LastFailure()) > timing.TaskRetry && (n.MemoryRoom() == 0 || sized)
	}
	if n := re.arrivals[b.Id].Node; suits(n) {
		return n
	}
	const tries = 8
	live := re.fleet.Live()
	for i := range min(tries, len(live)) {
		if n := live[(position+i)%len(live)]; suits(n) {
			return n
		}
	}
	return nil
}
