package s3server

import (
	"context"
	"time"
)

// drawBytes is how much a transfer moves for each call to the first server. At 1 GB/s, that answers 2,000 a second.
const drawBytes = 512 << 10

// draw is what a server with no rate of its own takes from the first's budget.
type draw struct {
	Server, Bytes int
	Clients       int   // that server's transfers, which count towards the knee
	At            int64 // when it counted them, since calls can pass each other
}

// grant books another server's bytes, and returns how long it must wait for them.
func (t *throttle) grant(d draw) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if last := t.draws[d.Server]; d.At >= last.At {
		t.draws[d.Server] = d
		t.elsewhere += d.Clients - last.Clients
	}
	return time.Until(t.book(d.Bytes, false))
}

// settle books at the first server what the transfer has moved since it last did so.
func (r *transfer) settle(ctx context.Context) error {
	t := r.throttle
	t.mu.Lock()
	d := draw{Bytes: int(r.moved - r.settled), Clients: t.clients, At: time.Now().UnixNano()}
	t.mu.Unlock()
	wait, err := t.pool(ctx, d)
	r.settled, r.until = r.moved, time.Now().Add(wait)
	return err
}

func (t *team) draw(ctx context.Context, d draw) (wait time.Duration, err error) {
	d.Server = t.index
	err = t.call(ctx, first, "draw", message{Draw: d}, &wait)
	return wait, err
}
