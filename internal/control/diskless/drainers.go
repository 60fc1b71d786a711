package diskless

import "halyard.example/kedge/internal/format/pb"

// Drainers says which holder drains each bundle of a checkpoint, and so keeps its one copy. That is the owner, unless it has taken so many
// copies that it lacks the room. It follows from the record alone, so that no two leaders' drops can cross.
type Drainers struct {
	of     *pb.Record
	handed map[uint64]bool // bundles that the first partner drains
}

// Of returns the name of b's, or "" if it has no holder.
func (d *Drainers) Of(record *pb.Record, b *pb.Bundle, copies int) string {
	if d.of != record {
		d.of, d.handed = record, handOver(record, copies)
	}
	if d.handed[b.Id] {
		return b.Holders[1]
	} else if len(b.Holders) > 0 {
		return b.Holders[0]
	}
	return ""
}

// handOver counts each node's peak in bytes before compression, so a buffer counts usualRatio times.
func handOver(record *pb.Record, copies int) map[uint64]bool {
	own, held, largest := map[string]int64{}, map[string]int64{}, int64(0)
	for _, b := range record.Bundles {
		for i, name := range b.Holders[:min(len(b.Holders), copies)] {
			if held[name] += b.Bytes; i == 0 {
				own[name] += b.Bytes
				largest = max(largest, own[name])
			}
		}
	}
	peakOf := func(own, held int64) int64 { return max(usualRatio*own, held) + held + own }
	peak := map[string]int64{}
	for name := range held {
		peak[name] = peakOf(own[name], held[name])
	}
	even, handed := peakOf(largest, int64(copies)*largest), map[uint64]bool{}
	for _, b := range record.Bundles {
		if len(b.Holders) < 2 {
			continue
		}
		if owner, partner := b.Holders[0], b.Holders[1]; peak[owner] > even && peak[partner]+b.Bytes < peak[owner] {
			handed[b.Id] = true
			peak[owner], peak[partner] = peak[owner]-b.Bytes, peak[partner]+b.Bytes
		}
	}
	return handed
}
