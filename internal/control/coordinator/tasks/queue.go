package tasks

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Use is what a task wants one of the store's slots for.
type Use int

const (
	noSlot   Use = iota
	Search       // reads a file that may make a checkpoint whole again
	Rewrite      // replaces a bad file
	Verify       // reads a file for an operator
	ReadBack     // reads a file before the nodes drop their copies
	Drain
	uses
)

// isCheck reports whether such a task gives way to a restore, and to a drain that is in a hurry.
func (u Use) isCheck() bool { return u == Verify || u == ReadBack }

// displaces reports whether it takes the slot of a check or a drain, if none is free.
func (u Use) displaces() bool { return u == Search || u == Rewrite }

// Haste says how the drain in hand bears on the checks.
type Haste int

const (
	NoDrain     Haste = iota // checks may have all slots
	UsualDrain               // they get half, so that both they and the drain end
	UrgentDrain              // they get none
)

// Room is the only way to a slot. The zero value has none.
type Room struct {
	ts   *Tasks
	use  Use
	most int
}

// Offer says that some work may want slots. The next GiveOut calls fill, which starts tasks for as long as there is room.
func (ts *Tasks) Offer(use Use, fill func(Room)) { ts.offers[use] = append(ts.offers[use], fill) }

// GiveOut decides who uses the store. It comes after a step's offers, whose order does not matter.
//
//  1. A restore's readers go first. No task gets a slot while one of them wants the store, and the restore itself takes all slots back.
//  2. Searches and rewrites get slots at once, since a restore or a node's room may wait for them.
//  3. Checks get their share as slots come free, and a verify has the first claim to half of that.
//  4. The drain gets the rest.
func (ts *Tasks) GiveOut(beaten bool, haste Haste, restoring func() bool) {
	ts.measure(beaten)
	ts.grantTurns()
	limit := ts.slots.limit()
	share := [...]int{NoDrain: limit, UsualDrain: (limit + 1) / 2, UrgentDrain: 0}[haste]
	if ts.readers > 0 && restoring() {
		ts.clearForRestore()
	}
	ts.serve(Search, limit-ts.using[Rewrite])
	ts.serve(Rewrite, limit-ts.using[Search])
	if haste == UrgentDrain || ts.slots.busy >= limit {
		ts.interruptChecks(max(0, min(share, limit-ts.using[Search]-ts.using[Rewrite])))
	}
	ts.holdDrains()
	ts.serve(Verify, min((share+1)/2, share-ts.using[ReadBack]))
	ts.serve(ReadBack, share-ts.using[Verify])
	ts.serve(Verify, share-ts.using[ReadBack])
	ts.serve(Drain, math.MaxInt)
	ts.shareOut()
	clear(ts.offers[:])
}

func (ts *Tasks) serve(use Use, most int) {
	ts.resume(Room{ts, use, most})
	for _, fill := range ts.offers[use] {
		fill(Room{ts, use, most})
	}
}

// Most returns how many slots this use may have in all.
func (r Room) Most() int { return r.most }

func (r Room) isOpen() bool { return r.ts != nil && r.ts.readers == 0 && r.ts.using[r.use] < r.most }

// Free reports whether another task may start.
func (r Room) Free() bool {
	return r.isOpen() && (r.use.displaces() || r.ts.slots.busy < r.ts.slots.limit())
}

// FreeFor reports whether one may start on n, by the share of n's gateway.
func (r Room) FreeFor(n *fleet.Node, level Level) bool {
	return r.isOpen() && (r.use.displaces() || r.ts.gateways.hasRoom(r.ts.slots, gatewayOf(n), level))
}

// FreeForAny reports whether that may be so of any node.
func (r Room) FreeForAny() bool { return r.isOpen() && r.ts.gateways.anyRoom(r.ts.slots) }

// Start orders a task, and gives it a slot.
func (r Room) Start(t *Task) {
	t.use, t.weight = r.use, t.Bundle().Weight()
	r.ts.Start(t)
}

// useSlot counts a task in or out.
func (ts *Tasks) useSlot(t *Task, change int) {
	if t.use != noSlot && !t.Held() {
		ts.using[t.use] += change
		ts.slots.use(t.gateway, t.weight, change)
	}
}

