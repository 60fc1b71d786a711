package watched

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rights"
	"halyard.example/kedge/internal/launch/firststart"
	"halyard.example/kedge/internal/store"
)

// watcher carries out a Session's orders on one node.
type watcher struct {
	greeting
	matcher    matcher
	k          keeper
	connect    func(client.Options) (keeper, error)
	processes  func() []string // the program's on this node, as directories in /proc
	vacate     func() error    // returns once no process can write to the files
	shared     []string
	news       chan struct{} // a file has been renamed
	lister     *lister
	poll       <-chan time.Time           // nil until the program may start
	told       time.Time                  // of the lister's last change that the Session knows of
	renames    *renames                   // to a fixed name
	present    stamp                      // of the file with that name, at the last poll
	readers    events                     // of the restored files
	saved      *record                    // that was restored
	replaced   map[string]*rights.Holders // of the files that were in its way, since 0.5.0 saved none
	given      map[identity]bool          // those of its files that are watched for a reader
	first      []*firststart.Keeper       // of the start notes, until a set is saved
	signing    chan struct{}              // is full while a watcher that leaves is ending those, or its hiding
	begunAnew  []string                   // the outputs that an earlier launch wrote over, while there is no checkpoint
	brought    string                     // a restart file that the user has brought to any node, while there is none
	movedAside []string                   // since the last report
	anewSigns  []string                   // of the outputs that have begun anew since the checkpoint
	trials     trials
	rotations  rotations
	spares     spares
	endings    endings
	departures *departures   // nil unless this node listens
	packers    *packers      // the same
	begun      chan struct{} // a new output has been heard of
	observing  bool          // the program may have started
	inspected  inspection
	verdicts   map[string]verdict  // by key
	searches   map[string]searches // by output
	spans      spans
	rewound    map[string]int64 // the outputs' sizes, as the restore has left them
	hiding     hiding           // after the loss of a node
	staged     staging
	last       savedSet
	marks      map[string]mark // of the outputs in this node's care, at the last set
	unproven   marks           // those that had no later record then
	marked     map[string]stamp
	recounts   map[string]recount
}

// keeper is what a watcher needs of the client library.
type keeper interface {
	Probe() (client.Info, error)
	SavedSize(name string) (int64, error)
	SavedEntries() ([]client.Entry, error)
	Restore() (client.Info, error)
	ReadPath(name string) (string, error)
	WritePath(name string) (string, error)
	Protect(name string, data any) error
	Unprotect(name string) error
	Hold(reason string)
	Checkpoint(step int64, flags client.Flags) error
	Wait(level client.Level, timeout time.Duration) (client.Info, error)
	Close() error
}

func newWatcher() *watcher {
	w := &watcher{news: make(chan struct{}, 1), signing: make(chan struct{}, 1), verdicts: map[string]verdict{}, searches: map[string]searches{}, rewound: map[string]int64{}}
	w.connect = func(o client.Options) (keeper, error) { return client.Open(o) }
	w.processes = func() []string { return processesOf(w.Run) }
	w.rotations = rotations{node: w, held: map[string]*os.File{}, launched: map[uint64]mark{}, outlived: map[string][]string{}, glimpses: map[string]glimpse{}}
	w.spares.of, w.spans = map[string][]*spare{}, spans{}
	w.begun = make(chan struct{}, 1)
	w.vacate = w.awaitLeavers
	return w
}

// Serve is the watcher of a node, until its orders end.
func Serve(ctx context.Context, node string, orders io.Reader, reports io.Writer) {
	w, out, queue := newWatcher(), &sender{w: reports}, make(chan order, 2) // a census may follow an order that was not waited for
	ctx, ended := context.WithCancel(ctx)
	defer ended()
	go func() {
		defer ended()
		// The Session learns of an error from this process's exit.
		_ = receive(orders, func(to string) bool { return to == node || to == everyNode }, func(_ string, o order) { queue <- o })
	}()
	done := make(chan struct{})
	go func() {
		defer close(done)
		w.serve(ctx, queue, func(r report) error { return out.send(node, r) })
	}()
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(closeWait):
		select {
		case w.signing <- struct{}{}:
			<-w.signing
		case <-time.After(noteWait):
		}
	}
}

func (w *watcher) serve(ctx context.Context, orders <-chan order, send func(report) error) {
	for {
		var r report
		var err error
		select {
		case <-ctx.Done():
			w.close()
			return
		case <-w.news:
			r.Stirred = true
		case <-w.begun:
			err = w.rotations.look()
		case <-w.poll:
			r, err = w.lookAround()
		case o := <-orders:
			r, err = w.obey(ctx, o)
			r.Answer, r.Parting = true, o.Verb >= census
			r.Moved, w.movedAside = w.movedAside, nil
		}
		if err != nil {
			r.Failed, r.Code = err.Error(), errcode.CodeOf(err)
		}
		if r.Answer || r.Failed+r.Touched != "" || r.Stirred || len(r.Strays) > 0 {
			_ = send(r) // if the Session has gone, so will its orders
		}
	}
}

