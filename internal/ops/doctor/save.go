package doctor

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/affinity"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/transfer"
)

const (
	saveWork = "to hash, send, receive and verify"
	redial   = 50 * time.Millisecond
	// tickSeconds is the unit in which the kernel counts processor time.
	tickSeconds = 0.01
)

// save times both ends of a copy, as every node does both. With no peer, the node is its own. With one, the link
// sets the pace, so the rate comes from all the time that this process's cores were busy, in which the network's driver counts too.
func (c Config) save(ctx context.Context, s sample) []Finding {
	if c.Peer == "" {
		rate, err := s.exchange(ctx, "127.0.0.1:0", "", runtime.GOMAXPROCS(0))
		if err != nil {
			return []Finding{fail(saveRateCheck, err.Error(), tooSlow)}
		}
		return []Finding{c.onAllCores(saveRateCheck, rate, saveWork)}
	}
	var rate int64
	_, port, err := net.SplitHostPort(c.Peer)
	before, interruptsBefore, errBefore := busySeconds()
	if err == nil {
		rate, err = s.exchange(ctx, ":"+port, c.Peer, runtime.GOMAXPROCS(0))
	}
	after, interrupts, errAfter := busySeconds()
	if err = errors.Join(err, errBefore, errAfter); err != nil {
		return []Finding{fail(saveRateCheck, err.Error(), "run doctor on both nodes at once, each with the other's HOST:PORT as --peer, the same port and the same --sample")}
	}
	moved := float64(passes * len(s.state) * runtime.GOMAXPROCS(0))
	return []Finding{
		c.onAllCores(saveRateCheck, int64(moved/max(after-before, tickSeconds)), saveWork),
		c.onAllCores(interruptCheck, int64(moved/max(interrupts-interruptsBefore, tickSeconds)), "for the kernel's part of that"),
		measured(networkRateCheck, rate, c.State, "each way with "+c.Peer, "a node's state"),
	}
}

// oneCore gives what a free core would send and receive at once, from the processor time of one stream to the node itself.
func (c Config) oneCore(ctx context.Context, s sample) Finding {
	onAllCores := stopwatch()
	if _, err := s.exchange(ctx, "127.0.0.1:0", "", 1); err != nil {
		return fail(coreRateCheck, err.Error(), tooSlow)
	}
	rate := onAllCores(int64(passes*len(s.state))) / int64(runtime.GOMAXPROCS(0))
	return measured(coreRateCheck, rate, c.State, saveWork+", on one core", "a node's state")
}

// busySeconds returns how long this process's cores have worked for anyone, and how much of that was in interrupts.
func busySeconds() (busy, interrupts float64, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, err
	}
	stat, err := fs.Stat()
	cores, errCores := affinity.Of(os.Getpid())
	for _, core := range cores {
		t := stat.CPU[int64(core)]
		busy, interrupts = busy+t.User+t.Nice+t.System, interrupts+t.IRQ+t.SoftIRQ
	}
	return busy + interrupts, interrupts, cmp.Or(err, errCores)
}

// exchange sends the sample to peer, or with none to itself, and returns the rate once the peer's has come too.
func (s sample) exchange(ctx context.Context, listen, peer string, streams int) (int64, error) {
	// The key is no secret: the sample is made up, and what arrives is thrown away.
	certificate, err := mtls.Certificate(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		return 0, err
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return 0, err
	}
	config, received := mtls.Config(certificate), make(chan struct{})
	var server sync.WaitGroup
	defer server.Wait() // it writes to the sample
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	server.Go(func() {
		transfer.Encrypted.Serve(ctx, listener, config, partner{room: s.room, end: sync.OnceFunc(func() { close(received) })}, sched.New(), time.Hour)
	})
	rate, err := s.send(ctx, transfer.NewClient(config, slog.New(slog.DiscardHandler)), cmp.Or(peer, listener.Addr().String()), streams)
	if err != nil {
		return 0, err
	}
	select {
	case <-received:
		return rate, nil
	case <-ctx.Done():
		return 0, fmt.Errorf("%s has not sent its sample: %w", peer, ctx.Err())
	}
}

func (s sample) send(ctx context.Context, client *transfer.Client, peer string, streams int) (int64, error) {
	defer client.Close()
	for ; ; time.Sleep(redial) {
		push, err := client.Push(ctx, peer, transfer.Offer{Bundle: 1})
		if err != nil && ctx.Err() != nil {
			return 0, fmt.Errorf("no doctor answers at %s: %w", peer, err)
		} else if err != nil {
			continue
		}
		defer push.Close()
		return s.stream(push, streams)
	}
}

// stream sends the sample in each pass, through so many streams.
func (s sample) stream(push *transfer.Push, count int) (int64, error) {
	chunks := make(chan transfer.Outgoing)
	streams, ctx := errgroup.WithContext(push.Life)
	for range count {
		streams.Go(func() error {
			return push.Stream(nil, func() (transfer.Outgoing, bool) {
				chunk, more := <-chunks
				return chunk, more
			})
		})
	}
	rate, err := s.rate(ctx, func(ctx context.Context, chunk uint32) error {
		select {
		case chunks <- transfer.Outgoing{Ref: bundle.Ref{Chunk: chunk}, ShardBytes: int64(len(s.state)), Sealed: bundle.Seal(bundle.Slice(s.state, chunk))}:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
	close(chunks)
	return rate, cmp.Or(streams.Wait(), err)
}

// partner takes chunks, verifies them, and holds nothing.
type partner struct {
	room []byte
	end  func()
}

func (p partner) Receive(context.Context, transfer.Offer) (transfer.Receiver, error) { return p, nil }
func (p partner) Close()                                                             { p.end() }
func (partner) Index(uint64) (*bundle.Index, error)                                  { return nil, transfer.ErrMissing }
func (partner) Seal(context.Context, *bundle.Index) error                            { return errors.ErrUnsupported }
func (partner) Unsynced() error                                                      { return errors.ErrUnsupported }
func (partner) Failure() error                                                       { return nil }

func (partner) Read(context.Context, uint64, bundle.Ref, bool) (bundle.Sealed, func(), error) {
	return bundle.Sealed{}, nil, transfer.ErrMissing
}

func (p partner) Put(_ context.Context, c transfer.Chunk, read func(dst []byte) error) error {
	if c.ShardBytes != int64(len(p.room)) {
		return errors.New("the two doctors' samples differ in size")
	}
	data := bundle.Slice(p.room, c.Ref.Chunk)
	if err := read(data); err != nil {
		return err
	} else if bundle.Sum(data) != c.Hash {
		return bundle.ErrCorrupt
	}
	return nil
}

func (partner) Delivered() int64 { return 0 }
