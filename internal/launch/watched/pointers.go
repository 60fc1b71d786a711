package watched

import (
	"io/fs"
	"os"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// A pointer is a link, or a short file, that tells the program which set to start from. It is
// rewritten before the set that it named is proven, so each version is read as it appears.

const maxPointerBytes = 64 << 10

// pointer is the version that a lister read last.
type pointer struct {
	slice
	told bool
}

// readWhole describes a link or a short file, and includes its text.
func readWhole(path string) (s slice, err error) {
	info, err := os.Lstat(path)
	if err != nil {
		return s, err
	}
	s = describe(path, info)
	switch {
	case s.isLink():
		s.Text, err = os.Readlink(path)
	case !info.Mode().IsRegular() || s.Bytes > maxPointerBytes:
		err = errcode.New(errcode.Invalid, "%s has no step, time or slot in its name, so it must be a link or a short file that names a set", path)
	default:
		var text []byte
		text, err = os.ReadFile(path)
		s.Text = string(text)
	}
	s.Bytes, s.Length = int64(len(s.Text)), int64(len(s.Text))
	return s, err
}

func describe(path string, info fs.FileInfo) slice {
	return slice{Path: path, Length: info.Size(), Bytes: info.Size(), Mode: info.Mode() & (fs.ModePerm | fs.ModeSymlink), ModifiedNs: info.ModTime().UnixNano()}
}

func (s slice) isLink() bool { return s.Mode&fs.ModeSymlink != 0 }

// readPointer reports a version once it has stood from one listing to the next, or the program has exited.
func (l *lister) readPointer(path string, last bool) {
	now, err := readWhole(path)
	if errcode.CodeOf(err) == errcode.Invalid {
		l.broken = err
	}
	if err != nil || now.Text == "" {
		return
	}
	p := l.pointers[path]
	stood := p != nil && p.slice == now
	if !stood {
		p = &pointer{slice: now, told: l.round == 1}
		l.pointers[path], l.changed = p, time.Now()
	}
	if !p.told && (stood || last) {
		p.told, l.writes = true, append(l.writes, write{Path: path, Pointer: &now, ModifiedNs: now.ModifiedNs})
	}
}

// version is a pointer's, as the Session heard of it.
type version struct {
	slice
	during *set // the newest then
}

// keptVersions bounds how many sets may pass before one of them is saved.
const keptVersions = 64

// versionFor returns the one that came to name a set, or nil. Text such as "mom5"
// would name the set 5 in every version, so what counts is a mention that is new.
func (n naming) versionFor(versions []version, label string) *slice {
	var chosen *version
	before := 0
	for i, v := range versions {
		count := n.mentions(v.Text, label)
		switch {
		case i == 0 && v.during != nil && v.during.label != label && n.mentions(v.Text, v.during.label) > 0:
		case count > before:
			chosen = &versions[i]
		case chosen != nil && chosen.during == v.during && strings.HasPrefix(v.Text, chosen.Text):
			chosen = &versions[i] // it was written in two goes
		}
		before = count
	}
	if chosen == nil {
		return nil
	}
	return &chosen.slice
}

// mentions counts where a label stands in text, and is no piece of a longer number.
func (n naming) mentions(text, label string) (count int) {
	isDigit := func(i int) bool { return i >= 0 && i < len(text) && '0' <= text[i] && text[i] <= '9' }
	for i := range len(text) {
		if n == byStep {
			if isDigit(i) && !isDigit(i-1) && n.key(digits.FindString(text[i:])) == n.key(label) {
				count++
			}
		} else if strings.HasPrefix(text[i:], label) && !isDigit(i-1) && !isDigit(i+len(label)) {
			count++
		}
	}
	return count
}
