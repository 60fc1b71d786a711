package s3server

import (
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"math/bits"
	"os"
	"sync"
	"time"
)

const (
	// turnBytes is the least that a transfer may move before it queues again. Its first
	// turn skips the queue, so a lease or a log entry never waits behind bundles.
	turnBytes = 64 << 10
	// A turn wakes both ends, which costs more than its bytes. So turns grow while each transfer gets this many a second.
	turnsPerSecond = 4
	// A parallel file system takes writes with next to no work on the node. To come near that, writers wake
	// together, on beats of the clock, and move up to beatBytes ahead of their booking. None ends before it.
	beatBytes = 2 << 20
	mostBeat  = time.Second
	// catchUp is how much unused time running transfers may make up for. Without
	// it every late timer would be lost bandwidth. An idle store saves up nothing.
	catchUp = 50 * time.Millisecond
)

// throttle shares one budget of bytes, and one of operations, among all clients.
// Each budget is the time until which it is booked.
type throttle struct {
	rate    int64
	opCost  time.Duration
	latency time.Duration
	knee    int
	pool    func(context.Context, draw) (time.Duration, error) // if set, the budget of bytes is another server's

	mu                    sync.Mutex
	bulk, first, metadata time.Time
	clients, elsewhere    int
	draws                 map[int]draw // each server's last
	busySince             time.Time
	counters              Counters
}

// operate counts an operation, if it has a name, and waits for it. Their costs pass one at a time, and their latencies side by side.
func (t *throttle) operate(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	t.mu.Lock()
	t.counters.count(name, 1)
	t.metadata = later(t.metadata, time.Now()).Add(t.opCost)
	until := t.metadata.Add(t.latency)
	t.mu.Unlock()
	return sleepUntil(ctx, until)
}

// book returns the time at which n more bytes have passed. The caller holds mu.
func (t *throttle) book(n int, first bool) time.Time {
	now := time.Now()
	if t.rate == 0 {
		return now
	}
	cost := t.cost(n)
	t.bulk = later(t.bulk, now.Add(-catchUp)).Add(cost)
	if first {
		t.first = later(t.first, now).Add(cost)
		return t.first
	}
	return t.bulk
}

func (t *throttle) cost(n int) time.Duration {
	if t.rate == 0 {
		return 0
	}
	seconds := float64(n) / float64(t.rate)
	if clients := t.clients + t.elsewhere; t.knee > 0 && clients > t.knee {
		seconds *= math.Sqrt(float64(clients) / float64(t.knee))
	}
	return time.Duration(seconds * float64(time.Second))
}

func (t *throttle) snapshot() Counters {
	t.mu.Lock()
	defer t.mu.Unlock()
	counters := t.counters
	counters.ByName = maps.Clone(counters.ByName)
	if t.clients > 0 {
		counters.Busy += time.Since(t.busySince)
	}
	return counters
}

// transfer is a reader that spends the budget.
type transfer struct {
	ctx      context.Context
	throttle *throttle
	from     io.Reader
	count    *int64 // in throttle.counters, or nil
	writing  bool

	moved   int64
	settled int64         // of those, what the pool has booked
	until   time.Time     // of its last booking
	booked  time.Duration // and its length
	beat    time.Duration
	bulk    bool
	turn    int // bytes, once it is bulk
}

func (r *transfer) Read(p []byte) (int, error) {
	n, err := r.from.Read(p[:min(len(p), max(turnBytes, r.turn))])
	if n > 0 {
		if err := r.spend(n); err != nil {
			return 0, err
		}
	}
	until := r.until
	if err == nil && r.beat > 0 {
		// The offset keeps the longest beats clear of the agents' reports of their progress.
		until = until.Add(-(time.Duration(until.UnixNano()) + mostBeat/2) % r.beat)
	}
	if err == nil || errors.Is(err, io.EOF) {
		if err := sleepUntil(r.ctx, until); err != nil {
			return 0, err
		}
	}
	return n, err
}

// send has the kernel pass on length bytes of file, a turn at a time.
func (r *transfer) send(to io.Writer, file *os.File, length int64) error {
	for length > 0 {
		n := min(length, int64(max(turnBytes, r.turn)))
		if err := r.spend(int(n)); err != nil {
			return err
		} else if err := sleepUntil(r.ctx, r.until); err != nil {
			r.refund()
			return err
		} else if _, err := io.CopyN(to, file, n); err != nil {
			return err
		}
		length -= n
	}
	return nil
}

func (r *transfer) spend(n int) error {
	if r.book(n); r.throttle.pool == nil || r.moved-r.settled < drawBytes {
		return nil
	}
	return r.settle(r.ctx)
}

func (r *transfer) book(n int) {
	r.moved += int64(n)
	t := r.throttle
	t.mu.Lock()
	defer t.mu.Unlock()
	if !r.bulk && r.moved > turnBytes {
		r.bulk = true
		if t.clients++; t.clients == 1 {
			t.busySince = time.Now()
			t.bulk = later(t.bulk, t.busySince)
		}
		t.counters.PeakClients = max(t.counters.PeakClients, t.clients)
	}
	if r.count != nil {
		*r.count += int64(n)
	}
	r.until, r.booked = t.book(n, !r.bulk), t.cost(n)
	if !r.bulk {
		return
	}
	r.turn = blockBytes
	if t.pool != nil {
		r.turn = drawBytes
	} else if t.rate > 0 {
		share := max(1, t.rate/int64(t.clients))
		r.turn = int(min(blockBytes, share/turnsPerSecond))
		if r.writing {
			r.beat = mostBeat >> bits.Len64(uint64(mostBeat.Seconds()*float64(share)/beatBytes))
		}
	}
}

// refund gives back a turn whose reader has left before it came. Otherwise readers that give up and ask again would book the store for ever.
func (r *transfer) refund() {
	t := r.throttle
	t.mu.Lock()
	defer t.mu.Unlock()
	unused := max(0, min(r.booked, time.Until(r.until)))
	if t.bulk = t.bulk.Add(-unused); !r.bulk {
		t.first = t.first.Add(-unused)
	}
}

// uncount is for a body that is refused, as is a client's trial of a wrong sum.
func (r *transfer) uncount() {
	r.throttle.mu.Lock()
	defer r.throttle.mu.Unlock()
	if r.count != nil {
		*r.count -= r.moved
	}
}

func (r *transfer) end() {
	if !r.bulk {
		return
	}
	t := r.throttle
	t.mu.Lock()
	if t.clients--; t.clients == 0 {
		t.counters.Busy += time.Since(t.busySince)
	}
	t.mu.Unlock()
	if t.pool != nil {
		_ = r.settle(context.WithoutCancel(r.ctx)) // nothing moves without the first server
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func sleepUntil(ctx context.Context, until time.Time) error {
	if wait := time.Until(until); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
