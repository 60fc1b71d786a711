package memos

import (
	"context"
	"encoding/binary"
	"os"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

// fetchPatience is how long a rank waits for its memo while no byte of any arrives.
const fetchPatience = 15 * time.Second

// Rank is one connection's part. It implements snapshot.Memoizer.
type Rank struct {
	shelf      *Shelf
	run        uint64
	rank, size uint32

	of      pb.MemoKey // the set-up that is under way; zero if it may not be remembered
	offered pb.MemoKey // the set of the memo on which the rank has yet to vote, or zero
	draft   *tier.Memo
}

// Seat returns the part of a rank that has connected.
func (s *Shelf) Seat(hello snapshot.Hello) *Rank {
	run := transfer.RunOf(hello.Run)
	return &Rank{shelf: s, run: binary.LittleEndian.Uint64(run[:]), rank: hello.Rank, size: hello.Size}
}

func none(why string) error { return errcode.New(errcode.Lost, "%s", why) }

// Begin implements snapshot.Memoizer.
func (k *Rank) Begin(ctx context.Context, setUp snapshot.SetUp, computing bool) (*os.File, error) {
	s := k.shelf
	s.Lock()
	defer s.Unlock()
	k.Leave()
	if setUp.Launch < s.stamp { // or the last `kedge run` had a clock that was ahead, and then the other ranks need this vote
		k.of = pb.MemoKey{Launch: setUp.Launch, Run: k.run, Ordinal: setUp.Ordinal, Size: k.size}
		k.vote(false)
		k.of = pb.MemoKey{}
		return nil, none("a later launch has begun")
	}
	k.enter(setUp)
	var file *os.File
	var err error
	if !computing {
		if file, err = k.find(ctx); err == nil {
			return file, nil
		} else if s.votes[k.of].GetLacking() || k.verdict() != nil { // the memo may have gone because of that
			err = none("another rank could not recall its own")
		}
		k.vote(false)
	}
	k.makeWay()
	return nil, err
}

// enter notes that the rank has begun a set-up. Only the first program of a launch has memos, since nothing shows
// which of a script's programs a relaunch will begin with. Those of one script may all have the same run ID.
func (k *Rank) enter(setUp snapshot.SetUp) {
	s := k.shelf
	s.raiseFloor(setUp.Floor)
	if setUp.Launch > s.stamp {
		s.launch = newLaunch(setUp.Launch, k.run)
		for _, m := range s.memos {
			m.SetOwn(false)
		}
		s.Notify()
	}
	again := setUp.Ordinal == 0 && s.begun[k.rank]
	if s.begun[k.rank] = true; again || k.run != s.run {
		s.raiseFloor(setUp.Launch + 1)
	}
	k.of = pb.MemoKey{Launch: setUp.Launch, Run: k.run, Ordinal: setUp.Ordinal, Size: k.size}
}

// makeWay drops what the set-up that is being computed replaces.
func (k *Rank) makeWay() {
	k.shelf.dropIf(func(set pb.MemoKey) bool { return set.Launch < k.of.Launch && set.Ordinal >= k.of.Ordinal })
}

// candidate returns the set that the rank may recall, or nil.
func (k *Rank) candidate() *pb.MemoSet {
	for _, set := range k.shelf.whole {
		earlier := set.Launch < k.of.Launch && set.Launch >= k.shelf.floor
		if earlier && set.Ordinal == k.of.Ordinal && set.Size == k.size {
			return set
		}
	}
	return nil
}

// find returns the rank's memo, from another node if need be.
func (k *Rank) find(ctx context.Context) (*os.File, error) {
	s, set := k.shelf, k.candidate()
	if set == nil {
		return nil, none("the nodes have no whole set of it from an earlier launch")
	}
	n := name{set.Key(), k.rank}
	if s.held(n) == nil {
		k.awaitFetch(ctx, n)
	}
	m := s.held(n)
	if m == nil {
		return nil, none("node " + s.Name + " could not fetch it: " + s.tries[n].why())
	}
	file, err := m.Open()
	if err != nil {
		return nil, none(err.Error())
	}
	m.SetOwn(true)
	k.offered = n.set
	return file, nil
}

func (k *Rank) awaitFetch(ctx context.Context, n name) {
	s, wanted := k.shelf, k.shelf.wanted
	if s.tries[n].ended() {
		delete(s.tries, n)
	}
	wanted[k.rank] = true
	defer delete(wanted, k.rank)
	s.startFetches()
	s.Notify()
	settled := func() bool {
		verdict := k.verdict()
		return s.held(n) != nil || s.tries[n].ended() || k.candidate().Key() != n.set || verdict != nil
	}
	for before := int64(-1); !settled() && ctx.Err() == nil && before != s.fetched.Load(); {
		before = s.fetched.Load()
		_ = s.AwaitFor(ctx, fetchPatience, settled)
	}
}

// vote replaces the node's vote, since reports share it.
func (k *Rank) vote(verified bool) {
	s := k.shelf
	old := s.votes[k.of]
	next := &pb.MemoVote{Of: k.of.Set(), Set: k.offered.Set(), Verified: old.GetVerified(), Lacking: old.GetLacking()}
	if differs := old != nil && old.Set.Key() != k.offered; !verified || differs {
		next.Lacking = true
	} else {
		next.Verified++
	}
	s.votes[k.of], k.offered = next, pb.MemoKey{}
	s.keepRefusals()
	s.Notify()
}

func (k *Rank) verdict() *pb.MemoVerdict {
	verdicts := k.shelf.Orders.Memos.GetVerdicts()
	if i := slices.IndexFunc(verdicts, func(v *pb.MemoVerdict) bool { return v.Of.Key() == k.of }); i >= 0 {
		return verdicts[i]
	}
	return nil
}

var errNoSetUp = errcode.New(errcode.NoAgent, "the agent was restarted during the set-up; start the program again")

// Vote implements snapshot.Memoizer. One rank that lacks its memo decides for all, so it need not wait.
func (k *Rank) Vote(ctx context.Context, verified bool) (recalled bool, err error) {
	s := k.shelf
	s.Lock()
	defer s.Unlock()
	if k.offered == (pb.MemoKey{}) {
		return false, errNoSetUp
	}
	k.vote(verified)
	err = s.Await(ctx, func() bool { return s.stamp != k.of.Launch || s.votes[k.of].GetLacking() || k.verdict() != nil })
	if err == nil && s.stamp != k.of.Launch {
		err = errcode.New(errcode.Replaced, "the job has been launched again; exit")
	}
	if err != nil {
		return false, err
	}
	if recalled = !s.votes[k.of].GetLacking() && k.verdict().GetRecalled(); !recalled {
		k.makeWay()
	}
	return recalled, nil
}

// Grow implements snapshot.Memoizer.
func (k *Rank) Grow(bytes int64) (_ *os.File, err error) {
	s := k.shelf
	s.Lock()
	obsolete := k.of.Launch == 0 || k.of.Launch < s.floor
	s.Unlock()
	if obsolete {
		return nil, none("only the first program of a launch is remembered, and only until it closes Kedge or the job is rolled back")
	}
	if k.draft == nil {
		if k.draft, err = s.pool.Memos.New(); err != nil {
			return nil, err
		}
		k.draft.SetOwn(true)
	}
	if err = k.draft.Grow(bytes); err != nil {
		k.draft.Drop()
		s.Log.Info("a set-up is not remembered", "rank", k.rank, "error", err)
		return nil, err
	}
	return k.draft.Open()
}

// Keep implements snapshot.Memoizer.
func (k *Rank) Keep(bytes int64) error {
	s, m := k.shelf, k.draft
	if k.draft = nil; bytes == 0 {
		m.Drop()
		return nil
	} else if m == nil {
		return errNoSetUp
	} else if err := m.Seal(bytes); err != nil {
		m.Drop()
		return err
	}
	s.Lock()
	defer s.Unlock()
	s.put(name{k.of, k.rank}, m)
	s.Notify()
	return nil
}

// Forget implements snapshot.Memoizer.
func (k *Rank) Forget(ctx context.Context, launch uint64) error {
	s := k.shelf
	s.Lock()
	defer s.Unlock()
	s.raiseFloor(launch + 1)
	return s.Await(ctx, func() bool { return s.Orders.Memos.GetFloor() > launch })
}

// Leave ends the set-up that is under way, if any. The caller holds the board's lock.
func (k *Rank) Leave() {
	if k.offered != (pb.MemoKey{}) {
		k.vote(false)
	}
	k.draft.Drop()
	k.draft, k.of = nil, pb.MemoKey{}
}
