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

// choice is a search for keepers: the leader, those that are to stay and are up, and as many more as are wanted, or as the copies need.
// It tries ever more of a line of candidates, which may take many steps.
type choice struct {
	Keepers *pb.Keepers // once it has ended, unless no choice will do
	Why     string      // otherwise

	found        *pb.Keepers // without its names
	refusal      string
	needed       []*pb.Checkpoint
	stock        *stock
	line         []placement.Shelf
	lacking      []int64 // by count: the least bytes that so many would have to fetch
	count, limit int
	copies       int
	try          *placement.Shelving
}

// choose moves a choice on, or begins one if it is nil or its checkpoints are no longer the needed ones. Until it has ended, it asks for more steps.
func (ke *Keepers) choose(c *choice, wish *pb.Shrink, zones func() map[string]string) *choice {
	if c == nil || !slices.Equal(c.needed, ke.needed()) {
		c = &choice{needed: ke.needed()}
	}
	if c.stock == nil {
		c.stock = new(ke.stockOf(c.needed, func(*fleet.Node) bool { return false }))
	}
	if c.found == nil && ke.effort <= 0 {
		ke.term.StepAgain()
		return c
	} else if c.found == nil {
		ke.lineUp(c, wish, zones())
	}
	for c.count <= c.limit && ke.effort > 0 {
		if c.try == nil {
			c.try = ke.beginTry(c)
		}
		if c.try != nil && !c.try.Settle(&ke.effort) {
			break
		} else if c.try != nil && c.try.Fits {
			c.Keepers, c.found.Names = c.found, namesOf(c.line[:c.count])
			return c
		}
		c.try, c.count = nil, min(c.count+1+c.count/growth, max(c.count+1, c.limit))
	}
	if c.count > c.limit {
		c.Why = c.refusal
	} else {
		ke.term.StepAgain()
	}
	return c
}

// lineUp puts the candidates in their order.
func (ke *Keepers) lineUp(c *choice, wish *pb.Shrink, zones map[string]string) {
	wanted, most := wish.GetWanted(), wish.GetMost()
	s, own := *c.stock, slices.Concat(ke.fleet.Live(), ke.fleet.Keepers.Leavers())
	stays := map[string]bool{ke.term.Config().Hello.Name: true}
	for _, name := range wish.GetStay() {
		stays[name] = true
	}
	anyDisk := slices.ContainsFunc(own, func(n *fleet.Node) bool { return !n.Hello().Diskless })
	ke.spend(2 * len(own))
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
	c.found = &pb.Keepers{Zones: zones, Wanted: wanted, Most: most, Grows: wish.GetGrows()}
	c.line, c.lacking, c.count, c.limit, c.copies = line, ke.leastToFetch(line, s, copies), count, min(max(count, int(most)), len(own)-1), copies
	c.refusal = fmt.Sprintf("no %d of its %d nodes are spread evenly enough, and have the room for %d copies of what the store lacks", min(int(max(most, wanted)), len(own)-1), len(own), copies)
	if len(stays) >= len(own) || int(wanted) >= len(own) {
		c.refusal = fmt.Sprintf("all %d would be keepers", len(own))
	}
}

// leastToFetch returns, for each count of keepers from the line, the bytes of all copies less those that they have or are fetching.
func (ke *Keepers) leastToFetch(line []placement.Shelf, s stock, copies int) []int64 {
	lacking, sizes := make([]int64, len(line)+1), make(map[uint64]int64, len(s.items))
	for i, it := range s.items {
		sizes[it.bundle().Id], lacking[0] = s.parcels[i].Bytes, lacking[0]+int64(copies)*s.parcels[i].Bytes
	}
	for i, shelf := range line {
		n := ke.fleet.Named(shelf.Name)
		lacking[i+1] = lacking[i]
		for _, h := range n.Up().GetReport().GetHoldings() {
			lacking[i+1] -= sizes[h.Bundle]
		}
		for _, t := range ke.tasks.Of(n) {
			lacking[i+1] -= sizes[t.Bundle().GetId()]
		}
	}
	return lacking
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

// beginTry takes as many more keepers as can go on without any one domain. It returns nil if those plainly cannot have all that is needed.
func (ke *Keepers) beginTry(c *choice) *placement.Shelving {
	c.count = placement.BalancedFrom(c.line[:c.limit], c.count)
	shelves, cover := c.line[:c.count], placement.NewCover(c.copies)
	for _, shelf := range shelves {
		cover.Add(shelf.Place)
	}
	if !cover.Suffices() || !placement.Balanced(shelves) || !placement.MayFit(shelves, c.lacking[c.count]) {
		return nil
	}
	keeps := make(map[*fleet.Node]bool, len(shelves))
	for _, shelf := range shelves {
		keeps[ke.fleet.Named(shelf.Name)] = true
	}
	return placement.Shelve(ke.stockOf(c.needed, func(n *fleet.Node) bool { return keeps[n] }).parcels, shelves, c.copies)
}

func namesOf(shelves []placement.Shelf) (names []string) {
	for _, shelf := range shelves {
		names = append(names, shelf.Name)
	}
	slices.Sort(names)
	return names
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
