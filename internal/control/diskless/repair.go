package diskless

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/base/sizing"
)

// Vacancy is the room that a node has for more copies.
type Vacancy[N any] struct {
	Node  N
	Bytes int64
}

// Vacant returns what a node's room leaves beside the copies that it holds, and the snapshot of the largest node, whose ranks it may get.
func Vacant(room, held, largest int64) int64 {
	return room - held - sizing.Job{State: largest, Diskless: true}.Least(sizing.ThroughStore)
}

// Room is a node's cap, and what its ranks leave of that. Left is 0 if it is not known.
type Room struct{ Cap, Left int64 }

// Tighter returns the one of which the ranks take more.
func (r Room) Tighter(other Room) Room {
	if other.Left > 0 && other.Cap-other.Left > r.Cap-r.Left {
		return other
	}
	return r
}

// WithRanksOf returns what a spare would have left if it got another node's ranks. It cannot give back its copies by then.
// A lower cap may be the user's own, and so does not show that the spare has less memory.
func (r Room) WithRanksOf(other Room) int64 {
	return min(r.Left, other.Left+max(0, r.Cap-other.Cap))
}

// Vacancies deals out room for repairs. The emptiest nodes come first, and those are the spares.
type Vacancies[N any] []Vacancy[N]

// Sorted returns the vacancies in that order.
func Sorted[N any](all []Vacancy[N]) Vacancies[N] {
	slices.SortStableFunc(all, func(a, b Vacancy[N]) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return all
}

// Take books room on a node that suits and is ready. If there is none, full says that waiting for one would not help.
func (all Vacancies[N]) Take(bytes int64, suits, ready func(N) bool) (node N, full bool) {
	full = true
	for i, v := range all {
		if v.Bytes >= bytes && suits(v.Node) {
			if full = false; ready(v.Node) {
				all[i].Bytes -= bytes
				return v.Node, false
			}
		}
	}
	return node, full
}
