package epoch

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// follow gives an archive's entry the source's gaps, and has it pass over what the source's job does not descend from.
// So neither a restore nor a step leads to work that the job has left.
func (a *Archive) follow(ctx context.Context, entry *pb.Ledger, source ledger.Past) error {
	log, manifests := source.Log, map[uint64]*pb.Record{}
	if source.Head != nil {
		manifests[source.Head.Id] = source.Head
	}
	line, rejoined, history := source.Descent(), log.Rejoined(), catalog.New(log, manifests).History()
	entry.Floor = 0
	for _, d := range slices.Backward(entry.Durable) {
		record, err := a.outline(ctx, entry, d)
		if err != nil {
			return err
		}
		// Some checkpoints are left with no gap, as those from after a backup that was put back. The source marks them for as long as it has them.
		marked := d.PassedOver && !catalog.HasAllGaps(log) || record != nil && history.Foreign(record)
		if i, isListed := slices.BinarySearchFunc(log.Durable, d, byID); isListed {
			marked = log.Durable[i].PassedOver
		}
		own := line.Descends(d.Id, record.GetStep()) && (!marked || rejoined(d.Id))
		if own && record != nil {
			line.Add(d.Id, record.Step, record.Versions)
		}
		if d.PassedOver = !own && !slices.Contains(a.Chosen, d.Id); !d.PassedOver {
			entry.Floor = max(entry.Floor, d.Id)
		}
	}
	entry.Gaps = gapsFor(entry, log)
	return nil
}

// gapsFor returns gaps that account for every mark of an archive's entry. A job that is started there goes by them alone.
func gapsFor(entry, source *pb.Ledger) (gaps []*pb.Gap) {
	if source.ResetAt != 0 {
		gaps = append(gaps, &pb.Gap{Before: source.ResetAt + 1})
	}
	for _, g := range source.Gaps {
		if g.Before > source.ResetAt {
			gaps = append(gaps, &pb.Gap{After: g.After, Before: g.Before, Ancestors: g.Ancestors})
		}
	}
	descends := func(id uint64) bool { return (&pb.Ledger{Gaps: gaps}).Descent(nil).Descends(id, 0) }
	if entry.Floor != 0 && !descends(entry.Floor) { // a branch from work that was left is a rollback to it
		gaps = append(gaps, &pb.Gap{After: entry.Floor, Before: ledger.LastID(source.Epoch) + 1})
	}
	for _, d := range slices.Backward(entry.Durable) {
		if d.PassedOver && descends(d.Id) {
			gaps = passOver(gaps, d.Id)
		}
	}
	return gaps
}

// passOver takes one checkpoint out of a job's descent, and changes that of no other. A gap is void if a later one begins within it,
// so the new one takes in the gap that leads to the checkpoint, and those that lead on from it.
func passOver(gaps []*pb.Gap, id uint64) []*pb.Gap {
	after := id - 1
	for _, g := range gaps {
		if g.Before == id {
			after = min(after, g.After)
		}
	}
	for _, g := range gaps {
		if g.After == id {
			g.After = after
		}
	}
	if slices.ContainsFunc(gaps, func(g *pb.Gap) bool { return g.Before == id+1 }) {
		return gaps
	}
	return append(gaps, &pb.Gap{After: after, Before: id + 1})
}

// outline returns an archived checkpoint's record without its long lists, or nil if that cannot be read.
func (a *Archive) outline(ctx context.Context, entry *pb.Ledger, d *pb.DurableEntry) (*pb.Record, error) {
	if record := a.outlines[d.Id]; record != nil {
		return record, nil
	}
	record, err := ledger.FindListed(ctx, a.Store, entry, d)
	if record != nil {
		record.Bundles, record.Atlas, record.Floats = nil, nil, nil
		a.outlines[d.Id] = record
	}
	return record, err
}
