package watched

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// lister finds the files that the program has written, in the directories that this node
// answers for. The kernel's events only say when to look: they miss other nodes' writes
// and the first in a new directory, and thousands of files overflow their queue.
type lister struct {
	matcher
	own    []string // the directories
	follow func(dir string)
	news   chan struct{} // there are writes to collect

	mu       sync.Mutex
	floor    string // the key of the newest set that is of no more interest
	round    int    // the first finds what was there at the launch
	began    time.Time
	inputs   map[string]stamp
	given    []string // the pointers that the first round found
	found    map[string]*found
	keys     map[string]int    // of the sets that are there, with the round that last listed each
	newest   map[uint64]string // the key of the last set that has each inode
	pointers map[string]*pointer
	holding  bool // the program has removed a file before its set was saved
	writes   []write
	changed  time.Time
	broken   error
}

type found struct {
	stamp
	key     string
	round   int // in which it was last listed
	removed bool
}

// run lists until ctx ends, and rests at least four times as long as it works.
func (l *lister) run(ctx context.Context, stirred <-chan struct{}) {
	for ctx.Err() == nil {
		start := time.Now()
		quiet := l.list(false)
		time.Sleep(max(gatherFor, 4*time.Since(start)))
		select {
		case <-ctx.Done():
		case <-stirred:
		case <-time.After(min(max(quiet/4, listSoonest), listLatest) - gatherFor):
		}
	}
}

// list returns how long nothing has changed. With last, the program has exited.
func (l *lister) list(last bool) (quiet time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.round++; l.round == 1 {
		l.began = time.Now()
	}
	heard := len(l.writes)
	for _, dir := range l.own {
		err := walk(dir, func(path string, e fs.DirEntry) bool {
			n, ok := l.parse(path)
			switch {
			case !ok || l.restart[n.pattern].dir != dir:
			case l.meet(path, n.key):
			case n.whole && n.pointer:
				l.readPointer(path, last)
			case n.whole && !e.IsDir():
				l.see(path, n.key)
			case e.IsDir() || e.Type() == fs.ModeSymlink:
				l.follow(path)
				return true
			}
			return false
		})
		l.broken = cmp.Or(l.broken, err)
	}
	if last && !l.naming.reused() {
		l.findRewritten()
	}
	maps.DeleteFunc(l.keys, func(_ string, round int) bool { return round < l.round })
	slices.SortStableFunc(l.writes[heard:], func(a, b write) int { return cmp.Compare(a.ModifiedNs, b.ModifiedNs) })
	if l.naming != byRename {
		l.noteRemovals()
	}
	if len(l.writes) > heard {
		l.changed = time.Now()
	}
	if len(l.writes) > 0 || l.broken != nil {
		nudge(l.news)
	}
	return time.Since(l.changed)
}

func (l *lister) isPast(key string) bool { return !l.naming.reused() && key != "" && key <= l.floor }

// meet reports whether a path's set is past. The program should begin no such set.
func (l *lister) meet(path, key string) (isPast bool) {
	if isPast = l.isPast(key); isPast && l.keys[key] == 0 && l.round > 1 {
		l.writes = append(l.writes, write{Path: path, Past: newLabel, ModifiedNs: stampOf(path).modifiedNs})
	}
	l.keys[key] = l.round
	return isPast
}

// sampledOfPast bounds the files of each past set that findRewritten looks at.
const sampledOfPast = 16

// findRewritten looks for earlier sets that the program has written after its newest. No event tells of that in
// a set's own directory, which is no longer followed, or of another node's doing.
func (l *lister) findRewritten() {
	since, newest, looked := l.began.UnixNano(), l.floor, map[string]int{}
	for _, f := range l.found {
		newest = max(newest, f.key)
	}
	for _, f := range l.found {
		if f.key == newest {
			since = max(since, f.modifiedNs)
		}
	}
	for _, dir := range l.own {
		err := walk(dir, func(path string, e fs.DirEntry) bool {
			n, ok := l.parse(path)
			if !ok || n.pointer || n.key >= newest || looked[n.key] == sampledOfPast {
				return false
			} else if !n.whole || e.IsDir() {
				return true
			}
			looked[n.key]++
			// A time far ahead is that of a file from elsewhere.
			if at := stampOf(path).modifiedNs; at > since && time.Until(time.Unix(0, at)) < patience {
				w := write{Path: path, Past: rewritten, ModifiedNs: at}
				if n.key >= l.floor || bornAt(path) >= since {
					w.Past = repacked
				}
				l.writes = append(l.writes, w)
			}
			return false
		})
		l.broken = cmp.Or(l.broken, err)
	}
}

