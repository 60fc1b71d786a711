package watched

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"halyard.example/kedge/internal/adapt/formats"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rights"
)

// inspection is the files of a set that are in this node's care.
type inspection struct {
	key   string
	files []slice
	dirs  []string
}

// inspect lists a set anew, since only now are its names and sizes final.
func (w *watcher) inspect(key string) (r report, err error) {
	if w.matcher.naming == byRename {
		key = ""
	}
	if open := w.openIn(key); open != "" {
		return report{Against: open + " is still open"}, nil
	} else if err := w.lister.list(); err != nil {
		return r, err
	}
	if r.Files, err = w.examineAll(key); err != nil && errcode.CodeOf(err) != errcode.Invalid {
		return unread(err), nil
	}
	if w.inspected = (inspection{key, r.Files, w.lister.sets[key].dirs}); len(r.Files) > 0 && !r.Files[0].Marker {
		w.lister.sequence.closed(key, r.Files[0].Path)
	}
	if early := w.lister.sequence.arrived(true); early != "" {
		return report{Against: early + " has appeared with a new time, so the job may have started over"}, nil
	}
	return r, err
}

// openIn returns a file of a set that the program has open for writing on this node, or "".
func (w *watcher) openIn(key string) string {
	open := openForWriting(w.processes(), w.leadingDirs(), func(path string) bool {
		n, _ := w.matcher.parse(path)
		return n.whole && !n.marker && n.key == key
	})
	if len(open) == 0 {
		return ""
	}
	return slices.Min(open)
}

// weigh is inspect for a set that was there before the launch.
func (w *watcher) weigh(key string) (r report, err error) {
	if w.matcher.naming == byRename {
		err = w.lister.list()
	}
	files, unknown := w.examineAll(key)
	if w.inspected = (inspection{key: key, files: files}); unknown != nil {
		return report{Against: unknown.Error()}, err
	}
	return report{Files: files}, err
}

// leadingDirs returns the fixed directories, and the links in them that lead to sets, such as a rank's directory in memory.
func (w *watcher) leadingDirs() []string {
	dirs := w.matcher.dirs()
	for _, p := range w.matcher.restart {
		if len(p.elements) == 1 {
			continue
		}
		// A listing reports a directory that cannot be read.
		_ = walk(p.dir, func(path string, e fs.DirEntry) bool {
			if _, ok := p.match(path); ok && e.Type() == fs.ModeSymlink {
				dirs = append(dirs, path)
			}
			return false
		})
	}
	return dirs
}

func (w *watcher) examineAll(key string) (files []slice, err error) {
	for _, path := range sorted(w.lister.sets[key].paths) {
		f, err := w.examine(path)
		if err != nil {
			return nil, err
		}
		files = append(files, f)
	}
	for _, path := range where(w.lister.sets[key].markers, w.matcher.isMarker) {
		// The program may have removed it by now.
		if f, err := w.examine(path); err == nil && !f.isLink() {
			f.Marker = true
			files = append(files, f)
		}
	}
	return files, nil
}

// examine describes a file of a set. A link to a file counts as that file, and any other as a link.
func (w *watcher) examine(path string) (s slice, err error) {
	n, _ := w.matcher.parse(path)
	f, info, err := open(path)
	if err == nil {
		if f.Close(); info.Mode().IsRegular() {
			s = describe(path, info)
			_, borrowed := w.matcher.linkAbove(path, true)
			if s.Linked = borrowed || isLink(path); !w.hasCommand() {
				counted := formats.CountVariables(path)
				s.Defined, s.Filled = counted.Defined, counted.Filled
			}
			s.At = w.momentOf()
			s.Holders, err = rights.Of(path, info)
			return s, err
		}
	} else if !n.inside || !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	if info, err = os.Lstat(path); err != nil {
		return s, err
	}
	s = describe(path, info)
	if s.Text, err = os.Readlink(path); err != nil {
		return s, fmt.Errorf("%s is neither a file nor a link", path)
	}
	s.Bytes, s.Length = int64(len(s.Text)), int64(len(s.Text))
	if !n.inside && (n.key == "" || w.matcher.behind(path).key != n.key) {
		return s, errcode.New(errcode.Invalid, "%s is a link to the directory %s, whose files would not be saved; "+
			"watch those directories, with {step} or {time} in their name", path, s.Text)
	}
	return s, nil
}

func describe(path string, info fs.FileInfo) slice {
	s := slice{Path: path, Length: info.Size(), Bytes: info.Size(), Mode: info.Mode() & (fs.ModePerm | fs.ModeSymlink), ModifiedNs: info.ModTime().UnixNano()}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		s.Inode = stat.Ino
	}
	return s
}

func unread(err error) report {
	if errors.Is(err, fs.ErrNotExist) {
		return report{Against: "the program removed it before it could be read; have the program keep its sets, and give --prune"}
	}
	return report{Against: err.Error()}
}
