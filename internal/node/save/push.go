package save

import (
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/node/affinity"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/transfer"
)

// leastStreams keep a link busy while one of them waits for its core.
const leastStreams = 2

// sender hands a draft's chunks to the streams of one push, as they become ready.
type sender struct {
	*Draft
	out     *transfer.Push
	streams errgroup.Group

	// The draft's lock guards these.
	queue   sched.Queue[transfer.Outgoing]
	queued  int // of the draft's ready chunks
	started int
}

// stream returns once the partner has every chunk.
func (d *Draft) stream(out *transfer.Push) error {
	s := &sender{Draft: d, out: out}
	d.mu.Lock()
	s.start()
	d.mu.Unlock()
	return s.streams.Wait()
}

func (s *sender) start() {
	s.started++
	s.streams.Go(func() error {
		w := s.saver.Sched.Sending.Join(affinity.Anywhere)
		defer w.Leave()
		err := s.out.Stream(w, func() (transfer.Outgoing, bool) { return s.next(w.NumaNode()) })
		if err != nil {
			s.out.Fail(err)
		}
		return err
	})
}

// next starts another stream if there is a chunk and a core for it.
func (s *sender) next(numaNode int) (_ transfer.Outgoing, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.grown.Await(s.out.Life, &s.mu, func() bool { return s.queue.Len() > 0 || s.queued < len(s.ready) || s.index != nil })
	for ; s.queued < len(s.ready); s.queued++ {
		s.queue.Add(s.ready[s.queued].numaNode, s.ready[s.queued].Outgoing)
	}
	if err != nil || s.queue.Len() == 0 {
		return transfer.Outgoing{}, false
	}
	for s.started < min(len(s.ready), s.wanted()) {
		s.start()
	}
	return s.queue.Take(numaNode), true
}

// wanted returns how many streams the push should have. A full node has as many on each core, since its job waits for the core with the most work.
func (s *sender) wanted() int {
	on, state := s.saver.Sched, s.admitted.Load()
	usual := max(leastStreams, on.Streams(state))
	if on.Full() {
		return usual
	}
	return min(s.saver.Habits.Streams(usual, s.expected(s.raw, s.stored)), on.Need(state).Workers())
}

// expected returns the bytes to send in all, if those that are yet to be compressed shrink as the rest have.
func (d *Draft) expected(raw, stored int64) int64 {
	return stored + int64(float64(d.admitted.Load()-raw)*float64(stored+1)/float64(raw+1))
}
