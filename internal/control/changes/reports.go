package changes

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// Reporter is what a node has told the leader in one session.
type Reporter struct {
	told    map[uint64]*told // by bundle
	records []uint64
	count   uint64 // of messages
}

type told struct {
	holding *pb.Holding
	in      uint64 // the last message that had it
}

// Shorten takes the copies and records out of up, and puts in how they have changed. Up must be the next message to go.
func (r *Reporter) Shorten(up *pb.Up) {
	if r.count++; r.told == nil {
		r.told = map[uint64]*told{}
	}
	records := rising(up.Records)
	c, listed := &pb.UpChanges{Records: between(r.records, records)}, 0
	for _, h := range up.Report.Holdings {
		t := r.told[h.Bundle]
		if t == nil {
			t = &told{}
			r.told[h.Bundle] = t
		}
		if t.holding != h && !proto.Equal(t.holding, h) {
			c.Held = append(c.Held, h)
		}
		if t.holding = h; t.in != r.count {
			t.in, listed = r.count, listed+1
		}
	}
	if listed < len(r.told) {
		for bundle, t := range r.told {
			if t.in != r.count {
				c.Dropped = append(c.Dropped, bundle)
				delete(r.told, bundle)
			}
		}
		slices.Sort(c.Dropped)
	}
	r.records, up.Changes, up.Report.Holdings, up.Records = records, c, nil, nil
}

// Picture is what the leader has been told by a node in one session.
type Picture struct {
	holdings []*pb.Holding // by rising bundle
	records  []uint64
}

// Holdings returns the node's copies. The list is good until the next Take.
func (p *Picture) Holdings() []*pb.Holding { return p.holdings }

// Records returns the IDs of the node's records, rising.
func (p *Picture) Records() []uint64 { return p.records }

// Holding returns the node's copy of a bundle, or nil.
func (p *Picture) Holding(bundle uint64) *pb.Holding {
	if i, found := p.find(bundle); found {
		return p.holdings[i]
	}
	return nil
}

func (p *Picture) find(bundle uint64) (int, bool) {
	return slices.BinarySearchFunc(p.holdings, bundle, func(h *pb.Holding, bundle uint64) int { return cmp.Compare(h.Bundle, bundle) })
}

// Take takes in the session's next message, whether it is shortened or whole, and returns what has changed.
func (p *Picture) Take(up *pb.Up) *pb.UpChanges {
	c := up.Changes
	if c == nil {
		c = p.changesTo(up)
	}
	for _, bundle := range c.Dropped {
		if i, found := p.find(bundle); found {
			p.holdings = slices.Delete(p.holdings, i, i+1)
		}
	}
	for _, h := range c.Held {
		if i, found := p.find(h.Bundle); found {
			p.holdings[i] = h
		} else {
			p.holdings = slices.Insert(p.holdings, i, h)
		}
	}
	p.records = Apply(p.records, c.Records)
	return c
}

func (p *Picture) changesTo(whole *pb.Up) *pb.UpChanges {
	var r Reporter
	r.Shorten(&pb.Up{Report: &pb.Report{Holdings: p.holdings}, Records: p.records})
	next := &pb.Up{Report: &pb.Report{Holdings: whole.Report.GetHoldings()}, Records: whole.Records}
	r.Shorten(next)
	return next.Changes
}
