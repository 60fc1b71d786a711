package sched

import (
	"context"
	"sync"
	"time"
)

// pauses keeps replicas and drains off the cores while a rank is paused in its own copy.
type pauses struct {
	mu    sync.Mutex
	count int
	ended Signal
}

// slowestCopy is the bytes a second below which a paused rank is no longer waited for.
const slowestCopy = 1e9

func (p *pauses) begin(bytes int64) (end func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count++
	leave := sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.count--
		p.ended.Fire()
	})
	limit := time.AfterFunc(time.Duration(float64(bytes)/slowestCopy*float64(time.Second)), leave)
	return func() {
		limit.Stop()
		leave()
	}
}

func (p *pauses) wait(ctx context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = p.ended.Await(ctx, &p.mu, func() bool { return p.count == 0 })
}
