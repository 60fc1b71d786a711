package floats

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

const (
	// firstBlowUps keep their pins unless they retreat.
	firstBlowUps = 3
	// Once manyBlowUps stand, one that only adds a little to earlier ones gives its pin to the next.
	manyBlowUps = 5
	// After this many checkpoints without a change, a mask is fixed and a blow-up has stopped.
	settledAfter = 3
	// A mask that has shrunk this often is one that moves.
	movingAfter = 8
)

// Follow compares record with its parent, and completes its Floats and BlowUps. standing
// are those of the parent's blow-ups that nobody has dismissed. Since all that it knows
// is in the records, a new leader goes on from it, and a rollback takes it back.
func Follow(record, parent *pb.Record, standing []*pb.BlowUp) {
	changes, gained := compare(record, parent)
	record.BlowUps = nil
	for _, b := range standing {
		b = proto.CloneOf(b)
		b.Gone = b.Gone || len(b.Before) > 0 && !slices.ContainsFunc(b.Before, func(f *pb.Floats) bool { return find(record.Floats, f.Name).GetNonfinite() > f.Nonfinite })
		record.BlowUps = append(record.BlowUps, b)
	}
	var last *pb.BlowUp
	if n := len(record.BlowUps); n > 0 {
		last = record.BlowUps[n-1]
		noteFalls(last, changes)
	}
	rise := func(regions []string) (values int64) {
		for _, name := range regions {
			if changes[name] > 0 || slices.Contains(gained, name) {
				values += max(1, find(record.Floats, name).GetNonfinite()-find(parent.Floats, name).GetNonfinite())
			}
		}
		return values
	}
	unknown := slices.DeleteFunc(slices.Clone(gained), func(name string) bool { return slices.Contains(last.GetRegions(), name) })
	grown := rise(last.GetRegions())
	// A gain belongs to the last blow-up, unless that has lain still, or has only crept until now.
	quickens := len(unknown) > 0 || grown > last.GetStride()
	if quickens && len(gained) == 0 && !last.Retreated && last.Steady >= settledAfter { // one unbroken rise counts only once
		gained = slices.DeleteFunc(slices.Clone(last.Regions), func(name string) bool { return changes[name] <= 0 })
	}
	switch {
	case len(gained) > 0 && (last == nil || last.Retreated || last.Quiet >= settledAfter || last.Steady >= settledAfter && quickens):
		b := begin(record, parent, gained)
		if b.Gained = rise(gained); grown > 0 {
			b.Stride = max(last.Stride, grown)
		}
	case last != nil:
		last.Quiet, last.Steady = countIf(grown == 0 && len(gained) == 0, last.Quiet), countIf(!quickens, last.Steady)
		last.Gained, last.Stride = last.Gained+grown+rise(unknown), max(last.Stride, grown)
		reach(last, parent, unknown)
	}
}

// countIf counts one more checkpoint in a row, or starts anew.
func countIf(goesOn bool, count uint32) uint32 {
	if !goesOn {
		return 0
	}
	return min(count+1, settledAfter)
}

// reach adds regions that have gained since parent.
func reach(b *pb.BlowUp, parent *pb.Record, regions []string) {
	var added []*pb.Floats
	for _, name := range regions {
		if find(b.Before, name) == nil {
			added = append(added, &pb.Floats{Name: name, Nonfinite: find(parent.Floats, name).GetNonfinite()})
		}
	}
	b.Regions, b.Before = append(b.Regions, regions...), append(b.Before, added...)
	slices.SortFunc(b.Before, func(x, y *pb.Floats) int { return strings.Compare(x.Name, y.Name) })
}

// noteFalls takes out of b the regions whose counts have fallen, as those of a mask that moves do.
func noteFalls(b *pb.BlowUp, changes map[string]int64) {
	if rest := slices.DeleteFunc(slices.Clone(b.Regions), func(name string) bool { return changes[name] < 0 }); len(rest) > 0 {
		b.Regions = rest
	} else {
		b.Retreated = true
	}
}

// begin adds a blow-up. The newest always gets a place.
func begin(record, parent *pb.Record, regions []string) *pb.BlowUp {
	b := &pb.BlowUp{Id: record.Id, Step: record.Step, Clean: parent.Id, CleanStep: parent.Step}
	reach(b, parent, regions)
	for _, name := range regions {
		if calm := find(record.Floats, name).GetCalm(); calm != 0 && calm < cmp.Or(b.Calm, parent.Id) {
			b.Calm = calm
		}
	}
	if i := yielding(record.BlowUps); i >= 0 {
		b.Replaces = record.BlowUps[i].Id
		record.BlowUps = slices.Delete(record.BlowUps, i, i+1)
	}
	record.BlowUps = append(record.BlowUps, b)
	return b
}

// yielding returns the index of the blow-up that makes room for another, or -1. Nothing tells a few harmless NaNs from the start of
// a blow-up, so one goes only if its NaNs have gone, or if earlier ones in the same regions have gained at least as many.
func yielding(all []*pb.BlowUp) int {
	for i, old := range slices.Backward(all) {
		if len(all) >= firstBlowUps && old.Retreated && old.Gone {
			return i
		}
	}
	if last := len(all) - 1; len(all) >= manyBlowUps && addsLittle(all[last], all[:last]) {
		return last
	}
	return -1
}

