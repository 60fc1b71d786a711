package mtls

import (
	"context"
	"math"
	"net"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/rlimit"
)

const (
	// idleAfter is how long a peer may leave its turn in a handshake unused, less the time for which another has waited for its place.
	// So however many are idle, the queue moves fast enough for nobody to wait much longer than this.
	idleAfter = 2 * time.Second
	// sweepEvery also lets a newcomer's first message be answered before it is judged.
	sweepEvery = 100 * time.Millisecond
)

// Doorway bounds a listener's connections that have shown no credentials yet, since anyone can open them.
// Further ones wait in the kernel's queue, where they take no descriptor. Idle ones make way for those.
type Doorway struct {
	places chan struct{}
	inside sync.Map // of time.Time, when each net.Conn came in
}

// NewDoorway has room for a quarter of this process's descriptors.
func NewDoorway() *Doorway {
	files, limited := rlimit.OpenFiles.Value()
	if !limited {
		files = math.MaxInt32
	}
	return &Doorway{places: make(chan struct{}, max(1, files/4))}
}

// Enter waits for room, unless ctx ends. The caller leaves once the handshake is over, or has failed.
func (d *Doorway) Enter(ctx context.Context, conn net.Conn) (leave func()) {
	for {
		select {
		case d.places <- struct{}{}:
			d.inside.Store(conn, time.Now())
			return func() {
				d.inside.Delete(conn)
				<-d.places
			}
		case <-ctx.Done():
			return func() {}
		case <-time.After(sweepEvery):
			waited, _ := sinceSent(conn)
			d.closeIdle(max(sweepEvery, idleAfter-waited))
		}
	}
}

// closeIdle leaves those that have bytes unread. It is then this end's turn, so a busy listener blames nobody.
func (d *Doorway) closeIdle(patience time.Duration) {
	d.inside.Range(func(key, entered any) bool {
		conn := key.(net.Conn)
		if idle, unread := sinceSent(conn); time.Since(entered.(time.Time)) >= sweepEvery && !unread && idle >= patience {
			conn.Close()
		}
		return true
	})
}
