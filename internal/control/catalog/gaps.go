package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// keptGaps is how many gaps below the floor are remembered. No restore goes there,
// but a node may yet return with the record of a pin, which would be drained.
const keptGaps = 1024

// HasGap reports whether gaps lists g.
func HasGap(gaps []*pb.Gap, g *pb.Gap) bool {
	return slices.ContainsFunc(gaps, func(other *pb.Gap) bool { return other.After == g.After && other.Before == g.Before })
}

// Unknown returns those of gaps that entry lacks, and that no reset has made moot.
func Unknown(entry *pb.Ledger, gaps []*pb.Gap) (unknown []*pb.Gap) {
	for _, g := range gaps {
		if g.Before > entry.ResetAt && !HasGap(entry.Gaps, g) && !HasGap(unknown, g) {
			unknown = append(unknown, g)
		}
	}
	return unknown
}

// gapsFor returns what a new record must carry: all that the job has passed over,
// as far as the store log does not say so yet.
func (c Catalog) gapsFor(record *pb.Record, branches bool) []*pb.Gap {
	gaps := slices.Clone(c.UnstoredGaps)
	for _, k := range c.Checkpoints {
		if !k.Saved {
			gaps = append(gaps, k.Record.Gaps...)
		}
	}
	if branches && record.Parent+1 < record.Id {
		gaps = append(gaps, &pb.Gap{After: record.Parent, Before: record.Id})
	}
	if record.Pin {
		gaps = append(gaps, pinOf(record))
	}
	return Unknown(c.Stored, gaps)
}

func pinOf(record *pb.Record) *pb.Gap {
	return &pb.Gap{After: record.Id, Before: record.Id, RunId: record.RunId, Seq: record.Seq}
}

// MissingPins returns the pins of earlier epochs of which this one has seen no record.
func (c Catalog) MissingPins() (missing []*pb.Gap) {
	for _, g := range c.Next.Gaps {
		if id := g.Before; g.RunId != "" && EpochOf(id) < c.Epoch() && c.Find(id) == nil && !slices.Contains(c.Collected, id) &&
			(c.Pinned(id) || !slices.Contains(c.Next.Unpinned, id)) {
			missing = append(missing, g)
		}
	}
	return missing
}

// passOver takes in gaps for good.
func (c Catalog) passOver(gaps []*pb.Gap) {
	if gaps = Unknown(c.Next, gaps); len(gaps) == 0 {
		return
	}
	c.Next.Gaps, c.UnstoredGaps = append(c.Next.Gaps, gaps...), append(c.UnstoredGaps, gaps...)
	c.NextChanged, c.Unwitnessed = true, true
	for _, k := range c.Checkpoints {
		k.PassedOver = k.PassedOver || InGap(gaps, k.Record.Id)
	}
}

// descendFrom takes in the gaps of a record that its run is about to hear of.
func (c Catalog) descendFrom(record *pb.Record) {
	c.passOver(record.Gaps)
	if c.Unwitnessed && c.WithheldFrom == 0 && len(Unknown(c.Stored, record.Gaps)) > 0 {
		c.WithheldFrom = record.Id
	}
}

// Withheld reports whether nobody may hear of checkpoint id yet, because a later
// epoch could still miss what it has passed over.
func (c Catalog) Withheld(id uint64) bool { return c.WithheldFrom != 0 && id >= c.WithheldFrom }

func (c Catalog) witnessed() { c.Unwitnessed, c.WithheldFrom = false, 0 }

// InGap reports whether one of gaps passes over id.
func InGap(gaps []*pb.Gap, id uint64) bool {
	return slices.ContainsFunc(gaps, func(g *pb.Gap) bool { return g.After < id && id < g.Before })
}

// pruneGaps is called as the next store log entry is made. It keeps every gap that the store has yet to see.
func (c Catalog) pruneGaps() {
	spare := len(c.Next.Gaps) - keptGaps
	c.Next.Gaps = slices.DeleteFunc(c.Next.Gaps, func(g *pb.Gap) bool {
		spare--
		return g.Before <= c.Next.ResetAt || spare >= 0 && g.Before <= c.Next.Floor && !HasGap(c.UnstoredGaps, g)
	})
}