func addsLittle(b *pb.BlowUp, earlier []*pb.BlowUp) bool {
	fresh, gained := slices.Clone(b.Before), int64(0)
	for _, old := range earlier {
		inOld := func(f *pb.Floats) bool { return find(old.Before, f.Name) != nil }
		if !old.Gone && slices.ContainsFunc(b.Before, inOld) {
			fresh, gained = slices.DeleteFunc(fresh, inOld), gained+old.Gained
		}
	}
	return len(fresh) == 0 && b.Gained > 0 && b.Gained <= gained
}

func find(sorted []*pb.Floats, name string) *pb.Floats {
	if i, found := slices.BinarySearchFunc(sorted, name, func(f *pb.Floats, name string) int { return strings.Compare(f.Name, name) }); found {
		return sorted[i]
	}
	return nil
}

// compare returns by how much each region's count has changed, where the two can be compared, and the regions that have gained.
func compare(record, parent *pb.Record) (changes map[string]int64, gained []string) {
	earlier := parent.Floats
	if len(earlier) > 0 && len(record.Floats) > 0 && earlier[0].Regions == 0 && record.Floats[0].Regions > 0 {
		earlier, gained = upgrade(record, parent)
	} else if grouped(earlier) != grouped(record.Floats) {
		earlier, record.Floats = group(earlier), group(record.Floats)
	}
	changes = map[string]int64{}
	calm, bases := pointsOf(earlier, (*pb.Floats).GetCalm), pointsOf(earlier, (*pb.Floats).GetBase)
	for _, now := range record.Floats {
		before := find(earlier, now.Name)
		if before.GetValues() == 0 {
			continue // what a new region starts with is its mask
		}
		// Blocks without halos have as many values on any number of ranks.
		exact := before.Values == now.Values || before.Nonfinite == 0 || now.Nonfinite == 0
		same := before.Values == now.Values && parent.Size == record.Size
		if exact {
			changes[now.Name] = now.Nonfinite - before.Nonfinite
		}
		if counted, joined := gains(before, now, exact), joins(before, now, same); counted || joined {
			gained = append(gained, now.Name)
		}
		if followMask(before, now, exact) {
			now.Calm = calm.at(record.Id)
		} else if !exact && now.Calm == 0 {
			now.Calm, now.Trough = calm.at(parent.Id), share(now)
		}
		if followBase(before, now, exact) {
			now.Base = min(bases.at(record.Id), now.Calm)
		}
	}
	return changes, gained
}

// joins reports whether a member of a group has got its first NaN, which the others' shrinking masks may hide from the count.
func joins(before, now *pb.Floats, same bool) bool {
	now.Healed = before.Healed
	if !isGroup(now.Name) || !same || before.Regions != now.Regions {
		return false
	}
	swapped := now.Affected == before.Affected && now.Names == before.Names && now.AffectedNames != before.AffectedNames
	if swapped || now.Affected < before.Affected {
		now.Healed = min(now.Healed+1, movingAfter)
	}
	return (swapped || now.Affected > before.Affected) && now.Healed < movingAfter && (!before.Rising || !now.Rising)
}

// gains reports whether a region has gained, and carries its history on to now. A single value is a gain, unless the mask
// moves all the time or the counts are of different layouts. Then it must pass the worst gain so far by a margin,
// or be twice the largest rise.
func gains(before, now *pb.Floats, exact bool) (gained bool) {
	now.Worst, now.Falls, now.Stride = before.Worst, before.Falls, before.Stride
	if exact && before.Falls > 0 {
		now.Stride = max(now.Stride, share(now)-share(before))
	}
	switch {
	case exact && now.Nonfinite < before.Nonfinite:
		now.Falls = min(now.Falls+1, movingAfter)
	case exact && now.Nonfinite == before.Nonfinite:
		now.Still = min(before.Still+1, settledAfter, now.Falls)
	case exact && before.Rising: // the same gain goes on, and a user may have dismissed it
		now.Rising, gained = true, 1-share(now) < (1-now.Worst)/2
	case exact && (before.Falls < movingAfter || before.Still >= settledAfter):
		gained = true
	default:
		now.Worst = cmp.Or(now.Worst, share(before))
		gained = share(now) > now.Worst+min(now.Worst, 1-now.Worst)/4 || before.Stride > 0 && now.Stride > 2*before.Stride
	}
	if gained {
		now.Worst, now.Rising = max(now.Worst, share(now)), true
	}
	return gained
}

func share(f *pb.Floats) float64 { return float64(f.GetNonfinite()) / float64(max(f.GetValues(), 1)) }

// Describe says where and when a blow-up began, in under 120 characters.
func Describe(b *pb.BlowUp) string {
	where := "a float region"
	if b.Regions[0] != "" && !isGroup(b.Regions[0]) {
		where = fmt.Sprintf(`region "%.40s"`, b.Regions[0])
	}
	if len(b.Regions) > 1 {
		where += fmt.Sprintf(" and %d more", len(b.Regions)-1)
	}
	return fmt.Sprintf("%s gained NaNs or infinities by step %d", where, b.Step)
}

// Explain is Describe, with what was done about it and what a user can do.
func Explain(b *pb.BlowUp) string {
	if b.Calm != 0 {
		return fmt.Sprintf("%s; the checkpoint before, of step %d, is pinned, but a mask may have hidden the first of them. "+
			"`kedge rollback %d` goes back to step %d, before their number rose; if nothing is wrong, `kedge unpin %d`",
			Describe(b), b.CleanStep, b.Calm, b.CalmStep, b.Clean)
	}
	return fmt.Sprintf("%s; the checkpoint before, of step %d, is pinned. `kedge rollback %d` goes back to it; if nothing is wrong, `kedge unpin %[3]d`",
		Describe(b), b.CleanStep, b.Clean)
}
