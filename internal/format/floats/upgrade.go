package floats

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// upgrade is for a parent from release 0.3.0 or before, which counted blocks under their own names and no long doubles.
// It returns the parent's counts that still stand for the same values. The rest can be compared only in total.
func upgrade(record, parent *pb.Record) (kept []*pb.Floats, gained []string) {
	changed := func(f *pb.Floats, others []*pb.Floats) bool { return find(others, f.Name).GetValues() != f.Values }
	// Groups of one size need not have the same members.
	regrouped := grouped(parent.Floats) && slices.ContainsFunc(parent.Floats, func(f *pb.Floats) bool { return changed(f, record.Floats) })
	var before, now pb.Floats
	for _, f := range parent.Floats {
		if !regrouped && !changed(f, record.Floats) {
			kept = append(kept, f)
			continue
		}
		before.Values, before.Nonfinite = before.Values+f.Values, before.Nonfinite+f.Nonfinite
		before.Falls, before.Worst = max(before.Falls, f.Falls), max(before.Worst, f.Worst)
		before.Rising = before.Rising || f.Rising
	}
	for _, f := range record.Floats {
		if find(kept, f.Name) != nil {
			continue
		}
		now.Values, now.Nonfinite = now.Values+f.Values, now.Nonfinite+f.Nonfinite
		if f.Nonfinite > 0 {
			f.Falls, f.Worst, f.Rising = before.Falls, before.Worst, before.Rising
			gained = append(gained, f.Name)
		}
	}
	// Values that were not counted before may all be a mask.
	if added := now.Values - before.Values; added > 0 {
		now.Values, now.Nonfinite = before.Values, max(0, now.Nonfinite-added)
	}
	exact := before.Values == now.Values && parent.Size == record.Size || before.Nonfinite == 0
	if !gains(&before, &now, exact) {
		gained = nil
	}
	// The warning names the first.
	slices.SortStableFunc(gained, func(a, b string) int {
		return cmp.Compare(find(record.Floats, b).Nonfinite, find(record.Floats, a).Nonfinite)
	})
	return kept, gained
}
