package watched

import "slices"

// A program may keep a marker or a lock among a set's files until the set is whole. That is no part of the set. But a
// program that keeps only its last set removes files too, and those are held until the set is saved. So a file is taken
// for a marker only if it is small, it went well before the next set was begun, and the rest of its set was still there then.

const maxMarkerBytes = 4 << 10

// dropMarkers reports the markers of the set before as gone, ahead of the writes from heard on, once those begin another.
func (l *lister) dropMarkers(heard int, last bool) {
	before := l.current
	for _, w := range l.writes[heard:] {
		if n, _ := l.parse(w.Path); w.Pointer == nil && w.Past == notPast && !w.Gone && (n.key > l.current || l.naming.reused()) {
			l.current = n.key
		}
	}
	if !l.holding || before == l.current && !last {
		return
	}
	var early, rest []string
	for path, f := range l.found {
		switch {
		case f.key != before:
		case f.round == l.round:
			rest = append(rest, path)
		case f.removedIn == before && (f.round+2 < l.round || last && before == l.current):
			early = append(early, path)
		case f.removedIn == before:
			return
		}
	}
	for _, path := range early {
		f := l.found[path]
		held := stampOf(l.held(path))
		bytes := max(f.bytes, held.bytes)
		// The state itself may go early, and leave a note behind. Only a held file's size is sure.
		if (held != stamp{} || last) && bytes <= maxMarkerBytes && slices.ContainsFunc(rest, func(other string) bool { return stampOf(other).bytes > bytes }) {
			l.forget(path)
			l.writes = slices.Insert(l.writes, heard, write{Path: path, Gone: true, ModifiedNs: f.modifiedNs})
		}
	}
}
