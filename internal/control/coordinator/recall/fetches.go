package recall

import (
	"maps"
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// holder is a live node's part of a set.
type holder struct {
	node *fleet.Node
	*pb.MemoHolding
}

// wholeSet is one of which live nodes hold every rank's memo.
type wholeSet struct {
	key     pb.MemoKey
	holders []holder
	first   []int32 // by rank: the index of one holder
	spread  []bool  // by rank: whether it has holders in two domains
	scratch []uint32
}

// wholeSets returns the newest of each ordinal.
func (re *Recaller) wholeSets() (sets []*wholeSet) {
	holders := map[pb.MemoKey][]holder{}
	for _, n := range re.fleet.Heard() {
		for _, h := range notesOf(n).report.GetHoldings() {
			if key := h.Set.Key(); key.Launch >= re.floor && key.Size <= ranks.Max {
				holders[key] = append(holders[key], holder{n, h})
			}
		}
	}
	found := map[uint32]bool{}
	for _, key := range slices.Backward(slices.SortedFunc(maps.Keys(holders), pb.MemoKey.Compare)) {
		if found[key.Ordinal] {
			continue
		} else if set := survey(key, holders[key]); set != nil {
			sets, found[key.Ordinal] = append(sets, set), true
		}
	}
	slices.Reverse(sets) // the first set-up is the first to be needed
	return sets
}

// survey returns nil unless the set is whole.
func survey(key pb.MemoKey, holders []holder) *wholeSet {
	count := 0
	for _, h := range holders {
		count += ranks.Count(h.Ranks)
	}
	if count < int(key.Size) {
		return nil
	}
	set := &wholeSet{key: key, holders: holders, first: slices.Repeat([]int32{-1}, int(key.Size)), spread: make([]bool, key.Size)}
	for i, h := range holders {
		compared, apart := int32(-1), false
		for rank := range ranks.All(h.Ranks) {
			if rank >= key.Size {
				return nil
			} else if set.first[rank] < 0 {
				set.first[rank] = int32(i)
				continue
			} else if compared != set.first[rank] {
				compared = set.first[rank]
				apart = fleet.CoverOf(2, holders[compared].node, h.node).Suffices()
			}
			set.spread[rank] = set.spread[rank] || apart
		}
	}
	if slices.Contains(set.first, -1) {
		return nil
	}
	return set
}

// planFetches brings each rank's memos to its node, and from there to that node's partner.
func (re *Recaller) planFetches() {
	plan := map[*fleet.Node][]*pb.MemoFetch{}
	for _, n := range re.fleet.Heard() {
		coming := slices.Concat(re.stages[n.Name()], notesOf(n).report.GetWanted())
		for _, set := range re.sets {
			if len(coming) > 0 {
				plan[n] = append(plan[n], set.bring(n, coming)...)
			}
		}
	}
	for _, set := range re.sets {
		for _, h := range set.holders {
			lone := set.lone(h.Own)
			if len(lone) == 0 {
				continue
			} else if to := re.partner(h.node); to != nil {
				plan[to] = append(plan[to], &pb.MemoFetch{Set: h.Set, Ranks: lone, DataAddress: h.node.Hello().DataAddress})
			}
		}
	}
	for _, n := range re.fleet.All() {
		if !sameLists(plan[n], notesOf(n).fetches) {
			notesOf(n).fetches = plan[n]
			n.Touch()
		}
	}
}

// partner returns the node that copies n's memos, or nil. It stays the same for as long as it is well, and far enough away. Nodes get
// new partners once their state's size is known, which is just when these copies are under way.
func (re *Recaller) partner(n *fleet.Node) *fleet.Node {
	own := notesOf(n)
	if own.partner == nil || !own.partner.Live() || re.fleet.Sick(own.partner) || !fleet.CoverOf(2, n, own.partner).Suffices() {
		partners := re.roles.Partners(n)
		if own.partner = nil; slices.ContainsFunc(partners, (*fleet.Node).Live) {
			own.partner = partners[slices.IndexFunc(partners, (*fleet.Node).Live)]
		}
	}
	return own.partner
}

// bring returns the fetches that give n the memos of these ranks.
func (set *wholeSet) bring(n *fleet.Node, coming []*pb.Span) (fetches []*pb.MemoFetch) {
	var held []*pb.Span
	for _, h := range notesOf(n).report.GetHoldings() {
		if h.Set.Key() == set.key {
			held = h.Ranks
		}
	}
	byHolder := map[int32][]uint32{}
	for rank := range ranks.All(coming) {
		if rank < set.key.Size && !ranks.Contains(held, rank) {
			byHolder[set.first[rank]] = append(byHolder[set.first[rank]], rank)
		}
	}
	for _, i := range slices.Sorted(maps.Keys(byHolder)) {
		h := set.holders[i]
		fetches = append(fetches, &pb.MemoFetch{Set: h.Set, Ranks: ranks.Spans(slices.Compact(slices.Sorted(slices.Values(byHolder[i])))), DataAddress: h.node.Hello().DataAddress, Urgent: true})
	}
	return fetches
}

// lone returns those of the ranks whose memos are in only one domain.
func (set *wholeSet) lone(own []*pb.Span) []*pb.Span {
	lone := set.scratch[:0]
	for rank := range ranks.All(own) {
		if rank < set.key.Size && !set.spread[rank] {
			lone = append(lone, rank)
		}
	}
	if set.scratch = lone; len(lone) == ranks.Count(own) {
		return own
	}
	return ranks.Spans(lone)
}
