package snapshot

import (
	"context"
	"sync"
	"time"
)

const (
	// A rank keeps eight mappings; these must not push out those in use.
	maxPrepared = 4
	// A rank that is frozen, or in a long snapshot, cannot hold buffers for ever.
	mappingTimeout = 30 * time.Second
)

// preparation is a rank's request for buffers. Its context ends with the next.
type preparation struct {
	ctx           context.Context
	bytes, growth int64
}

// Grower is a Rank whose buffer can grow before its state does.
type Grower interface {
	// GrowAhead waits until the buffer is idle, and reports whether it has made room for more such growth.
	GrowAhead(ctx context.Context, bytes, growth int64) bool
}

// serveSide answers the rank's helper thread until the side socket closes.
func (s *session) serveSide(connected context.Context) {
	wanted, mapped := make(chan preparation, 1), make(chan struct{}, 1)
	var preparer sync.WaitGroup
	preparer.Go(func() {
		for p := range wanted {
			s.prepare(connected, p, mapped)
			if s.growAhead(p) {
				s.prepare(connected, p, mapped)
			}
		}
	})
	defer preparer.Wait()
	defer close(wanted)
	outdate := func() {}
	defer func() { outdate() }()
	for {
		m, err := receive(s.side)
		m.close()
		switch {
		case err != nil:
			return
		case m.kind == kindEnded:
			offer(s.ended, struct{}{})
		case m.kind == kindVouch:
			s.vouch(m.arg[0])
		case m.kind == kindMapped:
			offer(mapped, struct{}{})
		case m.kind == kindPrepare:
			outdate()
			discard(wanted)
			ctx, cancel := context.WithCancel(connected)
			outdate = cancel
			wanted <- preparation{ctx, int64(min(m.arg[0], maxBytes)), int64(min(m.arg[1], maxBytes))}
		}
	}
}

// growAhead comes after the buffers for the present size, since a call may need those first.
func (s *session) growAhead(p preparation) bool {
	rank, can := s.rank.(Grower)
	return can && p.growth > 0 && p.ctx.Err() == nil && rank.GrowAhead(p.ctx, p.bytes, p.growth)
}

// discard empties a channel that holds one value at most.
func discard[T any](channel <-chan T) {
	select {
	case <-channel:
	default:
	}
}

// offer sends value, unless the channel already holds one.
func offer[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

// prepare sends the rank its likely buffers, and holds them until it has mapped them.
func (s *session) prepare(connected context.Context, p preparation, mapped <-chan struct{}) {
	buffers, release := s.rank.Prepare(connected, p.bytes)
	defer release()
	discard(mapped) // came late for the previous buffers
	// A call that comes before the pages exist can then take a buffer all the same.
	buffers = buffers[:min(len(buffers), maxPrepared)]
	for _, b := range buffers {
		sendBuffer(s.side, message{kind: kindBuffer}, b)
	}
	for _, b := range buffers {
		err := b.Allocated(p.ctx)
		if p.ctx.Err() != nil {
			return
		}
		if err == nil {
			send(s.side, message{kind: kindAllocated, arg: [4]uint64{b.ID()}})
		}
	}
	send(s.side, message{kind: kindPrepared})
	select {
	case <-mapped:
	case <-p.ctx.Done():
	case <-time.After(mappingTimeout):
	}
}

// answerNewJob takes the first touch of a new job's buffer, which may cost ten copies, out of its first pause.
// The buffer goes with the answer, so that the rank can take it at once. A restart does not wait for
// one: that would be paid for at every failure.
func (s *session) answerNewJob(r request) {
	answer := message{kind: kindReply, id: r.id, code: codeNone, text: [3]string{"the job has no checkpoint yet"}}
	if bytes := int64(min(r.arg[0], maxBytes)); bytes > 0 {
		buffers, release := s.rank.Prepare(r.ctx, bytes)
		defer release()
		// The first checkpoint reports a failure.
		if len(buffers) > 0 && buffers[0].Allocated(r.ctx) == nil {
			sendBuffer(s.conn, answer, buffers[0])
			return
		}
	}
	send(s.conn, answer)
}
