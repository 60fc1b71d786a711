package snapshot

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/tick"
)

// Config says where and how to serve.
type Config struct {
	Store      string         // the job's, as the user gave it
	StoreStamp *atomic.Uint64 // for the ranks' outputs; may be nil
	Allocation string         // the agent's
	Socket     string         // SocketFor(Store) if empty
	Log        *slog.Logger   // slog.Default if nil
	Signalled  func()         // hears of a rank that closes after a signal to its Slurm step; may be nil
}

type server struct {
	host      Host
	store     ownStore
	stamp     *atomic.Uint64
	readRank  func(pid int, to []byte, from uintptr) error
	log       *slog.Logger
	signalled func()
	tasks     sync.WaitGroup
	copiers   chan struct{} // a token for each chunk that is being copied
	sweeps    chan struct{}
}

// Serve answers this node's ranks until ctx ends, and then returns nil. By then
// every Capture has been released and every Rank closed.
func Serve(ctx context.Context, config Config, host Host) error {
	return serve(ctx, config, host, readProcess)
}

// serve lets a test hold up the workers' reads.
func serve(ctx context.Context, config Config, host Host, readRank func(int, []byte, uintptr) error) error {
	path := cmp.Or(config.Socket, SocketFor(config.Store))
	listener, err := listen(path)
	if err != nil {
		return err
	}
	s := &server{
		host:      host,
		store:     ownStore{name: storeName(config.Store), allocation: config.Allocation},
		stamp:     cmp.Or(config.StoreStamp, new(atomic.Uint64)),
		readRank:  readRank,
		signalled: config.Signalled,
		log:       cmp.Or(config.Log, slog.Default()),
		// One processor stays free for admissions and heartbeats.
		copiers: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1)),
		sweeps:  make(chan struct{}, 1),
	}
	s.tasks.Go(func() { s.sweepUntil(ctx) })
	for listener != nil {
		current := listener
		s.tasks.Go(func() { s.accept(ctx, current) })
		listener = s.renew(ctx, current)
	}
	s.tasks.Wait()
	sweep()
	return nil
}

func (s *server) accept(ctx context.Context, listener *socket) {
	for {
		conn, err := listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.log.Warn("cannot accept a rank", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		s.tasks.Go(func() { s.converse(ctx, conn) })
	}
}

// renew waits until a site's cleaner has deleted the socket, and returns a new one
// in its place, or nil once ctx ends. Either way it closes the old one.
func (s *server) renew(ctx context.Context, old *socket) *socket {
	defer old.close()
	for warned := false; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick.Chore(socketCheck, tick.RareChores):
		}
		if old.isThere() {
			continue
		}
		renewed, err := listen(old.path)
		if err == nil {
			s.log.Warn("something deleted the socket, so the agent made it again", "socket", old.path)
			return renewed
		}
		if !warned {
			s.log.Error("the socket is gone, and new ranks cannot connect", "error", err)
			warned = true
		}
	}
}

func peerOf(conn *net.UnixConn) (peer *unix.Ucred, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	return peer, cmp.Or(controlErr, err)
}
