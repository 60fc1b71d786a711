// Package usher keeps a large cluster's agents from all reading the store when they have no leader. One of them,
// the usher, reads it for the rest. Each answer comes from a read that began after its question had come,
// so it is as good as the asker's own read, and no rule of epochs depends on who the usher is, or on there being only one.
package usher

import (
	"context"
	"sync"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// Desk is the usher's end. Every agent has one, and it does nothing until it is asked.
type Desk struct {
	see      func(context.Context) (*pb.Sight, error)
	claiming func() bool
	pace     timing.Pace
	asked    chan struct{}

	mu   sync.Mutex
	next *look // that has yet to begin
}

type look struct {
	done  chan struct{}
	sight *pb.Sight
}

// NewDesk returns one whose looks are calls of see, one at a time.
func NewDesk(settings *pb.Settings, see func(context.Context) (*pb.Sight, error), claiming func() bool) *Desk {
	return &Desk{see: see, claiming: claiming, pace: timing.Of(int(settings.GetNodes()), settings), asked: make(chan struct{}, 1)}
}

// Run makes one look for all who have asked since the last began, until ctx ends.
func (d *Desk) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.asked:
		}
		d.mu.Lock()
		l := d.next
		d.next = nil
		d.mu.Unlock()
		var err error
		if l.sight, err = d.see(ctx); err != nil {
			l.sight = &pb.Sight{Failure: err.Error()}
		}
		close(l.done)
		rpc.Sleep(ctx, max(timing.Glance, d.pace.Lag/2))
	}
}

func (d *Desk) nextLook() *look {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.next == nil {
		d.next = &look{done: make(chan struct{})}
		d.asked <- struct{}{} // Run has taken the last, or next would be set
	}
	return d.next
}

// Serve answers each question on link, until that is closed.
func (d *Desk) Serve(link *rpc.Link) {
	var carried *pb.Ledger
	for link.Receive(&pb.Sight{}) == nil {
		l := d.nextLook()
		for waiting := true; waiting; {
			select {
			case <-l.done:
				waiting = false
			case <-time.After(d.pace.Lag):
				if link.Send(&pb.Sight{Pending: true}) != nil {
					return
				}
			}
		}
		answer := &pb.Sight{Failure: l.sight.Failure, Lease: l.sight.Lease, Identity: l.sight.Identity, Claiming: d.claiming()}
		if entry := l.sight.Entry; entry != nil && entry != carried {
			answer.Entry, carried = entry, entry
		}
		if link.Send(answer) != nil {
			return
		}
	}
}
