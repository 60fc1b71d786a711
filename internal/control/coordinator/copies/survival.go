package copies

import (
	"maps"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// Survival says what k would survive. It goes by where the good copies lie now, and not by where they should.
func Survival(c *Copies, k *pb.Checkpoint) *pb.Survival {
	s := &pb.Survival{Id: k.Record.Id, AllNodes: catalog.Secure(k)}
	fatal := map[string]bool{}
	for i, b := range k.Record.Bundles {
		var holders []*fleet.Node
		for _, h := range c.OwnHolders(b) {
			if !h.Lent && !c.IsDamaged(b.Id, h.Node.Name()) {
				holders = append(holders, h.Node)
			}
		}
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
