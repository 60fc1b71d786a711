package hedging

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// ownPatience is how many times as long as the first partner's copy took, a save waits on for this node's disk. That
// disk takes others' copies first, so a sound one may need as long again.
const ownPatience = 2

// needsStandIn reports whether the save should not wait for this node's disk to take a lent copy, but have a further peer take it.
func (rp *Replication) needsStandIn() bool {
	v := &rp.view
	if !v.Lent || v.Saved || v.Synced {
		return false
	}
	if rp.copied.IsZero() && slices.ContainsFunc(rp.pushes, func(p *Push) bool { return p.Whole }) {
		rp.copied = v.Now
	}
	late := !rp.copied.IsZero() && v.Now.Sub(rp.copied) > max(diskStall, ownPatience*rp.copied.Sub(rp.began))
	rp.standsIn = rp.standsIn || v.Sick || v.Squeezed || late
	return rp.standsIn
}

// inMemory reports whether a peer's copy will stay in memory, where it does not count.
func inMemory(p *Push) bool { return p.SyncErr != nil && !p.Peer.Diskless }

// lentCopies counts those of peers. They load no link, and so use up no hedge.
func (rp *Replication) lentCopies() (n int) {
	for _, p := range rp.pushes {
		if inMemory(p) {
			n++
		}
	}
	return n
}

// stranded is Plan.Stranded.
func (rp *Replication) stranded(standsIn bool) bool {
	v := &rp.view
	peers, cover := v.Partners, rp.ownCover(standsIn)
	if standsIn {
		peers = slices.Concat(peers, v.Neighbors)
	}
	for _, peer := range peers {
		if rp.mayHold(peer) {
			cover.Add(placeOf(peer))
		}
	}
	return !cover.Suffices()
}

// mayHold reports whether a peer has a copy that counts, or has done nothing to suggest that it will not.
func (rp *Replication) mayHold(peer *pb.Peer) bool {
	for _, p := range rp.pushes {
		if p.Peer.Name == peer.Name && p.Whole {
			return !inMemory(p)
		}
	}
	return rp.failures[peer.Name].count == 0
}
