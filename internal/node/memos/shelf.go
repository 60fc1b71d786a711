// Package memos keeps the set-ups that a node's ranks, and its partners' ranks, have had Kedge remember.
//
// It never looks inside a memo. The rank that recalls one verifies it, and checks that it was made for the same
// program and key (client/c/calls/memo.c). The leader's part is in control/coordinator/recall.
package memos

import (
	"maps"
	"slices"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

// name is that of one rank's memo.
type name struct {
	set  pb.MemoKey
	rank uint32
}

// Shelf is a node's memos. The board's lock guards it.
type Shelf struct {
	*board.Board
	Peers *transfer.Client // is set before any orders

	pool  *tier.Pool
	memos map[name]*tier.Memo // sealed; the pool may have taken any of them back
	whole []*pb.MemoSet       // as the leader last said
	floor uint64
	launch
	fetching
}

// launch is the latest whose ranks have begun a set-up here.
type launch struct {
	stamp, run uint64
	begun      map[uint32]bool // by rank
	wanted     map[uint32]bool // likewise
	votes      map[pb.MemoKey]*pb.MemoVote
}

func newLaunch(stamp, run uint64) launch {
	return launch{stamp: stamp, run: run, begun: map[uint32]bool{}, wanted: map[uint32]bool{}, votes: map[pb.MemoKey]*pb.MemoVote{}}
}

// New returns an empty shelf.
func New(b *board.Board, pool *tier.Pool) *Shelf {
	return &Shelf{Board: b, pool: pool, memos: map[name]*tier.Memo{}, launch: newLaunch(0, 0), fetching: fetching{tries: map[name]*try{}}}
}

// held returns nil if the memo is not here.
func (s *Shelf) held(n name) *tier.Memo {
	if m := s.memos[n]; m != nil {
		if bytes, _ := m.Held(); bytes > 0 {
			return m
		}
	}
	return nil
}

// isObsolete reports whether no launch can recall a set any more.
func (s *Shelf) isObsolete(set pb.MemoKey) bool {
	return set.Launch < s.floor || slices.ContainsFunc(s.whole, func(w *pb.MemoSet) bool { return w.Ordinal == set.Ordinal && w.Launch > set.Launch })
}

func (s *Shelf) dropIf(test func(pb.MemoKey) bool) {
	maps.DeleteFunc(s.tries, func(n name, _ *try) bool { return test(n.set) })
	for n, m := range s.memos {
		if test(n.set) {
			m.Drop()
			delete(s.memos, n)
			s.Notify()
		}
	}
}

// put takes a sealed memo.
func (s *Shelf) put(n name, m *tier.Memo) {
	if s.isObsolete(n.set) {
		m.Drop()
		return
	}
	s.memos[n].Drop()
	s.memos[n] = m
}

func (s *Shelf) raiseFloor(floor uint64) {
	if floor > s.floor {
		s.floor = floor
		s.dropIf(s.isObsolete)
		s.Notify()
	}
}

// Obey follows the board's orders. The caller holds its lock.
func (s *Shelf) Obey() {
	orders := s.Orders.Memos
	if orders == nil {
		return
	}
	if !orders.Partial || len(orders.Whole) >= len(s.whole) {
		s.whole = orders.Whole
	}
	s.raiseFloor(orders.Floor)
	s.dropIf(s.isObsolete)
	s.keepRefusals()
	s.startFetches()
}

// keepRefusals turns this node's votes against each set-up that the leader has said to compute. That leader may have
// given up waiting for the other ranks, and the next one must not come to another verdict.
func (s *Shelf) keepRefusals() {
	for _, verdict := range s.Orders.Memos.GetVerdicts() {
		if old := s.votes[verdict.Of.Key()]; old != nil && !old.Lacking && !verdict.Recalled {
			s.votes[verdict.Of.Key()] = &pb.MemoVote{Of: old.Of, Set: old.Set, Verified: old.Verified, Lacking: true}
			s.Notify()
		}
	}
}

// Report adds the memos, unless the job has never had any. The caller holds the board's lock.
func (s *Shelf) Report(report *pb.Report) {
	if s.floor == 0 {
		return
	}
	r := &pb.MemoReport{Floor: s.floor, Launch: s.stamp, Run: s.run, Wanted: ranks.Spans(slices.Collect(maps.Keys(s.wanted)))}
	all, own := map[pb.MemoKey][]uint32{}, map[pb.MemoKey][]uint32{}
	for n, m := range s.memos {
		bytes, isOwn := m.Held()
		if bytes > 0 {
			all[n.set] = append(all[n.set], n.rank)
		}
		if isOwn {
			own[n.set] = append(own[n.set], n.rank)
		}
	}
	for _, set := range slices.SortedFunc(maps.Keys(all), pb.MemoKey.Compare) {
		r.Holdings = append(r.Holdings, &pb.MemoHolding{Set: set.Set(), Ranks: ranks.Spans(all[set]), Own: ranks.Spans(own[set])})
	}
	for _, of := range slices.SortedFunc(maps.Keys(s.votes), pb.MemoKey.Compare) {
		r.Votes = append(r.Votes, s.votes[of])
	}
	report.Memos = r
}
