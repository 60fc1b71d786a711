package tasks

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// slack lets a transfer that is half as slow again as the others still end with them.
const slack = 1.5

// InOrder returns the positions of k's bundles that wait for a slot, as they should begin. They come in a random order.
func (ts *Tasks) InOrder(k *pb.Checkpoint, waiting []int) []int {
	return largeInTime(waiting, ts.slots.limit(), func(position int) int64 { return k.Record.Bundles[position].Weight() })
}

// largeInTime moves the transfers that are due to the front, the largest first. One is due once all that waits would keep the slots
// busy for less than slack times its own time. The others keep their order, so that large and small ones share the store until the end.
func largeInTime[T any](waiting []T, slots int, weight func(T) int64) []T {
	var all int64
	for _, w := range waiting {
		all += weight(w)
	}
	var due, others []T
	for _, w := range waiting {
		if float64(weight(w))*slack*float64(slots) > float64(all) {
			due = append(due, w)
		} else {
			others = append(others, w)
		}
	}
	slices.SortStableFunc(due, func(a, b T) int { return cmp.Compare(weight(b), weight(a)) })
	return append(due, others...)
}
