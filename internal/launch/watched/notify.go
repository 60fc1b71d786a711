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

// observer follows what this node's processes do to the program's files. The
// program is never held up, and its single writes wake nobody but for an output.
type observer struct {
	matcher
	run      string
	counting bool          // processes, which delays a report and serves only Config.Regular
	file     *os.File      // inotify
	news     chan struct{} // there are writes to collect

	mu       sync.Mutex
	buffer   [16 << 10]byte
	paths    map[int32][]string // by watch; a directory may go by several names
	before   map[string]stamp   // restart files that were there at the launch, until they are written
	writes   []write
	pending  map[string]int // each file's place in writes
	label    string         // of the last write
	census   int            // the program's processes when that label began; 0 until counted
	echoes   []int          // watches on that label's files
	moved    string         // by the last event
	outputs  map[string]*length
	initial  map[string]int64 // their sizes at the launch
	appended map[string]bool
	fresh    []string                      // outputs that may have had writes before they were followed
	lengths  map[string]map[string]*length // by label: the outputs as they were at its last write
	labels   []string                      // in lengths, oldest first
	broken   error
}

func newObserver(m matcher, run string, counting bool) (*observer, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("watch files: %w; see fs.inotify.max_user_instances", err)
	}
	o := &observer{matcher: m, run: run, counting: counting, file: os.NewFile(uintptr(fd), "inotify"), news: make(chan struct{}, 1),
		paths: map[int32][]string{}, pending: map[string]int{}, before: map[string]stamp{},
		outputs: map[string]*length{}, initial: map[string]int64{}, appended: map[string]bool{}, lengths: map[string]map[string]*length{}}
	for _, dir := range m.dirs() {
		o.follow(dir, unix.IN_OPEN|unix.IN_CREATE|unix.IN_CLOSE_WRITE|unix.IN_MOVED_FROM|unix.IN_MOVED_TO|unix.IN_DELETE_SELF|unix.IN_MOVE_SELF)
		found, err := listFiles(dir)
		o.broken = errors.Join(o.broken, err)
		for _, path := range found {
			if m.isOutput(path) {
				o.followOutput(path)
				o.initial[path] = stampOf(path).bytes
			} else if m.isRestart(path) {
				if o.before[path] = stampOf(path); m.rolling {
					o.echo(path)
				}
			}
		}
	}
	go o.listen()
	return o, o.broken
}

func (o *observer) control(do func(fd int)) {
	if conn, err := o.file.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { do(int(fd)) }) // it fails only once the watcher is leaving
	}
}

func (o *observer) follow(path string, events uint32) {
	o.control(func(fd int) {
		if watch, err := unix.InotifyAddWatch(fd, path, events); err == nil {
			o.paths[int32(watch)] = append(o.paths[int32(watch)], path)
		} else if !errors.Is(err, unix.ENOENT) {
			o.broken = fmt.Errorf("watch %s: %w; see fs.inotify.max_user_watches", path, err)
		}
	})
}

func (o *observer) followOutput(path string) {
	o.follow(path, unix.IN_MODIFY)
	o.outputs[path] = new(length)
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
	readings := map[*length]int64{}
	for path, l := range o.outputs {
		if !l.sure {
			readings[l] = stampOf(path).bytes
		}
	}
	o.readEvents()
	known = true
	for _, l := range o.outputs {
		if bytes, ok := readings[l]; ok && !l.sure {
			*l = length{bytes: bytes, read: true, sure: l.read && l.bytes == bytes}
		}
		known = known && l.sure
	}
	if len(o.writes) > 0 || o.broken != nil {
		select {
		case o.news <- struct{}{}:
		default:
		}
	}
	return known
}

