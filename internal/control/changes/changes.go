// Package changes shortens the messages of a session. Their long lists, which grow with --keep, go whole in the first
// message, and after that as what has changed.
//
// The sender works the changes out from its whole state, just as it sends. A session delivers its messages in order or
// ends, and both ends of the next one start empty. So the receiver always has a state that the sender had.
package changes

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// between returns what turns one rising list into another, or nil if they are equal.
func between(before, after []uint64) *pb.IDChanges {
	if slices.Equal(before, after) {
		return nil
	}
	c := &pb.IDChanges{}
	for len(before) > 0 || len(after) > 0 {
		switch {
		case len(after) == 0 || len(before) > 0 && before[0] < after[0]:
			c.Removed, before = append(c.Removed, before[0]), before[1:]
		case len(before) == 0 || after[0] < before[0]:
			c.Added, after = append(c.Added, after[0]), after[1:]
		default:
			before, after = before[1:], after[1:]
		}
	}
	return c
}

// Apply returns a rising list with changes made, and leaves the old one as it was.
func Apply(list []uint64, c *pb.IDChanges) []uint64 {
	added, removed := c.GetAdded(), c.GetRemoved()
	if len(added)+len(removed) == 0 {
		return list
	}
	next := make([]uint64, 0, len(list)+len(added))
	for _, id := range list {
		for ; len(added) > 0 && added[0] < id; added = added[1:] {
			next = append(next, added[0])
		}
		if !Has(removed, id) {
			next = append(next, id)
		}
	}
	return append(next, added...)
}

// Revise returns list, with only the chosen ones among those that were judged. All three rise.
func Revise(list, judged, chosen []uint64) []uint64 {
	var c pb.IDChanges
	for _, id := range judged {
		if was, is := Has(list, id), Has(chosen, id); is && !was {
			c.Added = append(c.Added, id)
		} else if was && !is {
			c.Removed = append(c.Removed, id)
		}
	}
	return Apply(list, &c)
}

// Has reports whether a rising list has id.
func Has(list []uint64, id uint64) bool {
	_, found := slices.BinarySearch(list, id)
	return found
}

func rising(list []uint64) []uint64 {
	if slices.IsSorted(list) {
		return list
	}
	return slices.Sorted(slices.Values(list))
}
