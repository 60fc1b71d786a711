package copies

import (
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/versions"
)

// LearnVersions completes the records of earlier releases from what the nodes found on their disks.
func (c *Copies) LearnVersions() {
	for _, k := range c.cat.Checkpoints {
		if !versions.Missing(k.Record) {
			continue
		}
		if found := versionsHeld(k.Record, c.copies); found != nil {
			c.term.Log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Named_{Named: &pb.Upkeep_Named{Id: k.Record.Id, Versions: found}}}))
		}
	}
}

func versionsHeld(record *pb.Record, copies map[uint64][]Held) *pb.Versions {
	for _, b := range record.Bundles {
		for _, h := range copies[b.Id] {
			if h.Versions != nil {
				return h.Versions
			}
		}
	}
	return nil
}
