package agent

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"

	"halyard.example/kedge/internal/affinity"
	"halyard.example/kedge/internal/snapshot"
)

// spareCoreBytes is the most state that one spare core is left to save. That takes it some
// seconds, and a longer wait would cost a job more, in failures, than sharing the ranks' cores.
const spareCoreBytes = 10 << 30

// guestHost keeps the agent off the cores to which computing ranks are bound. The kernel
// alone does not: it wakes a thread near its waker, and one late rank holds up the whole job.
type guestHost struct {
	snapshot.Host
	changed chan struct{}

	mu        sync.Mutex
	computing map[*boundRank]int64 // the bytes of each rank that is not waiting for the agent
}

// onSpareCores returns a host that moves this process as its ranks come, go and wait, until ctx ends.
func onSpareCores(ctx context.Context, host snapshot.Host, log *slog.Logger) (snapshot.Host, error) {
	all, err := affinity.Of(os.Getpid())
	if err != nil {
		return nil, err
	}
	h := &guestHost{Host: host, changed: make(chan struct{}, 1), computing: map[*boundRank]int64{}}
	go func() {
		for current := all; ctx.Err() == nil; {
			if cores := h.choose(all); !slices.Equal(cores, current) {
				if err := cores.Confine(); err != nil {
					log.Warn("cannot keep off the ranks' cores", "error", err)
				}
				runtime.SetDefaultGOMAXPROCS()
				current = cores
			}
			select {
			case <-h.changed:
			case <-ctx.Done():
			}
		}
	}()
	return h, nil
}

// choose returns the spare cores if they are enough, and else all.
func (h *guestHost) choose(all affinity.Cores) affinity.Cores {
	h.mu.Lock()
	computing := maps.Clone(h.computing)
	h.mu.Unlock()
	spare, state := all, int64(0)
	for k, bytes := range computing {
		taken, _ := affinity.Of(k.pid) // a rank that has ended takes none
		if spare, state = spare.Without(taken), state+bytes; int64(len(spare))*spareCoreBytes <= state {
			return all
		}
	}
	return spare
}

func (h *guestHost) Open(hello snapshot.Hello, publish func(snapshot.Status)) (snapshot.Rank, error) {
	k, err := h.Host.Open(hello, publish)
	if err != nil {
		return nil, err
	}
	return &boundRank{Rank: k, host: h, pid: hello.PID}, nil
}

// boundRank computes from a checkpoint call or the end of a wait, until it waits, restores or leaves.
type boundRank struct {
	snapshot.Rank
	host  *guestHost
	pid   int
	bytes int64
}

func (k *boundRank) set(computing bool) {
	h := k.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.computing[k] = k.bytes; !computing {
		delete(h.computing, k)
	}
	select {
	case h.changed <- struct{}{}:
	default:
	}
}

func (k *boundRank) Begin(ctx context.Context, r snapshot.Request) (snapshot.Capture, error) {
	k.bytes = r.Bytes
	k.set(true)
	return k.Rank.Begin(ctx, r)
}

func (k *boundRank) Wait(ctx context.Context, seq uint64, durable bool) (snapshot.Info, error) {
	k.set(false)
	defer k.set(true)
	return k.Rank.Wait(ctx, seq, durable)
}

func (k *boundRank) Probe(ctx context.Context) (snapshot.Info, []snapshot.Region, error) {
	k.set(false)
	info, regions, err := k.Rank.Probe(ctx)
	k.set(err != nil || info.ID == 0)
	return info, regions, err
}

func (k *boundRank) Restored(ctx context.Context, failure error) error {
	defer k.set(true)
	return k.Rank.Restored(ctx, failure)
}

func (k *boundRank) Close(clean bool) {
	k.set(false)
	k.Rank.Close(clean)
}