func (o *observer) readEvents() {
	for n := 1; n > 0; {
		n = 0
		o.control(func(fd int) { n, _ = unix.Read(fd, o.buffer[:]) }) // it fails when the queue is empty
		for events := o.buffer[:max(n, 0)]; len(events) > 0; {
			word := func(i int) uint32 { return binary.NativeEndian.Uint32(events[4*i:]) }
			e := unix.InotifyEvent{Wd: int32(word(0)), Mask: word(1), Len: word(3)}
			name := bytes.TrimRight(events[unix.SizeofInotifyEvent:][:e.Len], "\x00")
			events = events[unix.SizeofInotifyEvent+e.Len:]
			if e.Mask&unix.IN_Q_OVERFLOW != 0 {
				o.broken = errors.New("the kernel dropped news of the program's files; raise fs.inotify.max_queued_events")
			}
			if e.Mask&unix.IN_OPEN != 0 {
				continue // see echo
			}
			for _, path := range o.paths[e.Wd] {
				o.handle(filepath.Join(path, string(name)), e.Mask)
			}
		}
	}
	for _, path := range o.fresh {
		o.outputs[path], o.appended[path] = new(length), o.appended[path] || stampOf(path).bytes > 0
	}
	o.fresh = nil
}

func (o *observer) handle(path string, mask uint32) {
	from := o.moved
	o.moved = ""
	switch {
	case mask&(unix.IN_DELETE_SELF|unix.IN_MOVE_SELF) != 0:
		o.broken = fmt.Errorf("the job removed the directory %s, which is watched; have it leave the directory in place", path)
	case mask&(unix.IN_ISDIR|unix.IN_IGNORED) != 0:
	case mask&unix.IN_MOVED_FROM != 0:
		o.moved = path
	case mask&unix.IN_MODIFY != 0:
		o.outputs[path], o.appended[path] = new(length), true
	case o.isRestart(path):
		o.wrote(path, from, mask)
	case mask&unix.IN_CLOSE_WRITE == 0 && o.isOutput(path):
		o.followOutput(path)
		o.fresh = append(o.fresh, path)
	}
}

func (o *observer) wrote(path, from string, mask uint32) {
	// Fortran opens a file for writing even to read it.
	if old, ok := o.before[path]; ok && old == stampOf(path) {
		return
	}
	delete(o.before, path)
	n, _ := o.restartFile(path)
	if n.label != o.label {
		o.label, o.census = n.label, 0
		o.forgetEchoes()
		clear(o.pending) // a rolling name may be in writes already, for an earlier set
	}
	if _, ok := o.pending[path]; !ok {
		o.pending[path], o.writes = len(o.writes), append(o.writes, write{Path: path})
	}
	w := &o.writes[o.pending[path]]
	if mask&unix.IN_MOVED_TO != 0 {
		w.From = from
	}
	if mask&unix.IN_CREATE == 0 {
		w.Closes++
	} else {
		o.echo(path)
	}
	o.markLengths(n.label)
}

// The kernel merges an event with an equal one just before it, which would hide closes.
// The events of opens keep one process's closes apart, and an echo those of several.
// Without one a set may only be saved later, so errors do not matter.
func (o *observer) echo(path string) {
	o.control(func(fd int) {
		if watch, err := unix.InotifyAddWatch(fd, path, unix.IN_CLOSE_WRITE); err == nil && !o.rolling {
			o.echoes = append(o.echoes, watch)
		}
	})
}

func (o *observer) forgetEchoes() {
	o.control(func(fd int) {
		for _, watch := range o.echoes {
			_, _ = unix.InotifyRmWatch(fd, uint32(watch))
		}
	})
	o.echoes = nil
}

// collect returns the writes since the last call.
func (o *observer) collect() ([]write, error) {
	o.catchUp()
	o.mu.Lock()
	writes, census, err := o.writes, o.census, o.broken
	o.writes = nil
	clear(o.pending)
	o.mu.Unlock()
	if o.counting && len(writes) > 0 && census == 0 {
		census = len(processesOf(o.run))
		o.mu.Lock()
		o.census = census
		o.mu.Unlock()
	}
	for i := range writes {
		writes[i].Bytes, writes[i].Processes = stampOf(writes[i].Path).bytes, census
	}
	return writes, err
}

// changed returns those of paths that are not as they were at the launch.
func (o *observer) changed(paths []string) []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(paths, func(path string) bool { return o.before[path] == stampOf(path) })
}