// measure moves the search for the best number of slots on.
func (ts *Tasks) measure(beaten bool) {
	window := 4*ts.fleet.Pace().Lag - ts.fleet.Pace().Heartbeat/2
	mixed := ts.using[Search]+ts.using[Verify]+ts.using[ReadBack] > 0
	ts.slots.mixed, ts.turns.mixed = mixed, mixed
	ts.slots.step(ts.term.Now(), beaten, window)
	ts.turns.step(ts.term.Now(), beaten, window)
	if heard := ts.fleet.Heard(); beaten || len(heard) != ts.gateways.all {
		ts.gateways = countGateways(heard)
		first := ts.gateways.firstSlots(int(ts.cat.Next.GetStoreStreams()))
		ts.slots.beginAt(first)
		ts.turns.beginAt(first)
	}
}

// clearForRestore ends the checks, and the writes that have just begun. The others wait, though they then take seconds to leave the store.
func (ts *Tasks) clearForRestore() {
	ts.interruptChecks(0)
	for _, t := range ts.tasks {
		switch {
		case t.Kind != pb.Task_DRAIN || t.ended || t.Held():
		case t.done > 0 && t.age(ts.term.Now()) > timing.TaskStall:
			ts.hold(t)
		default:
			ts.End(t, nil)
		}
	}
}

// interruptChecks ends the checks, but for so many that have got furthest. Their owners offer them again.
func (ts *Tasks) interruptChecks(keep int) {
	if ts.using[Verify]+ts.using[ReadBack] <= keep {
		return
	}
	checks := slices.DeleteFunc(slices.Clone(ts.tasks), func(t *Task) bool { return !t.use.isCheck() || t.ended })
	slices.SortStableFunc(checks, func(a, b *Task) int { return cmp.Compare(b.done, a.done) })
	for _, t := range checks[keep:] {
		t.interrupted = true
		ts.End(t, nil)
	}
}

// holdDrains has the youngest long streams wait, while there are too many. They keep what they have written.
// Otherwise a look at too many slots would slow the store for as long as a bundle takes.
func (ts *Tasks) holdDrains() {
	for _, t := range slices.Backward(ts.tasks) {
		if t.use == Drain && !t.ended && !t.Held() && ts.gateways.isOverfull(ts.slots, t.gateway) && t.weight >= longStream {
			ts.hold(t)
		}
	}
}

func (ts *Tasks) hold(t *Task) {
	ts.useSlot(t, -1)
	t.heldSince = ts.term.Now()
	t.Node.Touch()
}

// resume gives the tasks of a use that wait their slots back, before any new one starts.
func (ts *Tasks) resume(room Room) {
	for _, t := range ts.tasks {
		if t.use == room.use && t.Held() && !t.ended && room.FreeFor(t.Node, math.Ceil) {
			t.heldFor, t.heldSince, t.resumed = t.heldFor+ts.term.Since(t.heldSince), time.Time{}, ts.term.Now()
			ts.useSlot(t, 1)
			t.Node.Touch()
		}
	}
}

// shareOut splits the job's cap on their rate evenly among the tasks that write, and each gateway's requests among its own.
func (ts *Tasks) shareOut() {
	share := ts.term.Settings().DrainBytesPerS
	if share > 0 {
		share = max(1, share/int64(max(ts.slots.busy, 1)))
	}
	for _, t := range ts.tasks {
		if t.Kind != pb.Task_DRAIN {
			continue
		}
		if requests := ts.gateways.requests(ts.slots, t.gateway, store.MostParts, store.MostParts); requests != t.requests || share != t.rateCap {
			t.requests, t.rateCap = requests, share
			t.Node.Touch()
		}
	}
}

// SlotsInAll returns how many streams the store is given at once.
func (ts *Tasks) SlotsInAll() int { return ts.slots.limit() }

// SlotsThatSuffice returns the fewest streams with which the store is known to be nearly as fast.
func (ts *Tasks) SlotsThatSuffice() int { return ts.slots.fewest() }

// BestSlots returns with how many the store has taken drains best, or 0 if that has not been measured.
func (ts *Tasks) BestSlots() int {
	if !ts.slots.judged() {
		return 0
	}
	return slotsOn(ts.slots.best)
}