func (w *watcher) close() {
	w.hiding.leave(w)
	w.signing <- struct{}{}
	w.leaveFirst()
	<-w.signing
	w.removeSigns()
	w.readers.Close()
	if w.renames != nil {
		w.renames.events.Close()
	}
	w.departures.close()
	w.packers.close()
	if w.k != nil {
		_ = w.k.Close() // each checkpoint was waited for
	}
}

// lookAround tells the Session when to look at the sets. It rests at least four times as long as it works.
func (w *watcher) lookAround() (r report, err error) {
	began := time.Now()
	err = cmp.Or(w.lister.list(), w.hiding.checkRenamed(w), w.rotations.look())
	if w.matcher.naming == byRename {
		if now := stampOf(w.matcher.fixedName()); now != w.present {
			w.present, w.lister.changed = now, began
		}
	} else {
		r.Touched, w.lister.sequence.touched = w.lister.sequence.touched, ""
	}
	r.Stirred, w.told = w.lister.changed.After(w.told), w.lister.changed
	r.Strays, w.lister.unsaid = w.lister.unsaid, nil
	w.poll = time.After(max(min(time.Since(w.told)/4, listLatest), listSoonest, 4*time.Since(began)))
	return r, err
}

func (w *watcher) obey(ctx context.Context, o order) (r report, err error) {
	switch o.Verb {
	case begin:
		return r, w.begin(o.Greeting)
	case fetch:
		if r, err = w.fetch(); err == nil {
			r.Notes, err = revealEarlier(w, r.Sees)
		}
	case prepare:
		return w.prepare(o)
	case fill:
		return r, w.fill(o.Paths)
	case publish:
		for _, s := range o.Slices {
			err = cmp.Or(err, w.publish(s))
		}
	case takeStock:
		return w.takeStock(o.Shared)
	case weigh:
		return w.weigh(o.Key)
	case settle:
		return w.settle(o.Key, o.Certain)
	case hide:
		w.hiding = newHiding(w.Run, w.matcher, w.shared)
		r.Notes, err = w.hiding.begin(ctx, w)
	case observe:
		for _, path := range o.Moved {
			refreshName(path)
		}
		return w.observe(o.Key, o.Paths)
	case list:
		return w.list(o.Ended)
	case recall:
		r.Read = w.sawReader()
	case inspect:
		// What the program has flushed on this node must be seen on the one that searches it.
		if r, err = w.inspect(o.Key); err == nil && w.Flushed {
			err = w.syncOutputs()
		}
	case check:
		return w.check(ctx)
	case listOpen:
		r.Open = w.matcher.output.openBy(w.processes())
	case search:
		return w.findCuts(o.Key)
	case stage:
		return w.stage(o.Slices)
	case reinspect:
		if r, err = w.inspect(o.Key); err == nil && r.Against == "" {
			r.Against, err = w.markOutputs(o.Lengths)
		}
		if err == nil && r.Against == "" {
			r.Against, err = w.rotations.cover(o.Key)
		}
		r.Left, _ = w.departures.since(o.Key)
		r.Packed, r.Later = w.packers.readSince(o.Key), w.departures.madeAfter(o.Key)
		r.Held, err = w.rotations.outlived[o.Key], cmp.Or(w.hiding.checkRenamed(w), err)
	case confirm:
		return w.confirm(o.Key), nil
	case commit:
		if r, err = w.commit(o); err == nil && r.Against == "" && len(w.first) > 0 {
			w.retireFirst()
		}
	case discard:
		w.discard()
	case release:
		return w.release(o.Key, o.Superseded)
	case lookOut:
		return newestOwn(o.Greeting, o.Shared)
	case census:
		if !w.programGone() {
			r.Against = "the program still runs"
		}
	case leave:
		w.endFirst(true)
	}
	return r, err
}

