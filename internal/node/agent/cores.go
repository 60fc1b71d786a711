package agent

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"

	"halyard.example/kedge/internal/node/affinity"
	"halyard.example/kedge/internal/node/snapshot"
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
			ranks, state := h.survey()
			if cores := chooseCores(all, ranks, state); !slices.Equal(cores, current) {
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

// survey returns the cores that each computing rank may use, and the bytes of all.
func (h *guestHost) survey() (ranks []affinity.Cores, state int64) {
	h.mu.Lock()
	computing := maps.Clone(h.computing)
	h.mu.Unlock()
	for k, bytes := range computing {
		allowed, _ := affinity.Of(k.pid) // a rank that has ended takes none
		ranks, state = append(ranks, allowed), state+bytes
	}
	return ranks, state
}

// chooseCores returns the cores that no rank may use, if they are enough. Else it leaves each rank
// one of its cores, to which the kernel can move it, and if that is not enough either, takes all.
func chooseCores(all affinity.Cores, ranks []affinity.Cores, state int64) affinity.Cores {
	unused, left := all, all
	for _, allowed := range ranks {
		unused = unused.Without(allowed)
		if i := slices.IndexFunc(left, func(core int) bool { return slices.Contains(allowed, core) }); i >= 0 {
			left = left.Without(left[i : i+1])
		}
	}
	enough := func(spare affinity.Cores) bool { return int64(len(spare))*spareCoreBytes > state }
	switch {
	case enough(unused):
		return unused
	// Ranks that are few for their cores probably have many threads, or share the machine with other agents.
	case enough(left) && len(left) > 1 && len(left) <= len(ranks):
		return left
	}
	return all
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
