package watched

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rights"
)

// A program may rename or pack an output between two sets, as at a month's end. Once it has resumed, it does so again, over the whole file.
// So the watcher holds each output open, and copies one that leaves its name with records from both sides of a set.

// rotations has the outputs in one node's care.
type rotations struct {
	node     *watcher
	held     map[string]*os.File
	copies   []rotated
	launched map[uint64]mark // what each was when the launch began, by inode
}

// rotated is such a copy.
type rotated struct {
	output, path string
	lengths      map[string]int64 // at each set that it spans, by key
}

const movedPrefix = ".kedge-moved-"

// movedSign names an empty file which says that an output has been moved so. It outlasts the copies, whose names begin with its own.
func movedSign(output string) string {
	return filepath.Join(filepath.Dir(output), fmt.Sprintf("%s%016x", movedPrefix, xxh3.HashString(filepath.Base(output))))
}

// look follows a listing of the sets.
func (r *rotations) look() (err error) {
	for path, f := range r.held {
		now, gone := os.Lstat(path)
		if was, _ := f.Stat(); errors.Is(gone, fs.ErrNotExist) || gone == nil && !os.SameFile(was, now) {
			delete(r.held, path)
			err = cmp.Or(err, r.keep(path, f))
			f.Close()
		}
	}
	var limit unix.Rlimit
	err = cmp.Or(err, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	r.each(func(path string) {
		if r.held[path] == nil && uint64(len(r.held)) < limit.Cur/2 && r.node.matcher.isOutput(path) {
			if f, _, err := open(path); err == nil {
				r.held[path] = f
			}
		}
	})
	return err
}

// each visits the plain files in the outputs' directories. A save reports one that cannot be read.
func (r *rotations) each(visit func(path string)) {
	for _, dir := range where(r.node.matcher.dirs(), r.node.cares) {
		if slices.ContainsFunc(r.node.matcher.output, func(o output) bool { return o.dir == dir }) {
			_ = walk(dir, func(path string, e fs.DirEntry) bool {
				if e.Type().IsRegular() {
					visit(path)
				}
				return false
			})
		}
	}
}

func (r *rotations) keep(output string, f *os.File) error {
	m, l := r.node.matcher, r.node.lister
	keys := []string{l.floor}
	for key := range l.sets {
		keys = append(keys, key)
	}
	keys = sorted(keys)
	c := rotated{output, movedSign(output) + "." + string(r.node.Owner) + rand.Text(), map[string]int64{}}
	var bytes, records int64
	_, unread := m.output[m.outputOf(output)].scan(f, 0, func(offset int64, label, _ string) bool {
		for ; len(keys) > 0 && keys[0] < m.naming.key(label); keys = keys[1:] {
			if records > 0 {
				c.lengths[keys[0]], bytes = offset, offset
			}
		}
		records++
		return len(keys) > 0
	})
	opened := fmt.Sprint("/proc/self/fd/", f.Fd())
	if saved, _, _ := markOf(opened, bytes); unread == nil && (bytes == 0 || saved.Bytes == bytes && saved.describes(output)) {
		return nil
	} else if err := os.WriteFile(movedSign(output), nil, rights.PrivateFile); err != nil {
		return err
	}
	// Without the copy, the sign stops a restore.
	if unread == nil && copyRows(r.node, opened, c.path, bytes) == nil {
		r.copies = append(r.copies, c)
	}
	return nil
}

// mark puts the copies that span a set in the place of whatever has their outputs' names now.
func (r *rotations) mark(key string) (marks, error) {
	all, allowance := marks{}, int64(math.MaxInt64)
	for path, m := range r.node.marks {
		all[path] = m
	}
	err := r.look()
	for _, c := range r.copies {
		if bytes, spans := c.lengths[key]; spans {
			m, _, unread := markOf(c.path, bytes)
			all[c.output], err = m.further(c.path, &allowance), cmp.Or(err, unread)
		}
	}
	return all, err
}

// release deletes the job's copies that no set from this one on needs.
func (r *rotations) release(floor string) {
	r.copies = slices.DeleteFunc(r.copies, func(c rotated) bool {
		for key := range c.lengths {
			if key >= floor {
				return false
			}
		}
		return true
	})
	r.each(func(path string) {
		if name := filepath.Base(path); strings.HasPrefix(name, movedPrefix) && strings.Contains(name, string(r.node.Owner)) &&
			!slices.ContainsFunc(r.copies, func(c rotated) bool { return c.path == path }) {
			os.Remove(path) // or the next save does
		}
	})
}

// makeSpare makes a copy the spare of an output that lacks its saved rows.
func (r *rotations) makeSpare(output, spare string, m mark) (err error) {
	sign := movedSign(output)
	if m.Bytes == 0 || !exists(sign) || m.describes(output) {
		return nil
	}
	r.each(func(path string) {
		if strings.HasPrefix(path, sign+".") && m.describes(path) {
			if err = r.node.checkCurrent(); err == nil {
				err = os.Rename(path, spare)
			}
		}
	})
	if err == nil && !m.describes(spare) {
		return errcode.New(errcode.Mismatch, "the program has moved or packed %s, and might do so again without its saved rows; "+
			"put back the file that had this name at the checkpoint, or remove %s to begin it anew", output, sign)
	}
	return err
}
