package watched

import (
	"context"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// A step shows whether a program has started over. Slots, fixed names and the time of day do not, and the sets
// of a program that ignores the one that it was given would push the job's work out of the store. So unless
// some node saw a restored file read, the launch's first checkpoint holds the one before it.

// resumed is what is known of whether the program continues the checkpoint.
type resumed int

const (
	settled resumed = iota // there was none, or it was not read and that has been dealt with
	unasked
	unreadSet
	readSet
)

const (
	// sampled bounds the restored files of each kind, shared or its own, that a node watches.
	sampled = 128
	// signsOfReading leaves out opens, since a program that starts over opens a slot too. A mapping shows only once it has ended.
	signsOfReading = unix.IN_ACCESS | unix.IN_CLOSE_NOWRITE
)

// sampleRestored returns the files that each node is to watch for readers.
func (s *Session) sampleRestored(fetched []report) [][]string {
	samples := make([][]string, len(fetched))
	if fetched[0].Saved == nil {
		return samples
	}
	s.resumed = unasked
	var shared []string
	for i, r := range fetched {
		for _, piece := range r.Saved.Slices {
			if n, _ := s.matcher.parse(piece.Path); n.pointer || piece.isLink() || piece.Offset > 0 || s.matcher.inOtherSlot(piece.Path, r.Saved.Label) {
				continue
			} else if piece.Shared && len(shared) < sampled {
				shared = append(shared, piece.Path)
			} else if !piece.Shared && len(samples[i]) < sampled {
				samples[i] = append(samples[i], piece.Path)
			}
		}
	}
	for i := range samples {
		samples[i] = append(samples[i], shared...)
	}
	return samples
}

// askForReaders must come before any watcher reads a set.
func (s *Session) askForReaders(ctx context.Context) error {
	if s.resumed != unasked {
		return nil
	}
	reports, err := s.askAll(ctx, flush)
	if s.resumed = unreadSet; slices.ContainsFunc(reports, func(r report) bool { return r.Read }) {
		s.resumed = readSet
	}
	return err
}

// onlyRead reports whether a program can have no other reason to open a restored file. One that starts over may write any other name again in place.
func (w *watcher) onlyRead() bool { return w.naming == byRename }

func (o *observer) awaitReader(paths []string, onlyRead, trial bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.restored, o.reading = map[int32]bool{}, signsOfReading
	if onlyRead {
		o.reading |= unix.IN_CLOSE_WRITE // as at the end of a writable mapping
	}
	events := o.reading
	if trial {
		events, o.modified = events|unix.IN_MODIFY|unix.IN_CLOSE_WRITE, map[int32]bool{}
	}
	for _, path := range paths {
		// A file that cannot be watched costs at most a pin.
		if watch, err := o.addWatch(path, events); err == nil && len(o.paths[watch]) == 0 {
			o.restored[watch] = true
		}
	}
}

// usedRestored takes an event of a restored file. In a trial, a close with no write before it may end a mapping, and so counts as
// reading. A file that is written after steps have been logged is given up: whoever reads it then does not read what was restored.
func (o *observer) usedRestored(watch int32, mask uint32) {
	switch {
	case mask&o.reading != 0, mask&unix.IN_CLOSE_WRITE != 0 && o.modified != nil && !o.modified[watch]:
		o.heardReader()
	case mask&unix.IN_MODIFY != 0 && o.modified != nil:
		if o.modified[watch] = true; o.hasAppended() {
			o.forgetRestored(watch)
		}
	}
}

func (o *observer) heardReader() {
	for watch := range o.restored {
		o.forgetRestored(watch)
	}
	o.read = true
}

func (o *observer) forgetRestored(watch int32) {
	o.control(func(fd int) { _, _ = unix.InotifyRmWatch(fd, uint32(watch)) }) // it may have gone with its file
	delete(o.restored, watch)
}

func (o *observer) sawReader() bool {
	o.catchUp()
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.read
}

// identity outlasts a file's name. It has the directory in place of the device, which /proc may number differently.
type identity struct {
	dir   string
	inode uint64
}

// identify looks each file up only once, since every node does so for the shared ones. None is a link.
func identify(paths []string) map[identity]bool {
	files := map[identity]bool{}
	for _, path := range paths {
		absolute, _ := filepath.Abs(path)
		if dir, err := filepath.EvalSymlinks(filepath.Dir(absolute)); err == nil {
			files[identity{dir, stampOf(path).inode}] = true
		}
	}
	return files
}

// mapsRestored reports whether the program still has a restored file mapped. Outside a trial, a mapping that could write to it may not count.
func (w *watcher) mapsRestored() bool {
	return len(w.given) > 0 && slices.ContainsFunc(processesOf(w.Run), func(process string) bool {
		return slices.ContainsFunc(mappings(process), func(m mapping) bool {
			return (!m.writes || w.onlyRead() || w.untouched != nil) && w.given[identity{filepath.Dir(m.path), m.inode}]
		})
	})
}

// hasAppended reports whether this node has written to an output, as a program does that repeats steps.
func (o *observer) hasAppended() bool {
	for _, out := range o.outputs {
		if out.mine {
			return true
		}
	}
	return false
}
