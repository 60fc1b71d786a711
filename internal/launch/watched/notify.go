package watched

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// observer hears what this node's processes do to the program's files. The program
// is never held up, and its single writes wake nobody but for an output.
type observer struct {
	matcher
	began   time.Time
	file    *os.File // inotify
	events  uint32
	news    chan struct{} // there are writes to collect
	stirred chan struct{} // a set's file has changed

	mu       sync.Mutex
	buffer   [64 << 10]byte
	paths    map[int32][]string // by watch; a directory may go by several names
	watches  map[string]int32   // of directories below the fixed ones
	floor    string             // the key of the set that the launch began at
	passed   string             // the key of the newest set that is of no more interest
	moved    map[uint32]string  // the old names of files, by the rename's cookie
	restored map[int32]bool     // the watches of restored files, until one has been read
	reading  uint32             // the events that show that
	modified map[int32]bool     // those of the watches that have had a write, in a trial
	read     bool
	links    map[linkTarget]string // the outputs that are links
	writes   []write
	strays   map[string]bool // the shapes of names that match nothing; nil once one has matched
	broken   error
	timeline
}

// maxStrays bounds what a node says of files that match no pattern.
const maxStrays = 256

func newObserver(m matcher, floor string, news chan struct{}) (*observer, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("watch files: %w; see fs.inotify.max_user_instances", err)
	}
	o := &observer{matcher: m, began: time.Now().Add(-clockTick), floor: floor, passed: floor, moved: map[uint32]string{}, links: map[linkTarget]string{}, file: os.NewFile(uintptr(fd), "inotify"), news: news, stirred: make(chan struct{}, 1),
		events: unix.IN_CREATE | unix.IN_CLOSE_WRITE | unix.IN_MOVED_FROM | unix.IN_MOVED_TO,
		paths:  map[int32][]string{}, watches: map[string]int32{}, strays: map[string]bool{}, timeline: newTimeline()}
	o.launchNs, o.newestNs = o.began.UnixNano(), o.began.UnixNano()
	if len(m.output) > 0 {
		o.events |= unix.IN_OPEN | unix.IN_CLOSE_NOWRITE
	}
	for _, dir := range m.dirs() {
		if _, err := o.follow(dir, o.events|unix.IN_DELETE_SELF|unix.IN_MOVE_SELF); err != nil {
			return nil, err
		}
	}
	o.followExisting()
	go o.listen()
	return o, nil
}

func (o *observer) control(do func(fd int)) {
	if conn, err := o.file.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { do(int(fd)) }) // it fails only once the watcher is leaving
	}
}

func (o *observer) follow(path string, events uint32) (watch int32, err error) {
	if watch, err = o.addWatch(path, events); err == nil && !slices.Contains(o.paths[watch], path) {
		o.paths[watch] = append(o.paths[watch], path)
	}
	return watch, err
}

func (o *observer) addWatch(path string, events uint32) (watch int32, err error) {
	o.control(func(fd int) {
		var added int
		added, err = unix.InotifyAddWatch(fd, path, events|unix.IN_MASK_ADD)
		watch = int32(added)
	})
	if err != nil {
		return 0, fmt.Errorf("watch %s: %w; see fs.inotify.max_user_watches", path, err)
	}
	return watch, nil
}

// followDir may fail, since listings find the files there anyway.
func (o *observer) followDir(path string) {
	if _, known := o.watches[path]; !known {
		if watch, err := o.follow(path, o.events); err == nil {
			o.watches[path] = watch
		}
	}
}

func (o *observer) followListed(path string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.followDir(path)
}

// release forgets the sets up to a key.
func (o *observer) release(floor string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.passed = max(o.passed, floor)
	for path, watch := range o.watches {
		if n, _ := o.parse(path); n.key != "" && n.key <= floor {
			o.control(func(fd int) { _, _ = unix.InotifyRmWatch(fd, uint32(watch)) }) // it may have gone with its directory
		}
	}
	for key := range o.spans {
		if key <= floor {
			delete(o.spans, key)
		}
	}
}

func (o *observer) listen() {
	conn, err := o.file.SyscallConn()
	for err == nil {
		for !o.catchUp() {
			time.Sleep(recheckAfter)
		}
		err = conn.Read(func(fd uintptr) bool {
			queued, _ := unix.IoctlGetInt(int(fd), unix.TIOCINQ)
			return queued > 0
		})
	}
}

// catchUp takes in all events so far, and reports whether every output's length is known.
func (o *observer) catchUp() (known bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.readEvents()
	known = o.measure(o.readEvents)
	if len(o.writes) > 0 || o.broken != nil {
		nudge(o.news)
	}
	return known
}

func (o *observer) readEvents() {
	for n := 1; n > 0; {
		n = 0
		o.control(func(fd int) { n, _ = unix.Read(fd, o.buffer[:]) }) // it fails when the queue is empty
		for events := o.buffer[:max(n, 0)]; len(events) > 0; {
			word := func(i int) uint32 { return binary.NativeEndian.Uint32(events[4*i:]) }
			e := unix.InotifyEvent{Wd: int32(word(0)), Mask: word(1), Cookie: word(2), Len: word(3)}
			name := bytes.TrimRight(events[unix.SizeofInotifyEvent:][:e.Len], "\x00")
			events = events[unix.SizeofInotifyEvent+e.Len:]
			if e.Mask&unix.IN_Q_OVERFLOW != 0 {
				o.overflowed()
			}
			for _, path := range o.paths[e.Wd] {
				o.handle(filepath.Join(path, string(name)), e.Mask, e.Cookie)
			}
			if o.restored[e.Wd] {
				o.usedRestored(e.Wd, e.Mask)
			}
			if link, ok := o.links[linkTarget{e.Wd, string(name)}]; ok {
				o.handle(link, e.Mask, 0)
			}
			if e.Mask&unix.IN_IGNORED != 0 {
				delete(o.paths, e.Wd)
			}
		}
	}
	o.caughtUp()
}

