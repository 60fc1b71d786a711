package transfer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/part"
)

// maxShardBytes is the largest shard whose hashes fit in an index.
const maxShardBytes = bundle.MaxIndexBytes / int64(len(bundle.Hash{})) * bundle.ChunkBytes

// Holder is the agent, as its peers see it. Its errors keep their meaning at
// the peer if they are ErrMissing, bundle.ErrCorrupt or tier.ErrFull.
type Holder interface {
	// Receive starts a copy of a bundle.
	Receive(id uint64) Receiver
	Index(id uint64) (*bundle.Index, error)
	// Read returns a verified chunk, which is valid until release.
	Read(ctx context.Context, id uint64, ref bundle.Ref) (data []byte, release func(), err error)
}

// Receiver is one copy in the making.
type Receiver interface {
	// Put takes a chunk, whose bytes read delivers, whole or in multiples of mtls.RecordBytes. It may be called from several
	// goroutines, twice for one chunk, and after Close.
	Put(ctx context.Context, c Chunk, read func(dst []byte) error) error
	// Seal returns once the node lists the copy.
	Seal(ctx context.Context, index *bundle.Index) error
	// Synced returns once the copy is on the disk, or fails if it never will be.
	Synced(ctx context.Context) error
	// Close discards the copy, unless it was sealed.
	Close()
}

type server struct {
	holder   Holder
	patience time.Duration
	pushes   sync.Map // of Receiver, by a random ID
}

// Serve answers peers that use the same wire, until ctx ends. It gives up a push that is not sealed within patience.
func (w Wire) Serve(ctx context.Context, listener net.Listener, config *tls.Config, holder Holder, patience time.Duration) {
	s := &server{holder: holder, patience: patience}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var group sync.WaitGroup
	defer group.Wait()
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of descriptors, for now
			time.Sleep(beatInterval)
			continue
		}
		group.Go(func() {
			if c, err := handshake(ctx, raw, mtls.Server, config, w); err == nil {
				(&session{server: s, conn: c}).serve(ctx)
			}
		})
	}
}

// session is one accepted connection.
type session struct {
	*server
	*conn
	pushID uint64
	push   Receiver
}

func (s *session) serve(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, s.close)
	for {
		s.socket.patience = 0
		if s.push != nil {
			s.socket.patience = s.patience
		}
		f, err := s.receive()
		if err == nil {
			s.socket.patience = stallTimeout
			err = s.answer(ctx, f)
		}
		if err != nil {
			break
		}
	}
	if s.push != nil {
		s.pushes.Delete(s.pushID)
		s.push.Close()
	}
}

var errMalformed = errors.New("malformed request")

// answer fails only if the connection is of no more use.
func (s *session) answer(ctx context.Context, f frame) error {
	switch {
	case f.Wire != s.wire && f.Length == 0:
		return s.reply(nil, fmt.Errorf("one agent has --wire %s and another --wire %s; give all agents the same", s.wire, f.Wire))
	case f.Wire != s.wire:
		return errMalformed
	case f.Kind == opChunk:
		return s.chunk(ctx, f)
	case f.Kind == opSeal && s.push != nil:
		encoded, err := s.body(f, bundle.MaxIndexBytes)
		if err != nil {
			return err
		}
		index, err := bundle.DecodeIndex(encoded)
		if err == nil {
			err = s.beating(ctx, func(ctx context.Context) error { return s.push.Seal(ctx, index) })
		}
		return s.reply(nil, err)
	case f.Kind == opReadPart:
		return s.part(ctx, f)
	case f.Length > 0:
		return errMalformed
	case f.Kind == opPush && s.push == nil:
		s.pushID, s.push = rand.Uint64(), s.holder.Receive(f.ID)
		s.pushes.Store(s.pushID, s.push)
		return s.send(frame{Kind: replyOK, ID: s.pushID}, nil)
	case f.Kind == opSync && s.push != nil:
		return s.reply(nil, s.beating(ctx, s.push.Synced))
	case f.Kind == opWatch:
		// Nothing follows a watch, so the read returns as soon as the peer closes.
		s.socket.patience = 0
		return s.beating(ctx, func(context.Context) error {
			_, err := s.receive()
			return cmp.Or(err, errMalformed)
		})
	case f.Kind == opIndex:
		index, err := s.holder.Index(f.ID)
		if err != nil {
			return s.reply(nil, err)
		}
		return s.reply(index.Encode(), nil)
	case f.Kind == opRead:
		// No beats: a reader is better served by another source than by a stuck disk.
		data, release, err := s.holder.Read(ctx, f.ID, f.Ref)
		if err != nil {
			return s.reply(nil, err)
		}
		defer release()
		return s.sendBy(s.chunks(), frame{Kind: replyOK}, data, nil)
	}
	return errMalformed
}

func (s *session) part(ctx context.Context, f frame) error {
	question, err := s.body(f, part.MaxQuestionBytes)
	if err != nil {
		return err
	}
	data, release, err := s.holder.Read(ctx, f.ID, f.Ref)
	if err != nil {
		return s.reply(nil, err)
	}
	answer, done, err := part.Cut(question, data)
	if release(); err == nil {
		defer done()
	}
	return s.reply(answer, err)
}

func (s *session) chunk(ctx context.Context, f frame) error {
	if f.ShardBytes <= 0 || f.ShardBytes > maxShardBytes {
		return errMalformed
	}
	if _, length := bundle.Extent(f.ShardBytes, f.Ref.Chunk); int(f.Ref.Chunk) >= bundle.Chunks(f.ShardBytes) || length != int(f.Length) {
		return errMalformed
	}
	body := &io.LimitedReader{R: s.chunks(), N: int64(f.Length)}
	var broken error
	err := errors.New("the peer gave this copy up")
	if push, ok := s.pushes.Load(f.ID); ok {
		err = s.beating(ctx, func(ctx context.Context) error {
			return push.(Receiver).Put(ctx, Chunk{f.Ref, f.ShardBytes, f.Hash}, func(dst []byte) error {
				_, broken = io.ReadFull(body, dst)
				return broken
			})
		})
	}
	if broken == nil {
		_, broken = io.Copy(io.Discard, body)
	}
	if broken != nil {
		return broken
	}
	return s.reply(nil, err)
}

// beating runs work while telling the peer that this process is alive. It
// cancels work if the peer has gone.
func (s *session) beating(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var timer *time.Timer
	done := false
	mu.Lock()
	timer = time.AfterFunc(beatInterval, func() {
		mu.Lock()
		defer mu.Unlock()
		if done {
			return
		}
		if s.send(frame{Kind: replyBeat}, nil) != nil {
			cancel()
			return
		}
		timer.Reset(beatInterval)
	})
	mu.Unlock()
	err := work(ctx)
	mu.Lock()
	defer mu.Unlock()
	done = true
	timer.Stop()
	return err
}

func (s *session) reply(body []byte, err error) error {
	if err == nil {
		return s.send(frame{Kind: replyOK}, body)
	}
	f := frame{Kind: replyFailed}
	for kind, known := range replyErrors {
		if errors.Is(err, known) {
			f.Kind = kind
		}
	}
	return s.send(f, fmt.Appendf(nil, "%.1000s", err))
}