func (w *watcher) observe(floor string, restored []string) (r report, err error) {
	w.observing = true
	w.removeSigns()
	sizes, err := w.ownOutputs()
	w.lister.beganNs = map[string]int64{}
	for _, dir := range w.lister.own {
		if err == nil {
			w.lister.beganNs[dir], err = clockAt(w.sign(dir))
		}
	}
	if err = cmp.Or(err, w.dropRestored(), w.awaitReader(restored)); err != nil {
		return r, err
	}
	for path, bytes := range sizes {
		at, _, _ := markOf(path, bytes) // without it, the file is read from its start
		w.searches[path] = searches{bytes, stampOf(path), map[string]cursor{floor: {mark: at, key: floor}}}
		w.rotations.launched[at.Inode] = at
	}
	l := w.lister
	l.start, l.strays, l.changed = floor, map[string]bool{}, time.Now()
	if w.matcher.naming != byRename {
		l.sequence = sequence{highest: map[part]string{}, witnesses: map[string]witness{}, arrivals: map[string]witnessed{}}
		err = l.release(floor)
	} else if w.renames, err = hearRenames(w.matcher.fixedName(), w.news); err == nil {
		r.Version, err = w.version()
	}
	if len(w.matcher.output) > 0 && w.matcher.naming != byRename {
		var deaf error
		outputs, _ := listOutputs(w.matcher, func(string) bool { return true }) // a save reports a directory that cannot be read
		w.packers = hearPackers(w.matcher, outputs)
		if w.departures, deaf = hearDepartures(w.matcher, w.begun); deaf != nil {
			r.Notes = append(r.Notes, "cannot hear of outputs that come and go within seconds: "+deaf.Error())
		}
	}
	if err == nil && len(l.own) > 0 {
		_, err = w.lookAround()
	}
	return r, err
}

// list takes ended once the program has exited with 0.
func (w *watcher) list(ended bool) (r report, err error) {
	if w.matcher.naming == byRename {
		r.Version, err = w.version()
		return r, err
	}
	l, q := w.lister, &w.lister.sequence
	if err := l.list(); err != nil {
		return r, err
	}
	l.date()
	r = report{Sets: l.sets, Behind: cmp.Or(q.behind, q.arrived(false)), Touched: q.touched}
	if w.observing && l.floor == l.start {
		r.World = worldOf(w.processes())
	}
	if early := q.arrived(true); ended && early != "" {
		return r, errStartedOver(early)
	} else if ended {
		if w.Done == "" { // which lets a program finish a set late
			r.Behind = cmp.Or(r.Behind, q.fallen)
		}
		if err = cmp.Or(w.hiding.checkRenamed(w), w.rotations.look(), w.endings.missed, w.trials.judge()); err == nil && w.LostNodes && l.floor != "" {
			_, err = w.findCuts(l.floor) // no save may follow the last rows
		}
		w.spares.dropNeedless()
	}
	return r, cmp.Or(err, w.last.check(ended && q.top == l.floor))
}

// release forgets what concerns the sets before the one that was saved.
func (w *watcher) release(floor string, superseded []string) (r report, err error) {
	if w.lister.strays = nil; w.matcher.naming == byRename {
		return r, nil
	}
	maps.DeleteFunc(w.verdicts, func(key string, _ verdict) bool { return key <= floor })
	maps.DeleteFunc(w.rotations.outlived, func(key string, _ []string) bool { return key <= floor })
	w.departures.release(floor)
	w.packers.release(floor)
	w.endings.release(w)
	for ; len(w.anewSigns) > 0; w.anewSigns = w.anewSigns[1:] {
		removeIfEmpty(w.anewSigns[0])
	}
	for _, s := range w.searches {
		maps.DeleteFunc(s.cursors, func(key string, _ cursor) bool { return key < floor })
	}
	r.Notes, err = w.spares.release(floor), w.lister.release(floor)
	if err := w.lister.prune(superseded); err != nil {
		r.Notes = append(r.Notes, "could not prune an old set: "+err.Error())
	}
	return r, err
}

// cares reports whether this node answers for a fixed directory. The first does for shared ones.
func (w *watcher) cares(dir string) bool { return w.Rank == 0 || !slices.Contains(w.shared, dir) }

// sign is a file by which the other nodes tell whether they see the first one's dir.
func (w *watcher) sign(dir string) string { return w.Owner.scratch(dir, w.Run) }

func (w *watcher) begin(g greeting) (err error) {
	w.greeting = g
	if w.matcher, err = g.compile(); err != nil {
		return err
	}
	for _, p := range w.matcher.restart {
		if store.IsPath(w.Store) && p.reaches(w.Store) {
			return errcode.New(errcode.Invalid, "--watch %q matches the store %s; narrow the pattern", p.text, w.Store)
		}
	}
	for _, dir := range w.matcher.dirs() {
		if err = errors.Join(err, os.MkdirAll(dir, private)); w.Rank == 0 && err == nil {
			err = os.WriteFile(w.sign(dir), nil, 0o600)
		}
	}
	if err != nil {
		return err
	}
	k, err := w.connect(client.Options{Run: g.Run, Rank: g.Rank, Size: g.Size, Socket: g.Socket, Snapshot: "copy", MaxStall: maxStall})
	if err == nil {
		w.k = k
	}
	return err
}
