package coordinator

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// rankHolders names a bundle's holders for its record: the owner, then one from
// each other domain with its own partners first, then those that a hedge added.
func (c *Coordinator) rankHolders(owner *node, b *pb.Bundle) []string {
	holders := slices.Clone(c.holders(b))
	preference := func(h held) uint { return uint(slices.Index(owner.partners, h.node)) } // strangers last
	slices.SortStableFunc(holders, func(x, y held) int { return cmp.Compare(preference(x), preference(y)) })
	first, domains := []string{owner.name()}, []string{owner.domain()}
	var rest []string
	for _, h := range holders {
		if !slices.Contains(domains, h.node.domain()) {
			first, domains = append(first, h.node.name()), append(domains, h.node.domain())
		} else if h.node != owner {
			rest = append(rest, h.node.name())
		}
	}
	return append(first, rest...)
}

// surplus reports whether n's copy of a committed bundle is one too many. Left
// there, hedged copies fill a disk until no checkpoint fits that could free them.
// The copies that stay are fixed by the record, so no two drops can cross.
func (c *Coordinator) surplus(n *node, b *pb.Bundle) bool {
	copies := int(c.settings().Copies)
	if len(c.copies[b.GetId()]) <= copies || len(b.Holders) < copies || slices.Contains(b.Holders[:copies], n.name()) {
		return false
	}
	var staying []*node
	synced := false
	for _, h := range c.holders(b) {
		settled := h.Synced || h.node.hello.Diskless
		if settled && slices.Contains(b.Holders[:copies], h.node.name()) && !c.isDamaged(b.Id, h.node.name()) {
			staying, synced = append(staying, h.node), synced || h.Synced
		}
	}
	return countDomains(staying) == copies && (synced || n.hello.Diskless)
}
