package supervisor

import (
	"cmp"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/blame"
	"halyard.example/kedge/internal/launch/facts"
)

// together is how far apart two agents may put deaths that came in the other order. They wake late on full nodes.
const together = 25 * time.Millisecond

// crash says where the last launch began to fail. The launcher knows best, since it has ended the other ranks itself.
func (e evidence) crash(exit Exit) blame.Failure {
	f := blame.Failure{Fault: pb.Blame_CRASH}
	hasSaved := slices.ContainsFunc(e.last.GetCheckpoints(), func(c *pb.CheckpointInfo) bool { return !c.PassedOver })
	if hasSaved && facts.Choice(e.last) == nil && !e.last.Regrouping {
		f.General = true // every restore fails, and some rank has to be the first to hear that
	} else if named := e.layout.nodesOf(exit.Origin, e.last); len(named) > 0 {
		f.Suspects = named
		// With a command for each rank, it knows only which command ended first. Agents that saw earlier deaths elsewhere may be right.
		if first := e.firstBereaved(); e.layout.PerRank && !e.layout.watched && !slices.Contains(first, named[0]) {
			f.Suspects = append(named, first...)
		}
	} else if !e.layout.watched {
		f.Suspects = e.firstBereaved()
	}
	return f
}

// firstBereaved returns the nodes on which the first rank may have died, the likeliest first.
func (e evidence) firstBereaved() []string {
	before, now := facts.ByName(e.before), facts.ByName(e.last)
	var unopened, bereaved []string // a rank that dies before kedge_open is missed by its agent
	died := map[string]int64{}
	for slot, name := range e.layout.slots {
		f := e.failureOn(before[name], now[name])
		short := f.GetDiedNs() != 0 && int(f.Ranks) < e.layout.Counts[slot]
		none := now[name].GetEndings().GetOpened() == before[name].GetEndings().GetOpened()
		if placed := e.layout.Direct || e.layout.PerRank; placed && (short || none) {
			unopened = append(unopened, name)
		} else if f.GetDiedNs() != 0 {
			bereaved, died[name] = append(bereaved, name), f.DiedNs
		}
	}
	if len(unopened) > 1 { // the crash came so early that the others' ranks may only have been slower to start
		return nil
	}
	slices.SortStableFunc(bereaved, func(a, b string) int { return cmp.Compare(died[a], died[b]) })
	if later := slices.IndexFunc(bereaved, func(name string) bool { return died[name]-died[bereaved[0]] > together.Nanoseconds() }); later > 0 {
		bereaved = bereaved[:later]
	}
	return append(unopened, bereaved...)
}

// nodesOf returns the slots' nodes that a launcher has named.
func (l *layout) nodesOf(o Origin, status *pb.Status) []string {
	if o.Rank != nil && !l.Scripted { // a script may number its ranks in any way
		rank := *o.Rank
		for slot, count := range l.Counts {
			if rank -= count; rank < 0 {
				return []string{l.slots[slot]}
			}
		}
	}
	nodes, named := facts.ByName(status), map[string]bool{}
	for _, host := range o.Hosts {
		named[topology.ShortHost(host)] = true
	}
	return l.filter(func(name string) bool {
		return named[name] || named[topology.ShortHost(nodes[name].GetHello().GetHost())]
	})
}
