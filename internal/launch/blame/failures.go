package blame

import (
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// Failure is a launch that has crashed or hung, while all of its nodes were up.
type Failure struct {
	Fault pb.Blame_Fault
	// Suspects are the nodes on which it may have begun, the likeliest first. With none, nothing is known.
	Suspects []string
	// General says that it is known to have struck the whole job, as when a shared file system has stalled.
	General bool
	// Doubtful says that it may have had a cause outside the node, which passes by itself.
	Doubtful bool
	// Charged says that it counts towards giving up.
	Charged bool
	// Stall is the hang that the nodes' last exam before a crash has shown. The crash may be the other ranks' time-out.
	Stall *Failure
}

func (f *Failure) names(node string) bool {
	return f != nil && slices.Equal(f.Suspects, []string{node})
}

func (f *Failure) allows(node string) bool {
	if f == nil || f.General {
		return false
	}
	return len(f.Suspects) == 0 || slices.Contains(f.Suspects, node)
}

// loop is what has happened since the job last got on.
type loop struct {
	last     *Failure
	struck   []string // the nodes on which its failures began
	tried    []int    // the slots that have been given to another node
	vague    bool     // the judge's vague failure is one of its own
	kept     []string // the nodes that were evicted, and had ranks in a later launch all the same
	stranded *dossier // would be evicted if there were a spare
}

// Failed takes in a failure of the last launch. spares says whether a node could be replaced.
func (j *Judge) Failed(now time.Time, f Failure, spares func(nodes []string) bool) {
	for _, d := range j.trials(isFailure) {
		if heir := j.heirOf(d); f.Fault == d.Fault && f.names(heir) {
			j.acquit(now, d, heir)
		} else if f.General && slices.Contains(j.loop.tried, int(d.Slot)) {
			j.conclude([]*dossier{d}, pb.Blame_CLEARED, "the job fails without it too")
		}
	}
	stalledAgain := false
	if f.Stall != nil && !f.General && (!f.Stall.Doubtful || !j.repeats(f)) {
		f = Failure{Fault: pb.Blame_HANG, Suspects: f.Stall.Suspects, Doubtful: f.Stall.Doubtful, Charged: f.Charged}
		if stalledAgain = j.loop.last != nil && j.loop.last.Stall.names(f.Suspects[0]); stalledAgain {
			waiters := slices.DeleteFunc(j.trials(isFailure), func(d *dossier) bool { return !j.loop.last.names(d.Node) })
			j.conclude(waiters, pb.Blame_CLEARED, "its ranks only waited for those of "+f.Suspects[0])
		}
	}
	last, culprit := j.loop.last, j.likeliest(&f)
	j.loop.last, j.loop.stranded = &f, nil
	if culprit == "" {
		return
	}
	// A failure whose evidence was vague, or missing, agrees with a later one that names a single node.
	recalled := f.names(culprit) && slices.Contains(j.vague, culprit)
	inARow := slices.Contains(j.loop.struck, culprit) || f.names(culprit) && last.allows(culprit) || recalled && j.loop.vague || stalledAgain
	d := j.strike(now, culprit, f)
	if inARow && !slices.Contains(j.loop.struck, culprit) && last.Charged {
		d.inLoop++
	}
	j.loop.struck, j.failures = append(j.loop.struck, culprit), j.failures+1
	if recalled {
		d.Strikes, j.vague = max(d.Strikes, 2), nil
	} else if len(f.Suspects) > 1 {
		j.vague, j.loop.vague = f.Suspects, true
	}
	j.clearChances()
	if inARow || d.Strikes >= strikesApart(f.Fault) && !j.isChance(d) {
		j.indict(now, d, inARow, spares)
	}
}

// repeats reports whether a crash began where the last one did, in a slot that no other node has had since the job got on.
func (j *Judge) repeats(f Failure) bool {
	return len(f.Suspects) > 0 && j.loop.last.allows(f.Suspects[0]) && !slices.Contains(j.loop.tried, slices.Index(j.slots, f.Suspects[0]))
}

// indict evicts a node that has failed often enough, if an experiment can be had.
func (j *Judge) indict(now time.Time, d *dossier, inARow bool, spares func(nodes []string) bool) {
	slot := int(d.Slot)
	replaceable := spares([]string{d.Node}) && !slices.Contains(j.loop.kept, d.Node)
	for _, earlier := range j.sorted() { // a slot has one node evicted for each fault
		same := earlier != d && earlier.Fault == d.Fault && j.heirOf(earlier) == d.Node
		// With no other spare, a node that is proven bad would get the ranks back.
		if same && (earlier.State == pb.Blame_ON_TRIAL || earlier.State == pb.Blame_BLAMED && replaceable) {
			j.acquit(now, earlier, d.Node)
		}
	}
	switch {
	case slices.Contains(j.loop.tried, slot), len(j.loop.tried) >= mostTrials:
	case !inARow && j.excused[slot].holds(now): // in a loop the job has nothing to lose
	case !replaceable:
		j.loop.stranded = d
	default:
		j.loop.tried = append(j.loop.tried, slot)
		d.Doubtful, d.apart = d.Doubtful || j.excused[slot] != nil, !inARow
		if j.try(d); inARow {
			d.provenAt = now
		}
	}
}

// isChance reports whether some node would likely have as many strikes as d, if the failures
// that no other evicted node explains had fallen at random, as with a race in the program.
func (j *Judge) isChance(d *dossier) bool {
	failures := j.failures
	for _, other := range j.cases {
		if other != d && IsEvicted(other.Blame) {
			failures -= int(other.Strikes)
		}
	}
	nodes := float64(len(j.slots)) // that are expected to have so many
	for k := range int(d.Strikes) {
		nodes *= float64(failures-k) / float64(k+1) / float64(len(j.slots))
	}
	return len(j.slots) > 1 && failures > int(d.Strikes) && nodes > 0.5
}

// clearChances clears the nodes against which the failures elsewhere have left no case.
func (j *Judge) clearChances() {
	for _, d := range j.sorted() {
		if d.apart && j.isChance(d) {
			j.conclude([]*dossier{d}, pb.Blame_CLEARED, "the job fails as often on other nodes")
		}
	}
}

// strikesApart is how many failures evict a node, if the job gets on between them.
// A file system that stalls now and then always holds up the same rank, so a hang needs more.
func strikesApart(fault pb.Blame_Fault) uint32 {
	if fault == pb.Blame_HANG {
		return 3
	}
	return 2
}

// likeliest returns the node on which a failure began, or "".
func (j *Judge) likeliest(f *Failure) string {
	if last := j.loop.last; last != nil && len(last.Suspects) == 1 && f.allows(last.Suspects[0]) && j.keepsRanks(last.Suspects[0]) {
		return last.Suspects[0]
	} else if len(f.Suspects) == 0 {
		return ""
	}
	if i := slices.IndexFunc(f.Suspects, func(node string) bool { return slices.Contains(j.loop.struck, node) && j.keepsRanks(node) }); i >= 0 {
		return f.Suspects[i]
	}
	return f.Suspects[0]
}

// keepsRanks reports whether a node has the slot in which it was last struck.
func (j *Judge) keepsRanks(node string) bool {
	d := j.cases[node]
	return d != nil && int(d.Slot) == slices.Index(j.slots, node) && d.Slot >= 0
}

// heirOf returns the node that now has an evicted one's ranks, or "". A job that has shrunk has as many
// ranks on each node as before, so a slot keeps their numbers, and its last has taken the far end of the grid.
func (j *Judge) heirOf(d *dossier) string {
	if d.Slot < 0 || len(j.slots) == 0 {
		return ""
	}
	return j.slots[min(int(d.Slot), len(j.slots)-1)]
}

func (j *Judge) acquit(now time.Time, d *dossier, heir string) {
	slot := int(d.Slot)
	if j.excused[slot] == nil {
		j.excused[slot] = &pause{}
	}
	j.excused[slot].begin(now)
	j.conclude([]*dossier{d}, pb.Blame_CLEARED, "its ranks fail on "+heir+" too")
}

func (j *Judge) strike(now time.Time, node string, f Failure) *dossier {
	was := j.cases[node]
	d := j.open(now, node, f.Fault)
	if was != nil && (was.Strikes > 0 || IsEvicted(was.Blame)) {
		d.State, d.Why, d.Strikes, d.SinceUnixMs, d.inLoop = was.State, was.Why, was.Strikes, was.SinceUnixMs, was.inLoop
	}
	d.Doubtful = f.Doubtful
	if d.Strikes++; f.Charged {
		d.inLoop++
	}
	return d
}

func (j *Judge) try(d *dossier) {
	what := map[pb.Blame_Fault]string{pb.Blame_CRASH: "its ranks died first", pb.Blame_HANG: "the job hung on its ranks"}[d.Fault]
	if d.Strikes > 1 {
		what += fmt.Sprintf(" in %d launches", d.Strikes)
	}
	d.provenAt = proofTime(d.Blame)
	j.evict([]*dossier{d}, what)
}

// proofTime gives a fault that comes now and then the time to come again.
func proofTime(b *pb.Blame) time.Time {
	return time.UnixMilli(b.LastUnixMs + 2*(b.LastUnixMs-b.SinceUnixMs))
}

// GotOn takes in that the last launch has saved new work.
func (j *Judge) GotOn(now time.Time) {
	j.loop = loop{}
	for _, d := range j.cases {
		d.inLoop = 0
	}
	proven := slices.DeleteFunc(j.trials(isFailure), func(d *dossier) bool { return d.Doubtful || now.Before(d.provenAt) })
	j.conclude(proven, pb.Blame_BLAMED, "the job gets on without it")
	disproven := slices.DeleteFunc(j.sorted(), func(d *dossier) bool {
		return d.State != pb.Blame_ON_TRIAL || !d.Doubtful || !slices.Contains(j.slots, d.Node)
	})
	j.conclude(disproven, pb.Blame_CLEARED, "the job gets on with it")
}

// Forgiven returns how many of the failures since the job last got on are put down to evicted nodes.
func (j *Judge) Forgiven() (failures int) {
	for _, d := range j.cases {
		if d.State == pb.Blame_ON_TRIAL && slices.Contains(j.loop.tried, int(d.Slot)) {
			failures += d.inLoop
		}
	}
	return failures
}

// Stranded returns the node that the last failure would have evicted, had there been a spare, or "".
func (j *Judge) Stranded() string {
	if j.loop.stranded == nil {
		return ""
	}
	return j.loop.stranded.Node
}

// ShrinkFor evicts that node from a job that can go on with fewer, unless its ranks have failed elsewhere too and the job has more tries.
// That has a price, so the case stays in doubt until the node has had ranks again, and failed again.
func (j *Judge) ShrinkFor(lastTry bool) {
	d := j.loop.stranded
	if j.excused[int(d.Slot)] == nil || lastTry {
		d.Doubtful = d.Doubtful || !IsEvicted(d.Blame)
		j.EvictStranded()
		d.provenAt = time.Time{}
	}
}

// EvictStranded evicts that node all the same, for a job that will go on in another allocation.
func (j *Judge) EvictStranded() {
	d := j.loop.stranded
	j.loop.tried, j.loop.stranded = append(j.loop.tried, int(d.Slot)), nil
	j.try(d)
}

// IsHopeless reports whether a job would do better with fewer nodes than with this one. A doubtful case holds only until the job gets on.
func (j *Judge) IsHopeless(node string) bool {
	d := j.cases[node]
	if d == nil || !IsEvicted(d.Blame) || d.Fault == pb.Blame_SLOW {
		return false
	}
	return !d.Doubtful || slices.Contains(j.loop.tried, int(d.Slot))
}
