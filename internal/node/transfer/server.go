package transfer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/part"
	"halyard.example/kedge/internal/node/sched"
)

// Holder is the agent, as its peers see it. Its errors keep their meaning at
// the peer if they are ErrMissing, ErrNoSlack, bundle.ErrCorrupt or tier.ErrFull.
type Holder interface {
	// Receive starts a copy of a bundle. It may wait for room that is about to come.
	Receive(ctx context.Context, offer Offer) (Receiver, error)
	Index(id uint64) (*bundle.Index, error)
	// Read returns a chunk, packed or raw as asked, which is valid until release.
	Read(ctx context.Context, id uint64, ref bundle.Ref, raw bool) (p bundle.Sealed, release func(), err error)
	// Delivered returns the bytes of state that the disk has given to any reader so far.
	Delivered() int64
}

type server struct {
	holder   Holder
	sched    *sched.Scheduler
	patience time.Duration
	pushes   sync.Map // of *intake, by a random ID
}

// Serve answers peers that use the same wire, until ctx ends. It gives up a push in which no byte has come for patience.
func (w Wire) Serve(ctx context.Context, listener net.Listener, config *tls.Config, holder Holder, on *sched.Scheduler, patience time.Duration) {
	s := &server{holder: holder, sched: on, patience: patience}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var group sync.WaitGroup
	defer group.Wait()
	for doorway := mtls.NewDoorway(); ; {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of descriptors, for now
			time.Sleep(beatInterval)
			continue
		}
		leave := doorway.Enter(ctx, raw)
		group.Go(func() {
			c, err := handshake(ctx, raw, mtls.Server, config, w)
			if leave(); err == nil {
				(&session{server: s, conn: c}).serve(ctx)
			}
		})
	}
}

// session is one accepted connection.
type session struct {
	*server
	*conn
}

func (s *session) serve(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, s.close)
	for {
		s.socket.patience = 0
		f, err := s.receive()
		if err == nil {
			s.socket.patience = stallTimeout
			err = s.answer(ctx, f)
		}
		if err != nil {
			break
		}
	}
}

var errMalformed = errors.New("malformed request")

// answer fails only if the connection is of no more use.
func (s *session) answer(ctx context.Context, f frame) error {
	switch {
	case f.Wire != s.wire && (f.Length == 0 || f.Kind == opPush):
		if _, err := s.body(f, maxTextBytes); err != nil {
			return err
		}
		return s.reply(nil, fmt.Errorf("one agent has --wire %s and another --wire %s; give all agents the same", s.wire, f.Wire))
	case f.Wire != s.wire:
		return errMalformed
	case f.Kind == opPush:
		return s.push(ctx, f)
	case f.Kind == opReadPart:
		return s.part(ctx, f)
	case f.Kind == opReadMemo:
		return s.memo(f)
	case f.Length > 0:
		return errMalformed
	case f.Kind == opStream:
		return s.stream(ctx, f)
	case f.Kind == opIndex:
		index, err := s.holder.Index(f.ID)
		if err != nil {
			return s.reply(nil, err)
		}
		return s.sendIndex(replyOK, index)
	case f.Kind == opRead:
		p, release, err := s.read(ctx, f, false)
		if err != nil {
			return s.reply(nil, err)
		}
		defer release()
		return s.sendBy(s.chunks(), frame{Kind: replyOK, Codec: p.Form().Codec, Proof: p.Form().Proof}, p.Bytes())
	}
	return errMalformed
}

func (s *session) part(ctx context.Context, f frame) error {
	question, err := s.body(f, part.MaxQuestionBytes)
	if err != nil {
		return err
	}
	p, release, err := s.read(ctx, f, true)
	if err != nil {
		return s.reply(nil, err)
	}
	answer, done, err := part.Cut(question, p.Bytes())
	if release(); err == nil {
		defer done()
	}
	return s.reply(answer, err)
}

// read sends beats only while the disk delivers, since a reader is better served by another source than by a stuck disk.
func (s *session) read(ctx context.Context, f frame, raw bool) (p bundle.Sealed, release func(), err error) {
	first := s.holder.Delivered()
	told := first
	beat := func() error {
		now := s.holder.Delivered()
		if now == told {
			return nil
		}
		told = now
		return s.send(frame{Kind: replyBeat, ID: uint64(now - first)}, nil)
	}
	err = during(ctx, beat, func(ctx context.Context) (err error) {
		p, release, err = s.holder.Read(ctx, f.ID, f.Ref, raw)
		return err
	})
	return p, release, err
}

// beating runs work while telling the peer that this process is alive.
func (s *session) beating(ctx context.Context, work func(context.Context) error) error {
	return during(ctx, func() error { return s.send(frame{Kind: replyBeat}, nil) }, work)
}

// during calls beat at intervals while work runs. It cancels work if that fails, since the peer has gone.
func during(ctx context.Context, beat func() error, work func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var timer *time.Timer
	done := false
	mu.Lock()
	timer = time.AfterFunc(tick.Until(beatInterval), func() {
		mu.Lock()
		defer mu.Unlock()
		if done {
			return
		}
		if beat() != nil {
			cancel()
			return
		}
		timer.Reset(tick.Until(beatInterval))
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
