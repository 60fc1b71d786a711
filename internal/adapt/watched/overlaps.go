package watched

import (
	"cmp"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// overlaps finds the sets that a process of this node still had open when the next was begun. A death closes files too, so
// such a set is in doubt until its writer begins yet another. The kernel queues the opens and closes, so a late look finds the same.
type overlaps struct {
	matcher
	events events

	mu      sync.Mutex
	dirs    map[int32]string           // by watch
	floor   string                     // the key of the newest set that is of no more interest
	newest  map[part]string            // the highest key that each part has begun
	created map[string]bool            // new files that have not been closed, and whether each has been opened
	late    map[part]map[string]string // a file of each set in doubt, by key
	missed  map[part]bool              // the queue has overflowed since the part began a set
	opened  string                     // the highest key that the watcher itself may have opened
	read    name                       // of the first set that this node's processes have read
	unread  map[string]bool            // the sets' files that they have not read since they wrote them
}

const overlapEvents = unix.IN_CREATE | unix.IN_OPEN | unix.IN_CLOSE | unix.IN_MOVE | unix.IN_DELETE | unix.IN_ONLYDIR

// hearOverlaps listens until close. It goes through only the directories in this node's care, and joins those
// below the others as this node's processes make or use them, since a shared one may hold every rank's.
func hearOverlaps(m matcher, floor string, cares func(dir string) bool) (*overlaps, error) {
	queue, err := newEvents()
	if err != nil {
		return nil, err
	}
	o := &overlaps{matcher: m, events: queue, floor: floor, dirs: map[int32]string{}, newest: map[part]string{},
		created: map[string]bool{}, late: map[part]map[string]string{}, missed: map[part]bool{}, unread: map[string]bool{}}
	for _, p := range m.restart {
		if err := o.join(p.dir); err != nil {
			queue.Close()
			return nil, err
		} else if cares(p.dir) {
			o.survey(p.dir)
		}
	}
	go func() {
		for queue.await() {
			o.mu.Lock()
			o.catchUp()
			o.mu.Unlock()
		}
	}()
	return o, nil
}

func (o *overlaps) close() {
	if o != nil {
		o.events.Close()
	}
}

func (o *overlaps) join(dir string) error {
	watch, err := o.events.add(dir, overlapEvents)
	if err == nil {
		o.dirs[watch] = dir
	}
	return err
}

// survey notes what a directory held before it was joined.
func (o *overlaps) survey(dir string) {
	// A listing reports a directory that cannot be read.
	_ = walk(dir, func(path string, e fs.DirEntry) bool { return o.meet(path, e.IsDir()) })
}

// meet takes a path that exists, and reports whether it is a directory that has been joined.
func (o *overlaps) meet(path string, isDir bool) (joined bool) {
	for _, n := range o.names(path) {
		switch p := n.part(0); {
		case n.key != "" && n.key <= o.floor:
		case isDir || !n.whole:
			joined = joined || o.join(path) == nil
		case n.key > o.newest[p]:
			o.newest[p] = n.key
			delete(o.late, p)
			delete(o.missed, p)
		}
	}
	return joined
}

// held takes a file that was open for writing until now.
func (o *overlaps) held(path string) {
	for _, n := range o.names(path) {
		if p := n.part(0); n.whole && n.key < o.newest[p] {
			if o.late[p] == nil {
				o.late[p] = map[string]string{}
			}
			o.late[p][n.key] = path
		}
	}
}

func (o *overlaps) catchUp() {
	// The files of a directory that is joined late may have been open until now.
	var unheard []string
	defer func() {
		for _, dir := range unheard {
			_ = walk(dir, func(path string, e fs.DirEntry) bool { o.held(path); return e.IsDir() })
		}
	}()
	o.events.drainByWatch(func(watch int32, mask uint32, name string) {
		dir, known := o.dirs[watch]
		switch path, isDir := filepath.Join(dir, name), mask&unix.IN_ISDIR != 0; {
		case mask&unix.IN_Q_OVERFLOW != 0:
			clear(o.created)
			for p := range o.newest {
				o.missed[p] = true
			}
		case mask&unix.IN_IGNORED != 0:
			delete(o.dirs, watch)
		case !known || name == "":
		case mask&(unix.IN_CREATE|unix.IN_MOVED_TO) != 0:
			if o.meet(path, isDir) {
				if o.survey(path); mask == unix.IN_CREATE|unix.IN_ISDIR && time.Since(time.Unix(0, bornNs(path))) > lateJoin {
					unheard = append(unheard, path)
				}
			} else if mask == unix.IN_CREATE && o.isRestart(path) {
				o.created[path] = false
			}
		case isDir:
		case mask&unix.IN_OPEN != 0:
			if _, isNew := o.created[path]; isNew {
				o.created[path] = true
			}
			o.meet(path, false) // another node may have made it
		default:
			delete(o.created, path)
			switch n, _ := o.parse(path); {
			case mask&unix.IN_CLOSE_WRITE != 0:
				if o.held(path); n.whole && !n.marker {
					o.unread[path] = true
				}
			case mask != unix.IN_CLOSE_NOWRITE:
				delete(o.unread, path)
			case n.whole && n.key > max(o.floor, o.opened):
				delete(o.unread, path)
				o.read = cmp.Or(o.read, n)
			}
		}
	})
}

// firstRead returns the label of a set that has come during the launch, and that the program has read.
func (o *overlaps) firstRead() string {
	if o == nil {
		return ""
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.catchUp()
	return o.read.label
}

// unconfirmedSets has the keys of the sets that are so.
func (o *overlaps) unconfirmedSets() map[string]int64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	sets := map[string]int64{}
	for path := range o.unread {
		n, _ := o.parse(path)
		sets[n.key] = unconfirmed
	}
	return sets
}

// doubt says why a set may have been closed by a death. It is also told which files of any set are open for writing now.
func (o *overlaps) doubt(key string, open []string) string {
	if o == nil {
		return ""
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.catchUp()
	o.opened = max(o.opened, key)
	joined := slices.Collect(maps.Values(o.dirs))
	unheard := where(open, func(path string) bool { return !slices.Contains(joined, filepath.Dir(path)) })
	for _, path := range unheard {
		for dir, top := filepath.Dir(path), o.dirOf(path); dir != top && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
			o.meet(dir, true)
		}
		o.meet(path, false)
	}
	// A dying process is out of sight before its files are closed.
	for path, opened := range o.created {
		if opened {
			o.held(path)
		}
	}
	var paths []string
	for _, sets := range o.late {
		if path, is := sets[key]; is {
			paths = append(paths, path)
		}
	}
	const wayOn = ", and a crash closes files too; it waits for one more set, unless you give --done"
	if len(paths) > 0 {
		return slices.Min(paths) + " was open when the next set was begun" + wayOn
	} else if len(o.missed) > 0 {
		return "too many files were opened to tell when it was closed" + wayOn
	}
	return ""
}

// release forgets the sets up to a key.
func (o *overlaps) release(floor string) {
	if o == nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.floor = floor
	isPast := func(path string) bool { n, _ := o.parse(path); return n.key != "" && n.key <= floor }
	maps.DeleteFunc(o.created, func(path string, _ bool) bool { return isPast(path) })
	maps.DeleteFunc(o.unread, func(path string, _ bool) bool { return isPast(path) })
	for watch, dir := range o.dirs {
		if isPast(dir) {
			o.events.remove(watch)
		}
	}
}
