package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/codec"
	"halyard.example/kedge/internal/node/affinity"
)

// maxShardBytes is the largest shard whose hashes fit in an index.
const maxShardBytes = bundle.MaxIndexBytes / int64(len(bundle.Hash{})) * bundle.ChunkBytes

// Receiver is one copy in the making.
type Receiver interface {
	// Put takes a chunk, whose bytes read delivers, and verifies it. It may be called from
	// several goroutines, after Close, and again for a chunk whose read has failed.
	Put(ctx context.Context, c Chunk, read func(dst []byte) error) error
	// Seal returns once the node lists the copy.
	Seal(ctx context.Context, index *bundle.Index) error
	// Unsynced follows Seal, and says why the copy is not on the disk, if it is not.
	Unsynced() error
	// Failure says why the copy will never be whole, if that is known.
	Failure() error
	// Close discards the copy, unless it was sealed.
	Close()
}

// intake is the receiving end of a push.
type intake struct {
	Receiver
	life    context.Context
	fail    context.CancelCauseFunc
	heard   atomic.Int64
	streams sync.Map // of *inflow, by number
}

// inflow is the receiving end of a stream.
type inflow struct {
	end       context.CancelFunc
	ended     chan struct{}
	delivered uint64 // chunks, over all of the stream's connections
}

var errGivenUp = errors.New("the peer gave this copy up")

// push serves a push's own connection, to its end.
func (s *session) push(ctx context.Context, f frame) error {
	offer, err := s.offer(f)
	if err != nil {
		return err
	}
	in, id := &intake{}, rand.Uint64()
	if err := s.beating(ctx, func(ctx context.Context) (err error) {
		in.Receiver, err = s.holder.Receive(ctx, offer)
		return err
	}); err != nil {
		return s.reply(nil, err)
	}
	defer in.Close()
	in.life, in.fail = context.WithCancelCause(ctx)
	defer in.fail(errGivenUp)
	s.pushes.Store(id, in)
	defer s.pushes.Delete(id)
	if err := s.send(frame{Kind: replyOK, ID: id}, nil); err != nil {
		return err
	}
	indexes, closed := make(chan *bundle.Index, 1), make(chan struct{})
	s.socket.patience = 0
	go func() {
		defer close(closed)
		in.fail(s.readSeal(indexes))
	}()
	err = s.beating(in.life, func(ctx context.Context) error { return s.seal(ctx, in, indexes) })
	if s.reply(nil, err) == nil && err == nil && s.reply(nil, in.Unsynced()) == nil {
		_ = s.beating(in.life, func(ctx context.Context) error {
			<-ctx.Done()
			return nil
		})
	}
	in.fail(errGivenUp)
	// The sender closes once it has read why. To close first could lose it that.
	select {
	case <-closed:
	case <-tick.After(2 * beatInterval):
	}
	return errGivenUp
}

// readSeal returns as soon as the peer closes, since nothing follows the seal.
func (s *session) readSeal(indexes chan<- *bundle.Index) error {
	f, err := s.receive()
	if err != nil || f.Kind != opSeal {
		return cmp.Or(err, errMalformed)
	}
	index, err := s.index(f)
	if err != nil {
		return err
	}
	indexes <- index
	_, err = s.receive()
	return cmp.Or(err, errMalformed)
}

// seal waits for the index, for as long as bytes come.
func (s *session) seal(ctx context.Context, in *intake, indexes <-chan *bundle.Index) error {
	for heard, silent := int64(0), -beatInterval; silent < s.patience; silent += beatInterval {
		select {
		case index := <-indexes:
			return in.Seal(ctx, index)
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-tick.After(beatInterval):
		}
		if err := in.Failure(); err != nil {
			return err
		} else if now := in.heard.Load(); now > heard {
			heard, silent = now, -beatInterval
		}
	}
	return fmt.Errorf("no byte of the copy has come for %v", s.patience)
}

// stream serves opStream, and the chunks that follow it.
func (s *session) stream(ctx context.Context, f frame) error {
	found, ok := s.pushes.Load(f.ID)
	if !ok {
		return s.reply(nil, errGivenUp)
	}
	in := found.(*intake)
	life, end := context.WithCancel(in.life)
	defer end()
	flow := &inflow{end: end, ended: make(chan struct{})}
	defer close(flow.ended)
	if old, again := in.streams.Swap(f.Ref.Chunk, flow); again {
		old := old.(*inflow)
		old.end()
		_ = s.beating(ctx, func(context.Context) error {
			<-old.ended
			return nil
		})
		flow.delivered = old.delivered
	}
	stop := context.AfterFunc(life, s.close)
	defer stop()
	if err := s.send(frame{Kind: replyOK, ID: flow.delivered}, nil); err != nil {
		return err
	}
	if err := s.takeChunks(life, in, flow); err != nil || !stop() {
		return cmp.Or(err, errGivenUp)
	}
	return s.reply(nil, nil)
}

func (s *session) takeChunks(ctx context.Context, in *intake, flow *inflow) error {
	w := s.sched.Receiving.Join(affinity.Anywhere)
	defer w.Leave()
	s.socket.attend(w)
	defer s.socket.attend(nil)
	s.socket.patience, s.socket.heard = 0, &in.heard
	for {
		f, err := s.receive()
		if err != nil || f.Kind == opEnd && f.Length == 0 {
			return err
		}
		var broken error
		if err = errMalformed; f.isChunk() {
			s.sched.Heed(f.Beat)
			err = in.Put(ctx, Chunk{f.Ref, f.ShardBytes, f.Hash, f.form()}, func(dst []byte) error {
				_, broken = io.ReadFull(s.chunks(), dst)
				return broken
			})
		}
		if err != nil {
			if broken == nil && ctx.Err() == nil { // another connection would fare no better
				in.fail(err)
			}
			return err
		}
		if flow.delivered++; f.ID != 0 {
			if err := s.send(frame{Kind: replyBeat, ID: f.ID}, nil); err != nil {
				return err
			}
		}
	}
}

func (f frame) isChunk() bool {
	if f.Kind != opChunk || f.ShardBytes <= 0 || f.ShardBytes > maxShardBytes || int(f.Ref.Chunk) >= bundle.Chunks(f.ShardBytes) {
		return false
	}
	_, length := bundle.Extent(f.ShardBytes, f.Ref.Chunk)
	return int(f.Length) == length || f.Codec != codec.Raw && f.Length > 0 && int(f.Length) < length
}
