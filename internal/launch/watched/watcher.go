package watched

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/firststart"
)

// watcher carries out a Session's orders on one node.
type watcher struct {
	greeting
	matcher
	k         *client.Client
	shared    []string
	news      chan struct{} // there are writes to collect
	observer  *observer     // nil until the program may start
	lister    *lister
	standing  standing
	saved     *record              // that was restored
	given     map[identity]bool    // those of its files that are watched for a reader
	untouched map[string]stamp     // in a trial, how those in its care were at the launch
	first     []*firststart.Keeper // of the start notes, until a set is saved
	staged    staging
	marks     map[string]mark // of the outputs in this node's care, at the last set
	marked    map[string]stamp
	recounts  map[string]recount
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
		(&watcher{news: make(chan struct{}, 1)}).serve(ctx, queue, func(r report) error { return out.send(node, r) })
	}()
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(closeWait):
	}
}

func (w *watcher) serve(ctx context.Context, orders <-chan order, send func(report) error) {
	for {
		var r report
		var err error
		select {
		case <-ctx.Done():
			w.endFirst()
			if w.lister != nil {
				w.lister.close()
			}
			if w.k != nil {
				_ = w.k.Close() // each checkpoint was waited for
			}
			return
		case <-w.news:
		case o := <-orders:
			r, err = w.obey(ctx, o)
			r.Answer = true
		}
		// After the order's work, so that the answer has every write that could have disturbed it.
		if w.observer != nil && err == nil {
			heard, deaf := w.observer.collect()
			listed, unread := w.lister.collect()
			r.Writes, err = append(heard, listed...), cmp.Or(deaf, unread)
		}
		if err != nil {
			r.Failed, r.Code = err.Error(), errcode.CodeOf(err)
		}
		if r.Answer || r.Failed != "" || len(r.Writes) > 0 {
			_ = send(r) // if the Session has gone, so will its orders
		}
	}
}

func (w *watcher) obey(ctx context.Context, o order) (r report, err error) {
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
		for _, s := range o.Slices {
			err = cmp.Or(err, w.publish(s))
		}
	case observe:
		return w.observe(ctx, o.Key, o.Paths, o.Trial)
	case inspect:
		return w.inspect(o)
	case stage:
		return w.stage(o.Slices)
	case commit:
		if r, err = w.commit(o); err == nil && r.Against == "" && len(w.first) > 0 {
			w.retireFirst()
		}
	case discard:
		w.discard()
	case release:
		w.lister.release(o.Key)
		w.observer.release(o.Key)
	case flush:
		w.lister.list(o.Finished)
		r.Redone = w.redone()
		// In this order, a mapping that ends meanwhile is not missed.
		r.Read = w.mapsRestored() || w.observer.sawReader()
		if o.Finished {
			w.observer.exited()
		}
	}
	return r, err
}

func (w *watcher) observe(ctx context.Context, floor string, restored []string, trial bool) (r report, err error) {
	if err = w.dropRestored(); err != nil {
		return r, err
	} else if w.observer, err = newObserver(w.matcher, floor, w.news); err != nil {
		return r, err
	}
	if w.given = identify(restored); trial {
		w.stampGiven(restored)
	}
	w.observer.awaitReader(restored, w.onlyRead(), trial)
	w.lister = &lister{matcher: w.matcher, own: where(w.dirs(), w.cares), follow: w.observer.followListed, news: w.news, floor: floor,
		found: map[string]*found{}, keys: map[string]int{}, inputs: map[string]stamp{}, pointers: map[string]*pointer{}, changed: time.Now()}
	if w.lister.list(false); len(w.lister.own) > 0 {
		go w.lister.run(ctx, w.observer.stirred)
	}
	r.Start = w.lister.start()
	w.standing = w.standingAmong(slices.Concat(r.Start, w.lister.given))
	r.Outputs, err = w.ownOutputs()
	return r, err
}

// cares reports whether this node answers for a fixed directory. The first does for shared ones.
func (w *watcher) cares(dir string) bool { return w.Rank == 0 || !slices.Contains(w.shared, dir) }

// sign is a file by which the other nodes tell whether they see the first one's dir.
func (w *watcher) sign(dir string) string { return w.owner.scratch(dir, w.Run) }

func (w *watcher) begin(g greeting) (err error) {
	w.greeting = g
	if w.matcher, err = g.compile(); err != nil {
		return err
	}
	w.owner = g.Owner
	for _, p := range w.restart {
		p.dir, _ = filepath.Abs(p.dir)
		if n, _ := p.match(w.Store); n.whole || n.label != "" {
			return errcode.New(errcode.Invalid, "--watch %q matches the store %s; narrow the pattern", p.text, w.Store)
		}
	}
	for _, dir := range w.dirs() {
		if err = errors.Join(err, os.MkdirAll(dir, private)); w.Rank == 0 && err == nil {
			err = os.WriteFile(w.sign(dir), nil, 0o600)
		}
	}
	if err == nil {
		w.k, err = client.Open(client.Options{Run: g.Run, Rank: g.Rank, Size: g.Size, Socket: g.Socket, Snapshot: "copy", MaxStall: maxStall})
	}
	return err
}
