package coordinator

import (
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/versions"
)

// versionsFromCopies returns the entries that complete the records of earlier releases from what the nodes found on their disks.
func versionsFromCopies(cat catalog.Catalog, copies map[uint64][]held) (entries []*pb.Entry) {
	for _, k := range cat.Checkpoints {
		if !versions.Missing(k.Record) {
			continue
		}
		if found := versionsHeld(k.Record, copies); found != nil {
			entries = append(entries, catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Named_{Named: &pb.Upkeep_Named{Id: k.Record.Id, Versions: found}}}))
		}
	}
	return entries
}

func versionsHeld(record *pb.Record, copies map[uint64][]held) *pb.Versions {
	for _, b := range record.Bundles {
		for _, h := range copies[b.Id] {
			if h.Versions != nil {
				return h.Versions
			}
		}
	}
	return nil
}
