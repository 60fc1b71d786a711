package cluster

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"halyard.example/kedge/internal/control/changes"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

// outbox keeps only the latest of what a node is to be sent. It has no goroutine, except while the node's link is full.
type outbox struct {
	heartbeat, orders atomic.Pointer[pb.Down]

	sending sync.Mutex
	link    *rpc.Link
	sent    changes.Orders
}

// send never waits. Whoever is sending already looks again when it has finished.
func (o *outbox) send() {
	for (o.heartbeat.Load() != nil || o.orders.Load() != nil) && o.sending.TryLock() {
		down := o.heartbeat.Swap(nil)
		if down == nil {
			down = o.orders.Swap(nil)
		}
		if down != nil && !o.link.Offer(o.sent.Shorten(down)) {
			go func() {
				o.link.Flush()
				o.sending.Unlock()
				o.send()
			}()
			return
		}
		o.sending.Unlock()
	}
}

// close sends the last word, if there is one, and closes the link.
func (o *outbox) close(last *pb.Down) {
	o.sending.Lock() // for good
	if last != nil {
		_ = o.link.Send(last) // or the node finds out by itself
	}
	o.link.Close()
}

// turnLength is about 2 ms of sending.
const turnLength = 64

// goRound visits each of many sessions, on all cores. It takes turns with the leader's other work, which with
// a goroutine for each session would wait behind them all.
func goRound(sessions []*attendant, visit func(*attendant)) {
	var visitors sync.WaitGroup
	for share := range slices.Chunk(sessions, len(sessions)/runtime.GOMAXPROCS(0)+1) {
		visitors.Go(func() {
			for i, a := range share {
				if visit(a); i%turnLength == turnLength-1 {
					rpc.Rouse()
					runtime.Gosched()
				}
			}
		})
	}
	visitors.Wait()
}
