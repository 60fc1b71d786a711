package watched

import (
	"fmt"
	"slices"
	"testing"

	"halyard.example/kedge/internal/format/pb"
)

func TestAPinStaysWhileEitherOfItsKindsKeepsIt(t *testing.T) {
	passing := func(sets int) string { return fmt.Sprintf(passingHold, sets) }
	values := func(filled int) string { return fmt.Sprintf(valuesHold, filled) }
	both := func(sets, filled int) string { return passing(sets) + betweenHolds + values(filled) }
	for name, c := range map[string]struct {
		notes   []string // by step; the last has just been put on
		surplus []int64
	}{
		"one kind":              {[]string{passing(9), passing(9), passing(3), passing(3)}, []int64{0, 2}},
		"the most values":       {[]string{both(3, 5), passing(3), passing(3), passing(3)}, []int64{1}},
		"the longest launch":    {[]string{values(9), both(9, 5), passing(3), values(4), values(3)}, []int64{3}},
		"neither keeps it":      {[]string{both(9, 9), both(3, 5), both(3, 4)}, []int64{1}},
		"the other kind's last": {[]string{values(9), values(5), passing(3)}, nil},
		"another's words":       {[]string{passing(1) + "; then more", values(1) + "!", "mine", both(9, 9), both(3, 4)}, nil},
	} {
		var list []*pb.CheckpointInfo
		for step, note := range c.notes {
			list = append(list, &pb.CheckpointInfo{Step: int64(step), Pinned: true, PinNote: note})
		}
		var got []int64
		last := list[len(list)-1]
		for _, k := range surplusHolds(list, last.PinNote, last.Step) {
			got = append(got, k.Step)
		}
		if !slices.Equal(got, c.surplus) {
			t.Errorf("%s: the pins of the steps %v are taken back, and not those of %v", name, got, c.surplus)
		}
	}
}
