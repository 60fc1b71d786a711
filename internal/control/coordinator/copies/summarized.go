package copies

import "halyard.example/kedge/internal/format/pb"

// Summaries judges the copies of summarized checkpoints. A summary does not list its bundles, so until it is expanded,
// any copy that names its call may be one of them.
type Summaries struct {
	copies *Copies
	held   map[call]int // how many live copies name each call
	listed map[call]int // how many summaries do
}

// call is how a copy names its checkpoint.
type call struct {
	run string
	seq uint64
}

func callOf(record *pb.Record) call { return call{record.RunId, record.Seq} }

// Held reports whether a live node has a copy that may be of k.
func (s Summaries) Held(k *pb.Checkpoint) bool { return s.held[callOf(k.Record)] > 0 }

// Awaited reports whether the nodes may have copies of k that nothing can judge until it is expanded.
func (s Summaries) Awaited(k *pb.Checkpoint) bool { return k.Summarized() && !k.Lost() && s.Held(k) }

// MayInclude reports whether h may be such a copy, or one of a checkpoint whose manifest is lost.
func (s Summaries) MayInclude(h *pb.Holding) bool {
	s.copies.Survey()
	return s.listed[call{h.Run, h.Seq}] > 0
}

// NoteUnreadable takes in that a summary's manifest is gone. A search finds the checkpoint again if that comes back.
func (s Summaries) NoteUnreadable(k *pb.Checkpoint) {
	s.copies.NoteFlaws(k, nil, true, "missing from the store, or damaged there; exempt the store from purges")
	s.copies.loseBy(k, 0, "no copy of its manifest verifies")
}

// touch is TouchCopies for a summary.
func (s Summaries) touch(record *pb.Record) {
	if s.held[callOf(record)] == 0 {
		return
	}
	for bundle, all := range s.copies.copies {
		for _, h := range all {
			if (call{h.Run, h.Seq}) == callOf(record) {
				h.Node.TouchCopy(bundle)
				h.Node.Touch()
			}
		}
	}
}
