package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// HasAllGaps reports whether a log tells of every checkpoint that its job has ever passed over.
func HasAllGaps(entry *pb.Ledger) bool {
	fromItsStart := len(entry.Epochs) > 0 && entry.Epochs[0].Number == 0 && len(entry.ArchiveOf) == 0
	return fromItsStart && len(entry.Gaps) < keptNotices && !entry.Recovered.GetPins()
}

// replaced returns the checkpoints whose steps the job has taken back with KEDGE_REPLACE. No gap holds those.
func (c Catalog) replaced() map[uint64]bool {
	replaced, abandoned := map[uint64]bool{}, c.Abandoned()
	var line *pb.Descent
	for _, k := range slices.Backward(c.Checkpoints) {
		switch r := k.Record; {
		case Unread(k) || !k.Saved() || abandoned(k):
		case line == nil:
			line = new(pb.Ledger).Descent(r)
		case !line.Replaced(r.Id, r.Step):
			line.Add(r.Id, r.Step, r.Versions)
		default:
			replaced[r.Id] = true
		}
	}
	return replaced
}
