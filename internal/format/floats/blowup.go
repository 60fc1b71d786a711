package floats

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

const (
	// maxBlowUps bounds the pins that one line of checkpoints can cause.
	maxBlowUps = 3
	// After this many checkpoints in which a blow-up has not spread, a gain in another region is another blow-up.
	settledAfter = 3
)

// Follow compares record with its parent, and completes its Floats and BlowUps. standing
// are those of the parent's blow-ups that nobody has dismissed. Since all that it knows
// is in the records, a new leader goes on from it, and a rollback takes it back.
func Follow(record, parent *pb.Record, standing []*pb.BlowUp) {
	before := parent.Floats
	if isOne(before) != isOne(record.Floats) {
		before, record.Floats = asOne(before), asOne(record.Floats)
	}
	record.BlowUps = nil
	for _, b := range standing {
		record.BlowUps = append(record.BlowUps, proto.CloneOf(b))
	}
	var last *pb.BlowUp
	if n := len(record.BlowUps); n > 0 {
		last = record.BlowUps[n-1]
	}
	var gained []string
	var growth int64 // in the regions of last
	for _, now := range record.Floats {
		i := slices.IndexFunc(before, func(f *pb.Floats) bool { return f.Name == now.Name })
		if i < 0 || before[i].Values == 0 {
			continue // what a new region starts with is its mask
		}
		alike := before[i].Values == now.Values && parent.Size == record.Size
		if gains(before[i], now, alike) {
			gained = append(gained, now.Name)
		}
		if alike && slices.Contains(last.GetRegions(), now.Name) {
			growth += now.Nonfinite - before[i].Nonfinite
		}
	}
	if last != nil {
		last.Retreated = last.Retreated || growth < 0
	}
	unknown := slices.DeleteFunc(slices.Clone(gained), func(name string) bool { return slices.Contains(last.GetRegions(), name) })
	separate := last == nil || last.Retreated || len(unknown) > 0 && last.Quiet >= settledAfter && growth == 0
	switch {
	case len(gained) > 0 && separate && len(standing) < maxBlowUps:
		record.BlowUps = append(record.BlowUps, &pb.BlowUp{Id: record.Id, Step: record.Step, Clean: parent.Id, CleanStep: parent.Step, Regions: gained})
	case last == nil:
	case len(gained) > 0 || growth > 0:
		last.Regions, last.Quiet = append(last.Regions, unknown...), 0
	default:
		last.Quiet = min(last.Quiet+1, settledAfter)
	}
}

// gains reports whether a region has gained, and notes in now whether its count varies.
// A fixed mask gains by a single value. One that varies, or is laid out anew and so is
// not alike, gains only when half of the fewest finite values that it ever had are gone.
func gains(before, now *pb.Floats, alike bool) bool {
	worst := max(before.Worst, share(before))
	exact := alike || before.Nonfinite == 0
	if now.Varies = before.Varies || exact && now.Nonfinite != before.Nonfinite; now.Varies {
		now.Worst = max(worst, share(now))
	}
	if exact && !before.Varies {
		return now.Nonfinite > before.Nonfinite
	}
	return 1-share(now) < (1-worst)/2
}

func share(f *pb.Floats) float64 { return float64(f.Nonfinite) / float64(max(f.Values, 1)) }

func isOne(all []*pb.Floats) bool { return len(all) == 1 && all[0].Name == "" }

func asOne(all []*pb.Floats) []*pb.Floats {
	if isOne(all) {
		return all
	}
	t := tally{}
	t.addAll(all)
	return t.list(true)
}

// Describe says where and when a blow-up began, in under 120 characters.
func Describe(b *pb.BlowUp) string {
	where := "a float region"
	if b.Regions[0] != "" {
		where = fmt.Sprintf(`region "%.40s"`, b.Regions[0])
	}
	if len(b.Regions) > 1 {
		where += fmt.Sprintf(" and %d more", len(b.Regions)-1)
	}
	return fmt.Sprintf("%s gained NaNs or infinities by step %d", where, b.Step)
}

// Explain is Describe, with what was done about it and what a user can do.
func Explain(b *pb.BlowUp) string {
	return fmt.Sprintf("%s; the checkpoint before, of step %d, is pinned. `kedge rollback %d` goes back to it; if nothing is wrong, `kedge unpin %[3]d`",
		Describe(b), b.CleanStep, b.Clean)
}
