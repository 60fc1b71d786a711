package handover

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
)

// bid is the offer of an allocation of keepers. It stands beside that of one which would run the job, in case that fails.
type bid struct {
	offer
	first    time.Time // of the bids that will do, the oldest counts
	standsBy bool
	end      time.Time // zero if they have no limit
	unfit    string    // why so many nodes as the offer has cannot hold the checkpoints
	judged   bool      // that is known, if only as of an earlier trial
	told     bool      // the event that it is ready stands
	trial    *trial
}

// trial finds whether some keepers have the room for some bundles. Among thousands of nodes it takes several steps.
type trial struct {
	shelves  []placement.Shelf
	sizes    []int64
	count    int                 // of checkpoints
	shelving *placement.Shelving // nil once it has ended
	unfit    string              // unless it has ended, and all fits
}

// lastDrain is what the job's launcher has said of its end.
type lastDrain struct {
	deadline time.Time // zero if it has none
	allowed  time.Duration
}

// HearLauncher takes in how long keepers would have to last.
func (h *Handover) HearLauncher(l *pb.Launcher) {
	if !h.attended && h.cat.HasDonors() {
		h.term.StepAgain()
	}
	h.attended, h.lastDrain = true, lastDrain{h.after(l.GetLeftMs()), time.Duration(l.GetLastDrainMs()) * time.Millisecond}
}

// after is zero for 0.
func (h *Handover) after(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return h.term.Now().Add(time.Duration(ms) * time.Millisecond)
}

// takeBid takes in a TAKE_OVER by keepers. The status shows whether they will do.
func (h *Handover) takeBid(command *pb.Command) {
	maps.DeleteFunc(h.bids, func(_ string, b *bid) bool { return h.term.Since(b.at) >= offerLasts })
	b := cmp.Or(h.bids[command.To], &bid{first: h.term.Now()})
	b.told = b.told && h.ready(command.To)
	b.allocation, b.at, b.standsBy, b.end = command.To, h.term.Now(), command.Wait, h.after(command.LeftMs)
	// Their room is judged again. Once the job has stopped for them, a refusal would come too late.
	if h.bids[command.To] = b; b.unfit != "" || h.runs.ConnectedRanks() > 0 && !h.cat.Run.GetStop() {
		b.nodes = 0
	}
	h.stepBid(b)
}

// stepBids keeps the verdicts on the keepers' room up to date.
func (h *Handover) stepBids() {
	h.effort = placement.StepEffort
	for _, name := range slices.Sorted(maps.Keys(h.bids)) {
		if h.term.Since(h.bids[name].at) < offerLasts {
			h.stepBid(h.bids[name])
		}
	}
}

// stepBid judges the nodes that are there now, so the loss of one need not end the bid. Until that is done, the last verdict stands.
func (h *Handover) stepBid(b *bid) {
	if keepers := h.keepersOf(b.allocation); keepers == 0 {
		return
	} else if keepers != b.nodes {
		b.nodes, b.trial = keepers, h.trialOf(b)
	}
	if t := b.trial; t.shelving != nil && !t.shelving.Settle(&h.effort) {
		h.term.StepAgain()
		return
	} else if t.shelving != nil && t.shelving.Fits {
		t.unfit = ""
	}
	b.trial.shelving, b.unfit, b.judged = nil, b.trial.unfit, true
	if !b.told && h.ready(b.allocation) {
		b.told = true
		h.tell(fmt.Sprintf("allocation %s is ready to keep the job's checkpoints, with %d nodes", b.allocation, b.nodes))
	}
}

// refusal says why a bid does not count, or is empty.
func (h *Handover) refusal(b *bid) string {
	if why := h.flaw(b); why != "" {
		return why
	}
	for _, name := range slices.Sorted(maps.Keys(h.bids)) {
		if other := h.bids[name]; cmp.Or(other.first.Compare(b.first), cmp.Compare(name, b.allocation)) < 0 && h.stands(other) && h.flaw(other) == "" {
			return "the keepers of " + name + " were first"
		}
	}
	return ""
}

func (h *Handover) stands(b *bid) bool {
	return b.judged && h.term.Since(b.at) < offerLasts && h.nodesOf(b.allocation) > 0
}

// flaw says why some keepers will not do, or is empty.
// Keepers that outlast the job's allocation are always a better place for the drain, however long that has become.
func (h *Handover) flaw(b *bid) string {
	left := b.end.Sub(h.term.Now()).Round(time.Second)
	switch outlasts := !h.lastDrain.deadline.IsZero() && b.end.After(h.lastDrain.deadline); {
	case b.unfit != "" || b.end.IsZero() || outlasts:
		return b.unfit
	case b.end.Before(h.term.Now().Add(h.lastDrain.allowed)):
		return fmt.Sprintf("they have %v left, and the last drain needs %v; give them a longer time limit", left, h.lastDrain.allowed.Round(time.Second))
	case b.standsBy && b.end.Before(h.lastDrain.deadline):
		return fmt.Sprintf("they have %v left, and the job has %v; give them a longer time limit, or --take-over", left, h.lastDrain.deadline.Sub(h.term.Now()).Round(time.Second))
	}
	return ""
}

