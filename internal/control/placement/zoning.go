package placement

import (
	"iter"
	"maps"
	"math"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// ZoningOf describes a job's zones, from the places of its nodes and the wider domains around each. It is nil if the job has none.
func ZoningOf(nodes iter.Seq2[Place, []string]) *pb.Zoning {
	tooWide, least := map[string]bool{}, math.MaxInt
	for place, within := range nodes {
		depth := slices.Index(within, place.Zone)
		if depth < 0 {
			depth = len(within)
		}
		for _, domain := range within[:depth] {
			tooWide[domain] = true
		}
		if place.Zone != "" {
			least = min(least, depth)
		}
	}
	if least == math.MaxInt {
		return nil
	}
	return &pb.Zoning{TooWide: slices.Sorted(maps.Keys(tooWide)), Depth: uint32(least)}
}

// PlaceIn returns where a node stands for a job with that zoning, even if the job has no node in any of its domains.
func PlaceIn(z *pb.Zoning, node *pb.Hello) Place {
	if z == nil {
		return Place{Rack: node.Domain}
	}
	for _, domain := range node.Within[max(0, min(int(z.Depth), len(node.Within)-1)):] {
		if !slices.Contains(z.TooWide, domain) {
			return Place{Rack: node.Domain, Zone: domain}
		}
	}
	return Place{Rack: node.Domain, Zone: node.Domain} // it may have named its row, and no rack in it
}
