package watched

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rights"
	"halyard.example/kedge/internal/base/vfs"
)

// A program may empty, rename or pack an output at any moment, and does so again once it has resumed. So the rows that
// a set counts are in a spare before the set is saved, and a restore puts them back from there.
//
// The spares of NAME lie in .kedge-spares-UID/NAME. There are several while a new file takes over from one that the
// checkpoint counts. That directory outlasts them, and shows that it was the program, and not its user, that moved the output away.

// spares has those that one node has made in this launch. It changes no others, so it can do no harm if it thaws.
type spares struct {
	node              string              // its job and its number in the launch, which a node that replaces it takes over
	local             []string            // the real names of the directories on its own storage
	of                map[string][]*spare // by output, oldest first
	marks             marks               // of the set that is about to be saved
	ended             marks               // and of the months that ended at it
	emptied           marks               // or were emptied after it
	unrecorded, later []string            // see later.go
	rowless           []string            // the other outputs that have no record of it
	needless          bool                // the program has exited with 0
}

// spare is a copy of an output's first bytes.
type spare struct {
	path    string
	holds   mark
	until   string           // the key of the newest set that counts it
	lengths map[string]int64 // if it was made as its output left its name: at each set that it spans, by key
	endsAt  []string         // and the sets that came between its last record and that moment
	wanted  int64            // and the bytes that it should hold
	lasting bool             // it may be the only copy of its rows, so it is put aside and not deleted
}

var sparesName = fmt.Sprint(".kedge-spares-", os.Geteuid())

// otherDirPrefix begins the name of a directory in there that stands for another directory of outputs.
const otherDirPrefix = ".kedge-in-"

// realOutput returns the file that an output's name leads to, or did before it was hidden.
func realOutput(output string) (string, error) {
	real, err := vfs.Real(output)
	if unhidden(real) != real {
		real = filepath.Join(unhidden(real), "..", filepath.Base(output))
	}
	return real, err
}

// roots returns where the spares of a directory's files may be. New ones go to the first. A node's own storage may be lost,
// and a program may pack any directory below its working directory, so the spares of both are kept in that one.
func (s *spares) roots(real string) []string {
	beside := filepath.Join(real, sparesName)
	here, unknown := vfs.Real(".")
	name, isBelow := strings.CutPrefix(real, here+"/")
	if real == here || unknown != nil || unix.Access(here, unix.W_OK) != nil {
		return []string{beside}
	} else if slices.Contains(s.local, real) {
		name = s.node + " " + name
	} else if !isBelow || mountOf(real) != mountOf(here) {
		return []string{beside}
	}
	return []string{filepath.Join(here, sparesName, fmt.Sprintf("%s%016x", otherDirPrefix, xxh3.HashString(name))), beside}
}

// dirs returns an output's directory in each of those.
func (s *spares) dirs(output string) (dirs []string) {
	real, _ := realOutput(output) // the restore reports a name that leads nowhere
	for _, root := range s.roots(filepath.Dir(real)) {
		dirs = append(dirs, filepath.Join(root, filepath.Base(real)))
	}
	return dirs
}

// topOf returns the directory named sparesName that one of those lies in.
func topOf(dir string) string {
	root := filepath.Dir(dir)
	if strings.HasPrefix(filepath.Base(root), otherDirPrefix) {
		return filepath.Dir(root)
	}
	return root
}

// inArchive reports whether the user can make no file beside one.
func inArchive(real string) bool {
	err := unix.Access(filepath.Dir(real), unix.W_OK)
	return err != nil && !errors.Is(err, fs.ErrNotExist)
}

func removeIfEmpty(dir string) { _, _ = os.Remove(dir), os.Remove(filepath.Dir(dir)) }