func (o *observer) overflowed() {
	nudge(o.stirred)
	if o.lostEvents(); o.naming == byRename {
		o.broken = errors.New("the kernel dropped news of the program's files; raise fs.inotify.max_queued_events")
	}
}

func (o *observer) handle(path string, mask, cookie uint32) {
	if mask&unix.IN_MOVED_FROM != 0 {
		if len(o.moved) == keptStates {
			clear(o.moved)
		}
		o.moved[cookie] = path
	}
	switch {
	case mask&(unix.IN_DELETE_SELF|unix.IN_MOVE_SELF) != 0:
		o.broken = fmt.Errorf("the job removed the directory %s, which is watched; have it leave the directory in place", path)
	case mask&unix.IN_IGNORED != 0:
		delete(o.watches, path)
	case mask&unix.IN_MOVED_FROM != 0:
	case mask&unix.IN_MODIFY != 0:
		o.wroteOutput(path)
	case mask&unix.IN_ISDIR == 0 && o.isOutput(path):
		o.handleOutput(path, mask)
	case mask&unix.IN_CLOSE_NOWRITE != 0:
		o.closedSet(path, false)
	default:
		o.handleOther(path, o.moved[cookie], mask)
	}
}

func (o *observer) handleOutput(path string, mask uint32) {
	if mask&(unix.IN_CREATE|unix.IN_MOVED_TO) != 0 || o.outputs[path] == nil {
		if _, err := o.follow(path, unix.IN_MODIFY); err != nil && !errors.Is(err, unix.ENOENT) {
			o.broken = err
		}
		o.followLink(path)
		o.metOutput(path)
	}
	o.usedOutput(path, mask)
}

func (o *observer) handleOther(path, from string, mask uint32) {
	n, ok := o.parse(path)
	if mask&unix.IN_OPEN != 0 {
		if ok && n.whole && !n.pointer && mask&unix.IN_ISDIR == 0 {
			o.openedSet(path)
		} else if !ok && mask&unix.IN_ISDIR == 0 && !isOurs(filepath.Base(path)) {
			o.openedStray(path)
		}
		return
	} else if !ok {
		o.stray(path, mask)
		return
	}
	nudge(o.stirred)
	if mask&unix.IN_ISDIR != 0 {
		o.followDir(path)
	}
	var begun source
	if old, _ := o.parse(from); mask&unix.IN_CLOSE_WRITE != 0 {
		if begun = (source{at: o.closedSet(path, true), name: path}); o.naming == bySlot && len(o.output) > 0 && o.wasOnlyRead(path) {
			if o.slots[n.rank] != n.key {
				delete(o.slots, n.rank) // the rank has left that slot, so its next write there begins a turn
			}
			return
		}
	} else if mask&unix.IN_CREATE != 0 && len(o.output) > 0 && !n.pointer {
		begun = creation(path, mask&unix.IN_ISDIR != 0)
	} else if mask&unix.IN_MOVED_TO != 0 && len(o.output) > 0 && !n.pointer && (old.key == "" || old.key != n.key) {
		begun = o.origin(path, from, mask&unix.IN_ISDIR != 0)
	}
	switch {
	case n.pointer:
		return
	case o.naming == byRename && mask&unix.IN_MOVED_TO != 0:
		o.strays, o.writes = nil, append(o.writes, write{Path: path, Renamed: true, heard: time.Now()})
		o.renamedSet(path, n.rank, begun)
	case n.key != "":
		if o.strays != nil && !o.naming.reused() && n.key < o.floor {
			o.writes = append(o.writes, write{Path: path}) // see sets.rewound
		} else if n.key != o.floor {
			o.strays = nil
		}
		if old := !o.naming.reused() && n.key < o.passed; old && mask&unix.IN_MOVED_TO != 0 {
			o.writes = append(o.writes, write{Path: path, Past: repacked})
		} else if old && mask&unix.IN_CREATE == 0 {
			o.writes = append(o.writes, write{Path: path, Past: rewritten})
		}
		o.wroteSet(n, begun, mask&unix.IN_ISDIR != 0, o.naming.reused())
	}
}

func (o *observer) stray(path string, mask uint32) {
	if mask&unix.IN_CREATE != 0 && len(o.output) > 0 && !isOurs(filepath.Base(path)) {
		o.created(path)
	} else if mask&unix.IN_CLOSE_WRITE != 0 {
		o.filled(path)
	}
	if o.strays == nil || len(o.strays) == maxStrays || isOurs(filepath.Base(path)) {
		return
	} else if shape := shapeOf(path); !o.strays[shape] {
		o.strays[shape], o.writes = true, append(o.writes, write{Path: path})
	}
}

// shapeOf is the same for names that differ only in their numbers.
func shapeOf(path string) string { return digits.ReplaceAllString(path, "0") }

// collect returns what has been heard since the last call.
func (o *observer) collect() ([]write, error) {
	o.catchUp()
	o.mu.Lock()
	writes, err := o.writes, o.broken
	o.writes = nil
	o.mu.Unlock()
	for i, w := range writes {
		if w.Renamed {
			writes[i].Age = time.Since(w.heard)
		} else {
			writes[i].ModifiedNs = stampOf(w.Path).modifiedNs
		}
	}
	// Fortran opens a file for writing even to read it.
	return slices.DeleteFunc(writes, func(w write) bool { return !w.Renamed && w.ModifiedNs < o.began.UnixNano() }), err
}
