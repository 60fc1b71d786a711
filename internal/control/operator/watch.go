package operator

import (
	"context"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// Watch signals wake when the status is worth asking for, until ctx ends: at each event, when nodes or
// ranks come or go, and all the time while no leader is heard. Polling would cost a coupled job far more.
// It also keeps this process on the job's beat.
func Watch(ctx context.Context, location string, wake chan<- struct{}) {
	signal := func() {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
	var unheard *time.Timer
	unheard = time.AfterFunc(time.Hour, func() {
		if signal(); ctx.Err() == nil {
			unheard.Reset(retryEvery / 2)
		}
	})
	defer unheard.Stop()
	for unheard.Reset(0); ctx.Err() == nil; rpc.Sleep(ctx, retryEvery) {
		client, err := Dial(ctx, location)
		if err != nil {
			continue
		}
		for ctx.Err() == nil {
			inTime := func() {}
			client.follow(ctx, func(news *pb.News) {
				inTime()
				unheard.Stop()
				inTime = tick.AfterFunc(time.Duration(news.HeartbeatMs)*time.Millisecond+timing.Glance, func() { unheard.Reset(0) })
				if news.Changed {
					signal()
				}
			})
			inTime()
			unheard.Reset(0)
			client.doubted.Store(true)
			rpc.Sleep(ctx, retryEvery)
		}
		client.Close()
	}
}

// follow passes on one leader's news until it is lost. The caller polls meanwhile, and reports any error.
func (c *Client) follow(ctx context.Context, hear func(*pb.News)) {
	leader, err := c.connect(ctx)
	if err != nil {
		return
	}
	if link, err := c.open(ctx, leader, rpc.News); err == nil {
		defer link.Close()
		link.Follow(&tick.Job)
		_, _ = listen(ctx, link, func(news *pb.News) {
			_ = link.Send(&pb.News{}) // for the clock; listen fails too
			hear(news)
		})
	}
}
