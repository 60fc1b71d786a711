package sched

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/affinity"
)

// A node is full once its ranks keep this share of its cores busy.
const fullShare = 0.9

// Ranks that each keep this share of a core busy leave the agent no gaps to work in.
const spinningShare = 0.75

// place is where an agent works.
type place struct {
	seating pb.Seating
	// home has every thread of the agent, but for a burst's workers.
	home affinity.Cores
	// burst has those workers. It is empty if they stay at home.
	burst affinity.Cores
}

func (p place) equal(q place) bool {
	return p.seating == q.seating && slices.Equal(p.home, q.home) && slices.Equal(p.burst, q.burst)
}

// slice is the time slice of the threads at home. On cores of their own they keep the usual one, since Go's monitor takes the core at the end of each.
func (p place) slice() time.Duration {
	if p.seating == pb.Seating_FREE_CORES || p.seating == pb.Seating_IDLE_THREADS {
		return 0
	}
	return shortSlice
}

// choosePlace takes the cores that each computing rank may use, and the cores that they keep busy together. The agent's home is the first of:
//   - the physical cores that no rank may use
//   - those that are left when each rank has one of its own, to which the kernel can move it
//   - on a node that the ranks fill, the idle siblings of their threads, where it slows them least
//   - all cores.
func choosePlace(machine *affinity.Topology, all affinity.Cores, ranks []affinity.Cores, demand float64) place {
	if len(ranks) == 0 {
		return place{home: all}
	}
	left := slices.Clone(all)
	for _, allowed := range ranks {
		if i := slices.IndexFunc(left, allowed.Has); i >= 0 {
			left = slices.DeleteFunc(left, machine.WithSiblings(left[i:i+1]).Has)
		}
	}
	bound := affinity.Union(ranks...)
	idle, unused := all.Without(bound), all.Without(machine.WithSiblings(bound))
	physical, spare := machine.Physical(all), machine.Physical(left)
	full := max(demand, float64(len(ranks))) >= fullShare*float64(physical)

	p := place{seating: pb.Seating_FREE_CORES}
	switch {
	case len(unused) > 0:
		p.home = unused
	// Ranks that are few for their cores probably have many threads, or share the machine with other agents.
	case spare > 1 && spare <= len(ranks), spare == 1 && full && demand < float64(len(ranks))+0.5:
		p.home = left
	case !full:
		return place{seating: pb.Seating_UNBOUND, home: all}
	case len(idle) > 0:
		p = place{seating: pb.Seating_IDLE_THREADS, home: idle}
	default:
		return place{seating: pb.Seating_RANKS_CORES, home: all, burst: all}
	}
	// Where half of the cores are free, the ranks' own would not even halve the time of a burst.
	if p.seating == pb.Seating_IDLE_THREADS || 2*machine.Physical(p.home) < physical {
		p.burst = affinity.Union(p.home, idle, all.Without(machine.WithSiblings(idle)))
	}
	return p
}