// trialOf begins one of whether a bid's keepers could hold all that a stop may leave undrained. It returns the last if that was of the same.
func (h *Handover) trialOf(b *bid) *trial {
	keepers := slices.DeleteFunc(slices.Clone(h.parties[b.allocation].list()), func(k *pb.Hello) bool { return !k.Keeper })
	sizes, slack := h.bundleSizes()
	largest := slices.Max(append([]int64{0}, sizes...))
	cover, shelves := placement.NewCover(2), make([]placement.Shelf, len(keepers))
	var room, bytes int64
	zoning := fleet.Zoning(h.fleet.Live())
	for i, k := range keepers {
		shelves[i] = placement.Shelf{Name: k.Name, Place: placement.PlaceIn(zoning, k), Room: k.Room - sizing.KeeperFetches*slack}
		cover.Add(shelves[i].Place)
		if k.Diskless {
			shelves[i].Room -= largest
		}
		room += min(k.Room, maxRoom)
	}
	t := &trial{shelves: shelves, sizes: sizes, count: h.mostUndrained()}
	switch last := b.trial; {
	case last != nil && last.count == t.count && slices.Equal(last.sizes, sizes) && slices.Equal(last.shelves, shelves):
		return last
	case !cover.Suffices() && cover.Racks() > 1:
		t.unfit = fmt.Sprintf("they are all in one domain, %s, whose loss would take every copy, and the job is to outlive that; ask for some nodes outside it", shelves[0].Place.Zone)
	case !cover.Suffices():
		t.unfit = "they are all in one domain, whose loss would take every copy; ask for nodes in two racks or more"
	default:
		wanted, parcels := min(max(2, int(h.term.Settings().Copies)), cover.Racks()), make([]placement.Parcel, 0, t.count*len(sizes))
		for _, size := range slices.Repeat(sizes, t.count) {
			parcels, bytes = append(parcels, placement.Parcel{Bytes: size}), bytes+size
		}
		t.shelving, t.unfit = placement.Shelve(parcels, shelves, wanted), fmt.Sprintf(
			"their %d nodes have %v of room, and %d copies of %d checkpoints take %v, in as many domains; ask for more nodes, or lower --keep",
			len(keepers), units.Size(room), wanted, t.count, units.Size(int64(wanted)*bytes))
	}
	return t
}

// maxRoom keeps a sum from overflowing, if nodes have no cap.
const maxRoom = 1 << 48

// bundleSizes returns the room that each bundle of the next checkpoint is likely to take, and the most that compression takes off one.
func (h *Handover) bundleSizes() (sizes []int64, slack int64) {
	if candidates := h.cat.Candidates(); len(candidates) > 0 {
		for _, b := range candidates[0].Record.Bundles {
			size := cmp.Or(copies.PackedBytes(h.copies.Holders(b)), b.Bytes)
			sizes, slack = append(sizes, size), max(slack, b.Bytes-size)
		}
	}
	if len(sizes) == 0 {
		for _, n := range h.fleet.Live() {
			sizes = append(sizes, n.StateBytes())
		}
	}
	return sizes, slack
}

// mostUndrained counts the checkpoints of --keep, and those that are bound for the store however many follow them.
func (h *Handover) mostUndrained() int {
	count := h.fleet.Keep()
	for _, k := range h.cat.Checkpoints {
		if id := k.Record.Id; h.judge.AtStake(k) && h.collector.BoundForStore(id) {
			count++
		}
	}
	return count
}

// gatherTime is 0 until a save has been timed. A keeper takes bytes in no more slowly than a partner did in the median of those.
func (h *Handover) gatherTime(keepers int) time.Duration {
	var took []int64
	for _, e := range h.cat.Events {
		if e.Kind == "saved" {
			took = append(took, max(1, e.TookMs))
		}
	}
	candidates := h.cat.Candidates()
	if len(took) == 0 || len(candidates) == 0 || len(candidates[0].Record.Bundles) == 0 {
		return 0
	}
	slices.Sort(took)
	var largest, bytes int64
	for _, b := range candidates[0].Record.Bundles {
		largest, bytes = max(largest, b.Bytes), bytes+b.Bytes
	}
	ending := placement.Ending{Nodes: len(h.fleet.Live()), Apart: true, Bytes: bytes * int64(h.mostUndrained()), Copies: h.fleet.CopiesWanted(),
		Rate: 1000 * float64(max(1, largest)) / float64(took[len(took)/2])}
	return max(time.Millisecond, ending.Gather(keepers))
}

// describeBid adds what the status says of keepers. Once they have been given the job, their nodes leave the lobby one by one.
func (h *Handover) describeBid(s *pb.Successor) {
	if b := h.bids[s.Allocation]; b != nil && h.stands(b) && h.cat.Cession.GetTo() != s.Allocation {
		s.StandsBy, s.Refusal = b.standsBy, h.refusal(b)
		s.GatherMs = h.gatherTime(b.nodes).Milliseconds()
		if !b.end.IsZero() {
			s.LeftMs = max(1, b.end.Sub(h.term.Now()).Milliseconds())
		}
	}
}
