package watched

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
)

// watcher carries out a Session's orders on one node.
type watcher struct {
	greeting
	matcher
	k        *client.Client
	shared   []string
	observer *observer // nil until the program may start
	saved    *record   // that was restored
	staged   staging
}

// Serve is the watcher of a node, until its orders end.
func Serve(ctx context.Context, node string, orders io.Reader, reports io.Writer) {
	out, queue := &sender{w: reports}, make(chan order, 1)
	ctx, ended := context.WithCancel(ctx)
	defer ended()
	go func() {
		defer ended()
		// The Session learns of an error from this process's exit.
		_ = receive(orders, func(to string) bool { return to == node }, func(_ string, o order) { queue <- o })
	}()
	done := make(chan struct{})
	go func() {
		defer close(done)
		new(watcher).serve(ctx, queue, func(r report) error { return out.send(node, r) })
	}()
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(closeWait):
	}
}

func (w *watcher) serve(ctx context.Context, orders <-chan order, send func(report) error) {
	var news <-chan struct{}
	var gathered <-chan time.Time
	for {
		var r report
		var err error
		select {
		case <-ctx.Done():
			if w.k != nil {
				_ = w.k.Close() // each checkpoint was waited for
			}
			return
		case <-news:
			news, gathered = nil, time.After(gatherFor)
			continue
		case <-gathered:
			gathered = nil
		case o := <-orders:
			r, err = w.obey(o)
			r.Answer = true
		}
		// After the order's work, so that the answer has every write that could have disturbed it.
		if w.observer != nil && err == nil {
			if r.Writes, err = w.observer.collect(); gathered == nil {
				news = w.observer.news
			}
		}
		if err != nil {
			r.Failed, r.Code = err.Error(), errcode.CodeOf(err)
		}
		if r.Answer || r.Failed != "" || len(r.Writes) > 0 {
			_ = send(r) // if the Session has gone, so will its orders
		}
	}
}

func (w *watcher) obey(o order) (r report, err error) {
	switch o.Verb {
	case begin:
		return r, w.begin(o.Greeting)
	case fetch:
		return w.fetch()
	case prepare:
		return w.prepare(o)
	case fill:
		return r, w.fill(o.Paths)
	case publish:
		return r, w.publish(o.Slices)
	case observe:
		if err = w.dropRestored(); err == nil {
			w.observer, err = newObserver(w.matcher, w.Run, w.Regular)
		}
	case seek:
		r.Absent = where(o.Paths, isAbsent)
	case inspect:
		return w.inspect(o)
	case stage:
		return w.stage(o.Slices), nil
	case commit:
		return w.commit(o)
	case discard:
		w.discard()
	case flush:
	}
	return r, err
}

// mark is a file by which the other nodes tell whether they see the first one's dir.
func (w *watcher) mark(dir string) string { return filepath.Join(dir, scratchPrefix+w.Run) }

func (w *watcher) begin(g greeting) (err error) {
	w.greeting = g
	if w.matcher, err = g.compile(); err != nil {
		return err
	}
	for _, dir := range w.dirs() {
		if err = errors.Join(err, os.MkdirAll(dir, 0o777)); w.Rank == 0 && err == nil {
			err = os.WriteFile(w.mark(dir), nil, 0o600)
		}
	}
	if err == nil {
		w.k, err = client.Open(client.Options{Run: g.Run, Rank: g.Rank, Size: g.Size, Socket: g.Socket, Snapshot: "copy", MaxStall: maxStall})
	}
	return err
}
