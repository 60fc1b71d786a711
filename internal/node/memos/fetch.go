package memos

import (
	"errors"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/node/transfer"
)

const (
	// urgentFetchers fill a link. Copies for a partner have one fetcher, since nothing waits for them.
	urgentFetchers = 4
	// retryAfter is for a copy that has failed on its way. One that found no room, or has had to give it up, is not fetched again.
	retryAfter = 30 * time.Second
)

// fetching is what a node knows of the memos that the leader has told it to read.
type fetching struct {
	tries    map[name]*try
	fetchers int
	fetched  atomic.Int64 // bytes
}

// try is the latest fetch of one memo.
type try struct {
	address string
	endedAt time.Time
	err     error
}

func (t *try) ended() bool { return t != nil && !t.endedAt.IsZero() }

func (t *try) why() string {
	switch {
	case !t.ended():
		return "no other node has given it in time"
	case t.err != nil:
		return t.err.Error()
	}
	return tier.ErrMemoGone.Error()
}

// isDue reports whether a fetch from address may start.
func (t *try) isDue(address string) bool {
	failedOnItsWay := t.ended() && t.err != nil && !errors.Is(t.err, tier.ErrFull)
	return t == nil || failedOnItsWay && (address != t.address || time.Since(t.endedAt) >= retryAfter)
}

// nextFetch returns nil if there is nothing for so many fetchers to do. The leader lists the urgent orders first.
func (s *Shelf) nextFetch(fetchers int) (*pb.MemoFetch, name) {
	for _, order := range s.Orders.MemoFetches {
		if fetchers > urgentFetchers || fetchers > 1 && !order.Urgent {
			break
		}
		for rank := range ranks.All(order.Ranks) {
			if n := (name{order.Set.Key(), rank}); s.held(n) == nil && !s.isObsolete(n.set) && s.tries[n].isDue(order.DataAddress) {
				return order, n
			}
		}
	}
	return nil, name{}
}

func (s *Shelf) startFetches() {
	for order, n := s.nextFetch(s.fetchers + 1); order != nil; order, n = s.nextFetch(s.fetchers + 1) {
		t := &try{address: order.DataAddress}
		s.tries[n] = t
		s.fetchers++
		go func() {
			m, err := s.fetch(order, n)
			s.Lock()
			defer s.Unlock()
			if t.endedAt, t.err = time.Now(), err; err == nil {
				s.put(n, m)
			} else {
				m.Drop()
				s.Log.Info("a remembered set-up was not fetched", "rank", n.rank, "error", err)
				time.AfterFunc(retryAfter, s.retry)
			}
			s.fetchers--
			s.startFetches()
			if s.Wake.Fire(); s.fetchers == 0 {
				s.Notify()
			}
		}()
	}
}

// retry does not wait for orders, which a job that is between checkpoints does not get.
func (s *Shelf) retry() {
	s.Lock()
	defer s.Unlock()
	if s.Life.Err() == nil {
		s.startFetches()
	}
}

// fetch may return a memo even if it fails.
func (s *Shelf) fetch(order *pb.MemoFetch, n name) (*tier.Memo, error) {
	m, err := s.pool.Memos.New()
	if err != nil {
		return nil, err
	}
	m.SetOwn(order.Urgent)
	room, release, err := s.pool.Rooms.Take()
	if err != nil {
		return m, err
	}
	defer release()
	bytes := int64(1) // until the holder has said
	for ref, at := (bundle.Ref{Rank: n.rank}), int64(0); at < bytes; ref.Chunk, at = ref.Chunk+1, at+bundle.ChunkBytes {
		if !order.Urgent {
			s.Sched.Restoring.GiveWay(s.Life)
		}
		var chunk []byte
		if chunk, bytes, err = s.Peers.ReadMemo(s.Life, order.DataAddress, n.set, ref, room); err != nil {
			return m, err
		}
		if err = m.Grow(bytes); err != nil {
			return m, err
		}
		if _, err = m.WriteAt(chunk, at); err != nil {
			return m, tier.ErrMemoGone
		}
		s.fetched.Add(int64(len(chunk)))
	}
	return m, m.Seal(bytes)
}

// ReadMemo implements transfer.MemoHolder.
func (s *Shelf) ReadMemo(set pb.MemoKey, ref bundle.Ref) (chunk []byte, bytes int64, release func(), err error) {
	s.Lock()
	m := s.memos[name{set, ref.Rank}]
	s.Unlock()
	if m != nil {
		bytes, _ = m.Held()
	}
	if bytes <= int64(ref.Chunk)*bundle.ChunkBytes {
		return nil, 0, nil, transfer.ErrMissing
	}
	room, release, err := s.pool.Rooms.Take()
	if err != nil {
		return nil, 0, nil, err
	}
	offset, length := bundle.Extent(bytes, ref.Chunk)
	if _, err := m.ReadAt(room[:length], offset); err != nil {
		release()
		return nil, 0, nil, transfer.ErrMissing
	}
	return room[:length], bytes, release, nil
}
