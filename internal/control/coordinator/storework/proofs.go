package storework

import (
	"maps"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// Proofs are those that nodes need before they may leave the job, and take the last copies of durable checkpoints with them.
type Proofs struct {
	work *Work
	open map[uint64]*Proof // by checkpoint
}

// NewProofs returns a set with none.
func (w *Work) NewProofs() *Proofs { return &Proofs{w, map[uint64]*Proof{}} }

// Hold moves them on, and reports whether the store is shown to have each kept checkpoint of which such nodes have the last copies.
func (p *Proofs) Hold(readsBack func(id uint64) bool) bool {
	w := p.work
	proven := !slices.ContainsFunc(w.cat.Checkpoints, w.copies.Summaries.Awaited)
	for _, k := range w.cat.Checkpoints {
		id := k.Record.Id
		if !p.Needed(k) {
			continue
		}
		if p.open[id] == nil {
			p.open[id] = w.NewProof(k)
		}
		proven = p.open[id].Holds(readsBack(id)) && proven
	}
	return proven
}

// Needed reports whether k needs one.
func (p *Proofs) Needed(k *pb.Checkpoint) bool {
	copies := p.work.copies
	leaving := func(b *pb.Bundle) bool { return len(copies.Holders(b)) > 0 && len(copies.OwnHolders(b)) == 0 }
	return catalog.Secure(k) && slices.ContainsFunc(k.Record.Bundles, leaving)
}

// Begun reports whether any is being gathered.
func (p *Proofs) Begun() bool { return len(p.open) > 0 }

// Close gives them up. The next Hold starts anew.
func (p *Proofs) Close() {
	for _, id := range slices.Sorted(maps.Keys(p.open)) {
		p.open[id].Close()
	}
	clear(p.open)
}