func (s *spares) paths(output string) (paths []string, err error) {
	for _, dir := range where(s.dirs(output), exists) {
		entries, unread := os.ReadDir(dir)
		for _, e := range entries {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
		err = cmp.Or(err, checkOwn(topOf(dir)), unread)
	}
	return paths, err
}

// have reports whether a restore could put an output's marked rows back.
func (s *spares) have(output string, m mark) bool {
	paths, _ := s.paths(output)
	return slices.ContainsFunc(paths, m.describes)
}

// add gives a new spare its path.
func (s *spares) add(output string, c *spare) error {
	s.of[output] = append(s.of[output], c)
	dir := s.dirs(output)[0]
	err := makeSparesDir(dir)
	if err == nil {
		c.path = filepath.Join(dir, rand.Text())
	}
	return err
}

func makeSparesDir(dir string) error {
	if err := cmp.Or(vfs.MakeDir(topOf(dir), private), checkOwn(topOf(dir))); err != nil {
		return err
	}
	return vfs.MakeDir(dir, private)
}

// checkOwn fails if another user has made one of Kedge's names first.
func checkOwn(path string) error {
	if client.IsStrangers(path) {
		return errcode.New(errcode.Unsafe, "%s belongs to another user; have it removed", path)
	}
	return nil
}

// fill adds to a spare until it has the marked bytes of a file, and gives it that file's rights.
func (c *spare) fill(source string, m mark) error {
	from, info, err := open(source)
	if err != nil {
		return err
	}
	defer from.Close()
	holders, err := rights.Of(source, info)
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(filepath.Dir(c.path))
	if err != nil {
		return err
	}
	defer root.Close()
	to, err := root.OpenFile(filepath.Base(c.path), os.O_WRONLY|os.O_CREATE, rights.PrivateFile)
	if err != nil {
		return err
	}
	defer to.Close()
	_, unread := from.Seek(c.holds.Bytes, io.SeekStart)
	_, unwritten := to.Seek(c.holds.Bytes, io.SeekStart)
	if err = cmp.Or(unread, unwritten); err == nil {
		_, err = io.CopyN(to, from, m.Bytes-c.holds.Bytes)
	}
	err = cmp.Or(err, rights.Grant(root, filepath.Base(c.path), info.Mode()|rights.PrivateFile, holders), to.Sync())
	if err == nil && c.holds.Bytes == 0 {
		err = vfs.SyncName(c.path, root.Name())
	}
	if err == nil && !m.describes(c.path) {
		err = errors.New("it changed while it was read")
	}
	if err != nil {
		// The program needs the room. After a failed sync, the same bytes must be written anew.
		return errors.Join(err, to.Truncate(c.holds.Bytes))
	}
	c.holds = m
	return nil
}

// current returns the spare that goes on with an output's name, or nil.
func (s *spares) current(output string) *spare {
	for _, c := range slices.Backward(s.of[output]) {
		if c.lengths == nil && c.path != "" {
			return c
		}
	}
	return nil
}

// leadsTo reports whether a spare is still there, and is of the file that now has this mark.
func (c *spare) leadsTo(output string, m mark) bool {
	isEmpty, isUnchanged := c.holds.Bytes == 0, c.holds == m
	return stampOf(c.path).Bytes == c.holds.Bytes && (isEmpty || isUnchanged || c.holds.describes(output))
}

// keep sees to it that a spare has an output's rows at a set. It copies only those that are new.
func (s *spares) keep(output, key string, m mark) error {
	real, err := realOutput(output)
	if err != nil || m.Bytes <= 0 || s.needless || inArchive(real) {
		return err
	}
	c := s.current(output)
	if c == nil || !c.leadsTo(output, m) {
		c = new(spare)
		err = s.add(output, c)
	}
	if err == nil && c.holds.Bytes < m.Bytes {
		err = c.fill(output, m)
	}
	if err != nil {
		return fmt.Errorf("keep a spare copy of the first %d bytes of %s in %s: %w", m.Bytes, output, s.dirs(output)[0], err)
	}
	c.until = max(c.until, key)
	return nil
}

// cover comes before a set is saved, and settles its marks. A file that has left its name since the set
// takes the place of whatever has that name now.
func (s *spares) cover(key string, present marks) error {
	moved, allowance := marks{}, int64(math.MaxInt64)
	for output, all := range s.of {
		for _, c := range all {
			if bytes, spans := c.lengths[key]; spans {
				m, _, _ := markOf(c.path, bytes)
				if moved[output] = m.further(c.path, &allowance); c.holds.Bytes < bytes || m.Bytes != bytes {
					return fmt.Errorf("the program has moved or packed %s, and its rows could not be copied; "+
						"make room beside it, or on NFS, have the job's first node pack it", output)
				}
			}
		}
	}
	for output, m := range present {
		if _, replaced := moved[output]; !replaced {
			if err := s.keep(output, key, m); err != nil {
				return err
			}
		}
	}
	s.marks = marks{}
	maps.Copy(s.marks, present)
	maps.Copy(s.marks, moved)
	return nil
}

// release ends the spares that no set from this one on counts. What it cannot end, the next restore does.
func (s *spares) release(floor string) (notes []string) {
	for output, all := range s.of {
		s.of[output] = slices.DeleteFunc(all, func(c *spare) bool {
			if c.until < floor && !c.lasting {
				os.Remove(c.path)
			} else if c.until < floor {
				note, _ := putSpareAside(c.path)
				notes = append(notes, note...)
			}
			return c.until < floor
		})
	}
	return notes
}

// dropNeedless follows an exit with 0. An output that is still in place is then its user's, who may move it away.
func (s *spares) dropNeedless() {
	s.needless = true
	for output := range s.of {
		if c := s.current(output); c != nil && c.holds.describes(output) {
			os.Remove(c.path)
			removeIfEmpty(filepath.Dir(c.path))
		}
	}
}

// putSpareAside gives a spare its output's name, in a directory that users can see.
func putSpareAside(path string) (notes []string, err error) {
	dir := filepath.Dir(path)
	aside := filepath.Join(topOf(dir), "..", asideName(), filepath.Base(dir))
	if err := cmp.Or(os.MkdirAll(filepath.Dir(aside), private), os.Rename(path, aside)); err != nil {
		return nil, fmt.Errorf("put a spare aside: %w", err)
	}
	return []string{"kept a copy of rows that their output no longer has in " + aside}, nil
}
