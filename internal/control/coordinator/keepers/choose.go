package keepers

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
)

// If the keepers lack the room, the next try has one part in growth more of them.
const growth = 16

// choose returns the keepers: the leader, those that are to stay and are up, and as many more as are wanted, or as the copies need.
// Otherwise it says why no choice will do.
func (ke *Keepers) choose(wish *pb.Shrink, zones map[string]string) (keepers *pb.Keepers, why string) {
	wanted, most := wish.GetWanted(), wish.GetMost()
	needed, own := ke.needed(), slices.Concat(ke.fleet.Live(), ke.fleet.Keepers.Leavers())
	stays := map[string]bool{ke.term.Config().Hello.Name: true}
	for _, name := range wish.GetStay() {
		stays[name] = true
	}
	anyDisk := slices.ContainsFunc(own, func(n *fleet.Node) bool { return !n.Hello().Diskless })
	s := ke.stockOf(needed, func(*fleet.Node) bool { return false })
	var line, sound, doubted []placement.Shelf
	for _, n := range own {
		n.SetZone(zones[n.Domain()]) // a new leader has drawn only the keepers'
		switch shelf := ke.shelfOf(n, s); {
		case stays[n.Name()]:
			line = append(line, shelf)
		case ke.doubted(n) || anyDisk && n.Hello().Diskless:
			doubted = append(doubted, shelf)
		default:
			sound = append(sound, shelf)
		}
	}
	line, sound = ke.withWriters(line, sound, int(wanted))
	count, copies := max(len(line), int(wanted)), max(2, min(int(ke.term.Settings().Copies), racksOf(own)))
	line = append(line, placement.Recruit(line, sound)...)
	line = append(line, placement.Recruit(line, doubted)...)
	for limit := min(max(count, int(most)), len(own)-1); count <= limit; count = min(count+1+count/growth, max(count+1, limit)) {
		for count < limit && !placement.Balanced(line[:count]) {
			count++
		}
		if names, fits := ke.suffice(line[:count], needed, copies); fits {
			return &pb.Keepers{Names: names, Zones: zones, Wanted: wanted, Most: most, Grows: wish.GetGrows()}, ""
		}
	}
	if len(stays) >= len(own) || int(wanted) >= len(own) {
		return nil, fmt.Sprintf("all %d would be keepers", len(own))
	}
	return nil, fmt.Sprintf("no %d of its %d nodes are spread evenly enough, and have the room for %d copies of what the store lacks", min(int(max(most, wanted)), len(own)-1), len(own), copies)
}

// withWriters moves the candidates that are writing to the store into the line, as far as that leaves it room and balance.
// A leaver's stream ends with its release, and the store would have to take that bundle again.
func (ke *Keepers) withWriters(line, candidates []placement.Shelf, wanted int) (longer, rest []placement.Shelf) {
	for _, shelf := range candidates {
		writes := slices.ContainsFunc(ke.tasks.Of(ke.fleet.Named(shelf.Name)), func(t *tasks.Task) bool { return t.Kind == pb.Task_DRAIN })
		if writes && placement.MayJoin(line, shelf, wanted) {
			line = append(line, shelf)
		} else {
			rest = append(rest, shelf)
		}
	}
	return line, rest
}

// suffice reports whether these keepers can have all that is needed, and can go on without any one domain. It also returns their names.
func (ke *Keepers) suffice(shelves []placement.Shelf, needed []*pb.Checkpoint, copies int) (names []string, fits bool) {
	cover := placement.NewCover(copies)
	for _, shelf := range shelves {
		names = append(names, shelf.Name)
		cover.Add(shelf.Place)
	}
	slices.Sort(names)
	s := ke.stockOf(needed, func(n *fleet.Node) bool {
		_, found := slices.BinarySearch(names, n.Name())
		return found
	})
	_, fits = placement.Shelve(s.parcels, shelves, copies)
	return names, fits && cover.Suffices() && placement.Balanced(shelves)
}

// racksOf counts them, up to the most copies that there can be.
func racksOf(nodes []*fleet.Node) int { return fleet.CoverOf(2, nodes...).Racks() }

// zones returns those that the job has now, by rack.
func (ke *Keepers) zones() map[string]string {
	zones := map[string]string{}
	for _, n := range ke.fleet.Live() {
		if place := n.Place(); place.Zone != "" {
			zones[place.Rack] = place.Zone
		}
	}
	return zones
}
