package catalog

import (
	"cmp"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/versions"
)

// A record takes memory for each of the job's nodes, and the store may keep a thousand. So the catalog has only a summary of an old
// checkpoint that the store has and the nodes do not. That is enough to list it, pin it and collect it. All else expands it first.

// spareBundles is how many bundles such checkpoints may have in all before the older ones are summarized, which is about 10 MB.
// A small job so keeps all its records, and can write a lost manifest again.
const spareBundles = 4096

// Spare counts the bundles that may still stay at hand, of checkpoints that are taken newest first.
type Spare int

// NewSpare returns the usual count if bundles is 0.
func NewSpare(bundles int) Spare { return Spare(cmp.Or(bundles, spareBundles)) }

// Fits reports whether a whole record can stay so. An earlier release's does until its versions are known.
func (s *Spare) Fits(record *pb.Record) bool {
	*s -= Spare(len(record.Bundles))
	return *s >= 0 || versions.Missing(record)
}

// Summary returns a copy of a whole record without the parts that grow with the nodes.
func Summary(whole *pb.Record) *pb.Record {
	record := shallow(whole)
	record.Bundles, record.Atlas, record.Summary = nil, nil, pb.SummaryOf(whole)
	return record
}

// summarize puts a new Checkpoint in the old one's place. Work that is under way on the old one keeps its bundles, as after a collection.
func (c editor) summarize(id uint64) {
	i, _ := c.cat().position(id)
	k := shallow(c.Checkpoints[i])
	k.Record = Summary(k.Record)
	c.Checkpoints[i] = k
}

func (c editor) expand(manifest *pb.Record) {
	k := c.cat().Find(manifest.Id)
	k.Record = shallow(k.Record)
	k.Record.Bundles, k.Record.Atlas, k.Record.Summary = manifest.Bundles, manifest.Atlas, nil
}
