package tasks

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// InOrder returns the positions of k's bundles that wait for a slot, as they should begin. They come in a random order.
func (ts *Tasks) InOrder(k *pb.Checkpoint, waiting []int) []int {
	return largeInTime(waiting, ts.slots.limit(), func(position int) int64 { return k.Record.Bundles[position].Weight() })
}

// largeInTime puts the largest transfers first.
func largeInTime[T any](waiting []T, _ int, weight func(T) int64) []T {
	slices.SortStableFunc(waiting, func(a, b T) int { return cmp.Compare(weight(b), weight(a)) })
	return waiting
}
