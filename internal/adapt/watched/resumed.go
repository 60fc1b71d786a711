package watched

import (
	"context"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// A step shows whether a program has started over. A fixed name and the time of day do not, and the sets
// of a program that ignores the one that it was given would push the job's work out of the store. So unless
// some node saw a restored file read, the launch's first checkpoint holds the one before it for good.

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
	// signsOfReading leaves out opens, since a program that starts over may open the file too. A mapping shows only once it has ended.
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
	// What a set only links to, such as a mesh, is read by a program that starts over too.
	hasOwn := slices.ContainsFunc(fetched, func(r report) bool {
		return slices.ContainsFunc(r.Saved.Slices, func(f slice) bool { return !f.Linked && !f.Marker && !f.isLink() })
	})
	for i, r := range fetched {
		for _, piece := range r.Saved.Slices {
			if piece.isLink() || piece.Offset > 0 || piece.Marker || piece.Linked && hasOwn {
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
	reports, err := s.askAll(ctx, recall)
	if s.resumed = unreadSet; slices.ContainsFunc(reports, func(r report) bool { return r.Read }) {
		s.resumed = readSet
	} else if err == nil && s.touched != "" {
		err = errStartedOver(s.touched)
	}
	return err
}

// onlyRead reports whether a program can have no other reason to open a restored file. One that starts over may write any other name again in place.
func (w *watcher) onlyRead() bool { return w.matcher.naming == byRename }

func (w *watcher) readings() uint32 {
	if w.onlyRead() {
		return signsOfReading | unix.IN_CLOSE_WRITE // as at the end of a writable mapping
	}
	return signsOfReading
}

func (w *watcher) awaitReader(paths []string) (err error) {
	if len(paths) == 0 {
		return nil
	}
	w.given = identify(paths)
	w.readers, err = newEvents()
	for _, path := range paths {
		_, _ = w.readers.watch(path, w.readings()|unix.IN_ONESHOT) // a file that cannot be watched costs at most a pin
	}
	return err
}

// sawReader can be asked once.
func (w *watcher) sawReader() bool {
	defer w.readers.Close()
	// In this order, a mapping that ends meanwhile is not missed.
	read := w.mapsRestored()
	w.readers.drain(func(_ int, mask uint32, _ string) { read = read || mask&w.readings() != 0 })
	return read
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
		files[identity{filepath.Dir(trueName(path)), stampOf(path).Inode}] = true
	}
	return files
}

// mapsRestored reports whether the program still has a restored file mapped. A mapping that could write to it may not count.
func (w *watcher) mapsRestored() bool {
	return len(w.given) > 0 && slices.ContainsFunc(w.processes(), func(process string) bool {
		return slices.ContainsFunc(mappings(process), func(m mapping) bool {
			return (!m.writes || w.onlyRead()) && w.given[identity{filepath.Dir(m.path), m.inode}]
		})
	})
}
