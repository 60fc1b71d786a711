package console

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/rpc"
)

// progress is how far some work has come. With no total, only its name is known.
type progress struct {
	what        string
	done, total int64 // bytes
	perSecond   int64
}

func (p progress) String() string {
	if p.total == 0 {
		return Printable(p.what)
	}
	text := fmt.Sprintf("%s: %d%% of %v", Printable(p.what), 100*p.done/p.total, units.Size(p.total))
	if p.done >= p.total {
		return text + ", finishing"
	} else if p.perSecond > 0 {
		text += fmt.Sprintf(" at %v, %s left", units.Rate(p.perSecond), health.Span(health.LeftMs(p.total-p.done, p.perSecond)))
	}
	return text
}

// showProgress reports what look returns until stop is called: as a bar on a
// terminal, and otherwise as plain lines.
func (c *Console) showProgress(ctx context.Context, look func(context.Context) progress) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	show := c.logProgress
	if isTerminal(c.Err) {
		show = c.drawProgress
	}
	var shown sync.WaitGroup
	shown.Go(func() { show(ctx, look) })
	return func() { cancel(); shown.Wait() }
}

func (c *Console) logProgress(ctx context.Context, look func(context.Context) progress) {
	for gap := firstLineAfter; rpc.Sleep(ctx, gap); gap = min(2*gap, lineAtLeast) {
		if p := look(ctx); ctx.Err() == nil {
			c.remark("%s %v", time.Now().Format(time.TimeOnly), p)
		}
	}
}

func (c *Console) drawProgress(ctx context.Context, look func(context.Context) progress) {
	if !rpc.Sleep(ctx, redrawEvery) {
		return
	}
	p := look(ctx)
	var label atomic.Value
	label.Store(p.String())
	bars := mpb.New(mpb.WithOutput(c.Err), mpb.WithWidth(24))
	bar := bars.AddBar(0, mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return label.Load().(string) })))
	for ; ctx.Err() == nil; p = look(ctx) {
		label.Store(p.String())
		bar.SetTotal(p.total, false)
		bar.SetCurrent(p.done)
		rpc.Sleep(ctx, redrawEvery)
	}
	bar.Abort(true)
	bars.Wait()
}
