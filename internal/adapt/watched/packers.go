package watched

import (
	"bytes"
	"encoding/binary"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
)

// A program may write a set, pack a month and empty it, all between two listings. The file then looks like one that never had a row.
// But to pack it, the program must read it. fanotify has the order of sets and reads on its own node, and tells the watcher's reads from others.

// packers is what one node has heard of the processes that read outputs.
type packers struct {
	matcher matcher
	events  events

	mu    sync.Mutex
	count int            // of the events so far, which dates the rest
	begun map[string]int // each set, by key
	named map[string]int // when each output last came or went
	read  map[string]int // when another process last read it
}

// hearPackers returns nil if the kernel or the file system cannot tell. That needs Linux 5.13.
func hearPackers(m matcher, outputs []string) *packers {
	fd, err := unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_REPORT_FID|unix.FAN_REPORT_DFID_NAME, unix.O_RDONLY)
	if err != nil {
		return nil
	}
	p := &packers{matcher: m, events: events{os.NewFile(uintptr(fd), "fanotify")}, begun: map[string]int{}, named: map[string]int{}, read: map[string]int{}}
	const names, reads = unix.FAN_CREATE | unix.FAN_DELETE | unix.FAN_MOVE | unix.FAN_ONDIR, unix.FAN_ACCESS | unix.FAN_EVENT_ON_CHILD
	masks := map[string]uint64{}
	for _, dir := range m.dirs() {
		masks[dir] = names
	}
	for _, dir := range m.output.dirs() {
		masks[dir] |= reads
	}
	for _, link := range where(outputs, isLink) { // as a hidden output's name is
		if real, err := vfs.Real(link); err == nil {
			masks[filepath.Dir(real)] |= reads
		}
	}
	for dir, mask := range masks {
		if unix.FanotifyMark(fd, unix.FAN_MARK_ADD, mask, unix.AT_FDCWD, dir) != nil {
			p.close()
			return nil
		}
	}
	go func() {
		for p.events.await() {
			if !p.catchUp() {
				time.Sleep(packersRest)
			}
		}
	}()
	return p
}

// catchUp reports whether any event was about a set or an output.
func (p *packers) catchUp() (matters bool) {
	// An event's first record has a header, a file system's ID, the length and type of its directory's handle, that handle, and a name.
	const handleAt = unix.FAN_EVENT_METADATA_LEN + 12
	p.mu.Lock()
	defer p.mu.Unlock()
	var buffer [8192]byte
	for n := len(buffer); n > len(buffer)/2; { // a busy reader could refill the queue for ever
		n = 0
		p.events.control(func(fd int) { n, _ = unix.Read(fd, buffer[:]) }) // it fails when the queue is empty
		for rest := buffer[:max(n, 0)]; len(rest) > 0; {
			event := rest[:binary.NativeEndian.Uint32(rest)]
			if rest = rest[len(event):]; len(event) > handleAt && event[unix.FAN_EVENT_METADATA_LEN] == unix.FAN_EVENT_INFO_TYPE_DFID_NAME {
				name, _, _ := bytes.Cut(event[handleAt+8+binary.NativeEndian.Uint32(event[handleAt:]):], []byte{0})
				isOwn := int(binary.NativeEndian.Uint32(event[20:])) == os.Getpid()
				matters = !isOwn && p.note(binary.NativeEndian.Uint64(event[8:]), string(name)) || matters
			}
		}
	}
	return matters
}

// note takes a name in any of the directories.
func (p *packers) note(mask uint64, name string) (matters bool) {
	p.count++
	for _, dir := range p.matcher.dirs() {
		path := filepath.Join(dir, name)
		if isOutput := p.matcher.isOutput(path); isOutput && mask&unix.FAN_ACCESS != 0 {
			p.read[path], matters = p.count, true
		} else if isOutput {
			p.named[path], matters = p.count, true
		} else if n, _ := p.matcher.parse(path); n.key != "" && mask&(unix.FAN_CREATE|unix.FAN_MOVED_TO) != 0 && p.begun[n.key] == 0 {
			p.begun[n.key], matters = p.count, true
		}
	}
	return matters
}

// readSince returns the outputs that are older than a set, and have been read since it was begun.
func (p *packers) readSince(key string) (outputs []string) {
	if p == nil {
		return nil
	}
	p.catchUp()
	p.mu.Lock()
	defer p.mu.Unlock()
	for path, read := range p.read {
		if p.named[path] < p.begun[key] && p.begun[key] < read {
			outputs = append(outputs, path)
		}
	}
	return outputs
}

// release forgets the sets up to a key.
func (p *packers) release(floor string) {
	if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		maps.DeleteFunc(p.begun, func(key string, _ int) bool { return key <= floor })
	}
}

func (p *packers) close() {
	if p != nil {
		p.events.Close()
	}
}