// start returns the files of the newest set that was there at the launch, or all if their names do not say which that is.
func (l *lister) start() (paths []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	newest := ""
	for key := range l.keys {
		newest = max(newest, key)
	}
	return where(slices.Collect(maps.Keys(l.inputs)), func(path string) bool {
		n, _ := l.parse(path)
		return l.naming.reused() || n.key == newest
	})
}

func (l *lister) see(path, key string) {
	old := l.found[path]
	if old != nil {
		old.round = l.round
		if !l.naming.reused() && !l.holding {
			return
		}
	}
	if l.naming.reused() {
		refresh(path)
	}
	now := stampOf(path)
	if l.round == 1 {
		l.inputs[path] = now
	}
	if now == (stamp{}) || now == l.inputs[path] {
		return
	}
	l.found[path] = &found{stamp: now, key: key, round: l.round}
	if l.holding && (old == nil || old.inode != now.inode) {
		l.hold(path)
	}
	if old == nil || l.naming.reused() && old.stamp != now {
		again := old != nil && (now.inode != old.inode || now.bytes <= old.bytes) && time.Duration(now.modifiedNs-old.modifiedNs) > rewriteGap
		l.writes = append(l.writes, write{Path: path, ModifiedNs: now.modifiedNs, Listing: l.round, Again: again})
	}
}

// noteRemovals tells a file that has another name in its set, as a temporary one does, from one that is gone.
func (l *lister) noteRemovals() {
	type file struct {
		key   string
		inode uint64
	}
	present := map[file]bool{}
	for _, f := range l.found {
		if f.round == l.round {
			present[file{f.key, f.inode}] = true
		}
	}
	holding := l.holding
	l.newest = map[uint64]string{}
	for path, f := range l.found {
		l.newest[f.inode] = max(l.newest[f.inode], f.key)
		if f.round == l.round || f.removed {
			continue
		}
		f.removed = true
		if present[file{f.key, f.inode}] {
			l.forget(path)
			l.writes = append(l.writes, write{Path: path, Gone: true, ModifiedNs: f.modifiedNs})
		} else {
			l.holding = true
		}
	}
	if l.holding != holding {
		for path := range l.found {
			l.hold(path)
		}
	}
}

// Some programs remove a set as soon as the next is written, which is also when it is proven.
// A second name keeps such a file until then. Others get none, as it costs two calls for each file.
func (m matcher) held(path string) string { return m.owner.scratchFor(m.dirOf(path), "held "+path) }

// openOrHeld opens a set's file, under its second name if it has lost the first.
func (m matcher) openOrHeld(path string) (*os.File, fs.FileInfo, error) {
	f, info, err := open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return open(m.held(path))
	}
	return f, info, err
}

// checkOwn fails if a file has changed while it had another name, as when the program uses it again for a later set.
func (l *lister) checkOwn(path string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	own, stat := l.found[path], unix.Stat_t{}
	if own == nil || l.naming.reused() {
		return nil
	}
	held := unix.Stat(path, &stat) != nil
	if held && unix.Stat(l.held(path), &stat) != nil || own.stamp == (stamp{stat.Ino, stat.Size, stat.Mtim.Nano()}) || stat.Nlink == 1 {
		return nil
	} else if held || l.newest[stat.Ino] > own.key {
		return fmt.Errorf("the program has used %s again under another name, and written over it; have it write a new file for each set", path)
	}
	return nil
}

func (l *lister) hold(path string) {
	// Without the link the set may be lost, and the log then says so.
	_, _ = os.Remove(l.held(path)), os.Link(path, l.held(path))
}

func (l *lister) forget(path string) {
	if delete(l.found, path); l.holding {
		_ = os.Remove(l.held(path)) // the next launch clears what is left
	}
}

// release forgets the sets up to a key.
func (l *lister) release(floor string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.floor = max(l.floor, floor)
	for path, f := range l.found {
		if l.isPast(f.key) {
			l.forget(path)
		}
	}
}

func (l *lister) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.own = nil
	for path := range l.found {
		l.forget(path)
	}
}

// collect returns the writes since the last call.
func (l *lister) collect() ([]write, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	writes := l.writes
	l.writes = nil
	return writes, l.broken
}

func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
