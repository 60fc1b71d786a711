package copies

import (
	"maps"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// goodHolders returns the nodes of this allocation that have a good copy of b. Its leavers stay until their copies have been replaced.
func goodHolders(c *Copies, b *pb.Bundle) (holders []*fleet.Node) {
	for _, h := range c.Holders(b) {
		if own := h.Node.CopiesCount() || h.Node.Leaver(); own && !h.Lent && !c.IsDamaged(b.Id, h.Node.Name()) {
			holders = append(holders, h.Node)
		}
	}
	return holders
}

// Short counts the bundles of k that people are told are short of copies. One that only keepers lack is not.
func Short(c *Copies, k *pb.Checkpoint) (count int) {
	for _, position := range c.HealthOf(k).Short() {
		if len(c.fleet.Keepers.Leavers()) == 0 || !c.fleet.Cover(goodHolders(c, k.Record.Bundles[position])...).Suffices() {
			count++
		}
	}
	return count
}

// Survival says what k would survive. It goes by where the good copies lie now, and not by where they should.
func Survival(c *Copies, k *pb.Checkpoint) *pb.Survival {
	s := &pb.Survival{Id: k.Record.Id, AllNodes: catalog.Secure(k)}
	fatal := map[string]bool{}
	for i, b := range k.Record.Bundles {
		holders := goodHolders(c, b)
		if racks := uint32(max(0, c.fleet.Cover(holders...).Racks()-1)); i == 0 || racks < s.Racks {
			s.Racks = racks
		}
		for _, domain := range fleet.Around(holders) {
			fatal[domain] = true
		}
	}
	if s.Racks == 0 {
		return s
	}
	survived := map[string]bool{}
	for _, nodes := range c.fleet.Layout.Racks() {
		within := nodes[0].Hello().Within
		if i := slices.IndexFunc(within, func(domain string) bool { return !fatal[domain] }); i >= 0 {
			survived[within[i]] = true
		}
	}
	for _, domain := range fleet.Around(c.fleet.Live()) {
		delete(fatal, domain) // that is the loss of all nodes
	}
	s.Domains, s.Fatal = slices.Sorted(maps.Keys(survived)), slices.Sorted(maps.Keys(fatal))
	return s
}
