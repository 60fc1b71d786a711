package watched

import (
	"path/filepath"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/vfs"
)

// Paths are compared as text, so each fixed directory has one spelling: that of the first pattern that names it.

// cleanPattern is filepath.Clean, unless that would take a link and a ".." for nothing.
func cleanPattern(text string) string {
	dir, _ := filepath.Split(text[:strings.IndexAny(text+"*", "*?{}")])
	if slices.Contains(strings.Split(dir, "/"), "..") && !samePlace(dir, filepath.Clean(dir)) {
		if full, err := vfs.Abs(dir); err == nil {
			return filepath.Join(full, text[len(dir):])
		}
	}
	return filepath.Clean(text)
}

func samePlace(a, b string) bool {
	if a == b {
		return true
	}
	realA, unknownA := vfs.Real(a)
	realB, unknownB := vfs.Real(b)
	return unknownA == nil && unknownB == nil && realA == realB
}

// spelling returns the name that a directory has among the patterns.
func (m matcher) spelling(dir string) string {
	dirs := m.dirs()
	if i := slices.IndexFunc(dirs, func(known string) bool { return samePlace(known, dir) }); i >= 0 {
		return dirs[i]
	}
	return dir
}

// respell returns a pattern in that spelling.
func (m matcher) respell(p pattern) pattern {
	if dir := m.spelling(p.dir); dir != p.dir {
		p.text, p.dir = moved(cleanPattern(p.text), p.dir, dir), dir
	}
	return p
}

// moved returns the name below to of a path below from.
func moved(path, from, to string) string {
	below, _ := filepath.Rel(from, path)
	return filepath.Join(to, below)
}

// respell gives a record's paths the spelling of the launch's patterns. It leaves those that checkNames refuses.
// If the sets have moved, a --done file or an output goes with them only where the launch no longer names it in its old place.
func (r *record) respell(m matcher) {
	watches := compileAll(r.Patterns.Restart)
	patterns := slices.Concat(watches, compileAll(r.Patterns.Output))
	now := make([]string, len(patterns)) // each one's directory
	places := map[string][]string{}      // by a saved directory: itself, and then those that its sets have moved to
	for i, p := range patterns {
		now[i] = m.spelling(p.dir)
		places[p.dir] = []string{now[i]}
	}
	if m.hasMovedFrom(watches) {
		for i, p := range watches {
			now[i], r.Patterns.Restart[i] = m.restart[i].dir, m.restart[i].text
			places[p.dir] = append(places[p.dir], now[i])
		}
		r.Superseded = nil // those sets were never here
	}
	respelled := func(path string) string {
		for i, p := range patterns {
			if n, _ := p.match(path); n.whole && filepath.Clean(path) == path {
				return moved(path, p.dir, now[i])
			}
		}
		return path
	}
	placed := func(path string, isNamed func(path string) bool) string {
		for _, dir := range places[filepath.Dir(path)] {
			if to := filepath.Join(dir, filepath.Base(path)); isNamed(to) {
				return to
			}
		}
		return respelled(path)
	}
	for i, s := range r.Slices {
		if r.Slices[i].savedAs, r.Slices[i].Path = s.Path, respelled(s.Path); s.Marker {
			r.Slices[i].Path = placed(s.Path, m.isPlain)
		}
	}
	for i, dir := range r.Dirs {
		r.Dirs[i] = respelled(dir)
	}
	for _, saved := range []*marks{&r.Marks, &r.Ended, &r.Emptied, &r.Finished} {
		all := marks{}
		for path, at := range *saved {
			all[placed(path, m.isOutput)] = at
		}
		*saved = all
	}
}

// hasMovedFrom reports whether the patterns of --watch differ from earlier ones only in their directories, as a branch's may.
func (m matcher) hasMovedFrom(was []pattern) bool {
	now := m.restart[:m.watches]
	isElsewhere := slices.ContainsFunc(was, func(p pattern) bool {
		return !slices.ContainsFunc(now, func(q pattern) bool { return samePlace(p.dir, q.dir) })
	})
	return isElsewhere && slices.EqualFunc(was, now, func(p, q pattern) bool {
		return moved(cleanPattern(p.text), p.dir, q.dir) == cleanPattern(q.text)
	})
}

// reaches reports whether a pattern takes a place for part of a set, by the place's own name or by its real one.
func (p pattern) reaches(place string) bool {
	real, _ := vfs.Real(place)
	for _, path := range []string{place, real} {
		for dir := path; dir != filepath.Dir(dir); {
			dir = filepath.Dir(dir)
			if n, _ := p.match(moved(path, dir, p.dir)); (n.whole || n.label != "") && samePlace(dir, p.dir) {
				return true
			}
		}
	}
	return false
}

// behind returns what a link in a set leads to, as the patterns would spell it.
func (m matcher) behind(link string) (n name) {
	target, err := vfs.Real(link)
	near, _ := m.linkAbove(link, false)
	for _, dir := range append(m.dirs(), near) {
		if real, unknown := vfs.Real(dir); err == nil && unknown == nil && n.key == "" && strings.HasPrefix(target, strings.TrimSuffix(real, "/")+"/") {
			n, _ = m.parse(moved(target, real, dir))
		}
	}
	return n
}
