package watched

import (
	"io/fs"
	"os"
	"slices"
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
	if l.round == 1 {
		l.given = append(l.given, path)
	}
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

// versionFor returns the one that came to name a set, or nil. Text such as "mom5" would name the set 5 in every
// version, so what counts is a mention that is new. Of several, it takes the one that is most like a file's name.
func (s *sets) versionFor(versions []version, c *set) *slice {
	var chosen *version
	before, best, most := 0, 0, 0
	for i, v := range versions {
		at := s.mentions(v.Text, c.label)
		switch like := c.likeness(v.Text, at); {
		case i == 0 && v.during != nil && v.during.label != c.label && len(s.mentions(v.Text, v.during.label)) > 0:
			best = like
		case len(at) > before && like >= best && (len(at) > most || s.naming.reused()), len(at) > 0 && like > best:
			chosen, best, most = &versions[i], like, len(at)
		case chosen != nil && chosen.during == v.during && strings.HasPrefix(v.Text, chosen.Text) && len(at) >= before:
			chosen = &versions[i] // it was written in two goes
		case chosen != nil && s.isStale(*chosen, c) && like >= best && s.mentionAlike(chosen.Text, v.Text, c.label):
			chosen = &versions[i] // the slot's next turn
		}
		before = len(at)
	}
	if n := len(versions); chosen == nil && c.last && n > 1 {
		// No set follows that the version which the program left could be meant for.
		at := s.mentions(versions[n-1].Text, c.label)
		if len(at) > 0 && !slices.Equal(at, s.mentions(versions[n-2].Text, c.label)) {
			chosen = &versions[n-1]
		}
	}
	// A set's own version is never heard of if the next follows it at once.
	if chosen == nil || s.isStale(*chosen, c) || s.namesLater(*chosen, c, best) {
		return nil
	}
	return &chosen.slice
}

// isStale reports whether a version belongs to an earlier turn of a set's slot. It was then written before the set before c.
func (s *sets) isStale(v version, c *set) bool {
	if !s.naming.reused() {
		return false
	} else if v.during == nil {
		return c.number > 1
	}
	return v.during.number < c.number-1 || v.during.number == c.number-1 && v.ModifiedNs < v.during.beganNs
}

// mentionAlike reports whether two texts have a label after the same words, whatever their numbers are.
func (s *sets) mentionAlike(a, b, label string) bool {
	return slices.EqualFunc(s.mentions(a, label), s.mentions(b, label), func(m, n mention) bool { return shapeOf(a[:m.from]) == shapeOf(b[:n.from]) })
}

// namesLater reports whether a version names a set after c, which was there by then, with at least some likeness.
func (s *sets) namesLater(v version, c *set, like int) bool {
	return !s.naming.reused() && v.during != nil && slices.ContainsFunc(s.after(c), func(later *set) bool {
		return later.key <= v.during.key && later.likeness(v.Text, s.mentions(v.Text, later.label)) >= max(like, 1)
	})
}

// mention is where a label stands in a text.
type mention struct{ from, to int }

// mentions returns those of a label that are no piece of another set's, as 5 is of 4.5.
func (s *sets) mentions(text, label string) []mention {
	all := s.naming.mentions(text, label)
	for _, other := range s.recent {
		if s.naming == byTime && len(other) > len(label) && strings.Contains(other, label) {
			for _, o := range s.naming.mentions(text, other) {
				all = slices.DeleteFunc(all, func(m mention) bool { return o.from <= m.from && m.to <= o.to })
			}
		}
	}
	return all
}

func isDigit(text string, i int) bool {
	return i >= 0 && i < len(text) && '0' <= text[i] && text[i] <= '9'
}

// mentions returns where a label stands in text, and is no piece of a longer run of digits.
func (n naming) mentions(text, label string) (all []mention) {
	for i := range len(text) {
		if isDigit(text, i-1) {
			continue
		} else if n == byStep && isDigit(text, i) {
			if number := digits.FindString(text[i:]); n.key(number) == n.key(label) {
				all = append(all, mention{i, i + len(number)})
			}
		} else if n != byStep && strings.HasPrefix(text[i:], label) && !isDigit(text, i+len(label)) {
			all = append(all, mention{i, i + len(label)})
		}
	}
	return all
}

// likeness rises with how much of the name of one of the set's files stands around a mention.
func (c *set) likeness(text string, mentions []mention) (best int) {
	for _, m := range mentions {
		alone := 3 // worth more than a point and a digit
		if strings.HasSuffix(text[:m.from], ".") && isDigit(text, m.from-2) || strings.HasPrefix(text[m.to:], ".") && isDigit(text, m.to+1) {
			alone = 0
		}
		for at := range c.files {
			head, tail, _ := strings.Cut(at.part, "*")
			left, right := 0, 0
			for left < min(len(head), m.from) && head[len(head)-left-1] == text[m.from-left-1] {
				left++
			}
			for right < min(len(tail), len(text)-m.to) && tail[right] == text[m.to+right] {
				right++
			}
			best = max(best, left+right+alone)
		}
	}
	return best
}
