package watched

import (
	"cmp"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A file may be written before it gets a set's name, by a rename or a link. The set then began when the file did.

// source says where the files that an event concerns were written.
type source struct {
	at     int     // the event at which they were begun
	bornNs int64   // or else their time of birth, as span has it
	files  []int64 // the births of files that were written out of sight, or belong to earlier sets
	made   []int64 // those of files that were written in place
	name   string  // of a file that has been closed after a write, or has been created at nameNs
	nameNs int64
}

// birth is that of a name that matches no pattern.
type birth struct {
	at     int
	filled bool // it is no mere link
	found  bool // it was there already, and at is its first open
}

func (t *timeline) created(path string) {
	if len(t.births) == keptStates {
		clear(t.births)
	}
	t.births[path] = birth{at: t.mark()}
}

// maxFound bounds the files whose first open is noted, since each makes every output keep more states.
const maxFound = 256

// openedStray notes a file that a crash may have left half written, and that the program now begins anew.
func (t *timeline) openedStray(path string) {
	if _, known := t.births[path]; !known && t.found < maxFound {
		t.births[path], t.found = birth{at: t.mark(), found: true}, t.found+1
	}
}

func (t *timeline) filled(path string) {
	if b, known := t.births[path]; known {
		b.filled = true
		t.births[path] = b
	}
}

// bornAt returns -1 if the file system does not say.
func bornAt(path string) int64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return -1
	}
	return cmp.Or(time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano(), -1)
}

// birthsIn returns those that are known of the files below a directory.
func birthsIn(dir string) (births []int64) {
	// A listing reports a directory that cannot be read.
	_ = walk(dir, func(path string, e fs.DirEntry) bool {
		if born := bornAt(path); born > 0 && !e.IsDir() {
			births = append(births, born)
		}
		return e.IsDir()
	})
	return births
}

// origin returns where something comes from that was renamed to path. Its old name is empty if that is not watched.
func (t *timeline) origin(path, old string, isDir bool) source {
	b, known := t.births[old]
	delete(t.births, old)
	// A directory may be made long before it is filled.
	if isDir {
		if files := birthsIn(path); len(files) > 0 {
			return source{files: files, bornNs: slices.Max(files)}
		}
	}
	switch born := bornAt(path); {
	case !known || b.found && (!b.filled || born < 0 || born >= t.launchNs):
		return source{bornNs: born, made: []int64{born}}
	case b.filled:
		return source{at: b.at, made: []int64{born}}
	default:
		return source{at: b.at, files: []int64{born}}
	}
}

// creation returns what is known of a new name. No event tells a link from a new file, until that is closed,
// and none tells of what is put into a directory before it is followed.
func creation(path string, isDir bool) (from source) {
	born := bornAt(path)
	if !isDir {
		return source{name: path, nameNs: born, made: []int64{born}}
	}
	for _, file := range birthsIn(path) {
		if file < born {
			from.files = append(from.files, file)
		} else {
			from.made = append(from.made, file)
		}
	}
	return from
}

// date takes the births of a span's files.
func (t *timeline) date(s *span, from source) {
	if from.bornNs != 0 {
		s.bornNs = min(cmp.Or(s.bornNs, from.bornNs), from.bornNs)
	}
	for _, born := range from.files {
		if t.newestNs = max(t.newestNs, born); born > s.oldNs {
			s.bornNs = min(cmp.Or(s.bornNs, born), born)
		}
	}
	for _, born := range from.made {
		t.newestNs = max(t.newestNs, born)
	}
	if delete(s.linked, from.name); from.nameNs > s.oldNs {
		s.linked[from.name] = from.nameNs
	}
}

// beganBefore reports whether a file that was written out of sight is older than a time.
func (s *span) beganBefore(ns int64) bool {
	for _, born := range s.linked {
		if born < ns {
			return true
		}
	}
	return s.bornNs > 0 && s.bornNs < ns
}
