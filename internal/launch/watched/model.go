package watched

import (
	"fmt"
	"slices"
)

// model is what the saved sets were like. It tells a set that the program gave up half written,
// and went on from. Sets may also shrink for good, so it objects only to the first that do.
type model struct {
	parts   map[place]usual
	doubted []*set // since the last that was saved
}

type usual struct {
	bytes          int64
	steady, varies bool // neither, if it has been seen once
}

// fewBytes less mean nothing, unless they are an eighth of the file: headers hold numbers as text.
const fewBytes = 64

func (m *model) learn(sizes map[place]int64) {
	parts := map[place]usual{}
	for at, bytes := range sizes {
		old, known := m.parts[at]
		varies := known && (old.varies || max(old.bytes-bytes, bytes-old.bytes) > min(fewBytes, bytes/8))
		parts[at] = usual{bytes, known && !varies, varies}
	}
	*m = model{parts: parts}
}

// shortfall says why one of the open sets looks unfinished. Only a finished program's last has none after it.
func (m *model) shortfall(c *set, sizes map[place]int64, open []*set) string {
	why, doubts, i := "", 1, slices.Index(open, c)
	for _, neighbour := range open[max(i-1, 0):min(i+2, len(open))] {
		if part := neighbour.lacks(c); part != "" && m.parts == nil {
			why = "it has no " + part
		}
	}
	for at, u := range m.parts {
		bytes, ok := sizes[at]
		shorter := u.bytes-bytes > min(fewBytes, u.bytes/8)
		if !ok {
			why, doubts = "it has no "+at.part, 2
		} else if shorter && (u.steady || bytes == 0) {
			why, doubts = fmt.Sprintf("%s has %d bytes, and usually %d", c.files[at].path, bytes, u.bytes), 2
		} else if shorter && !u.varies && i+1 < len(open) && why == "" {
			why = fmt.Sprintf("%s has %d bytes, and had %d in the last set", c.files[at].path, bytes, u.bytes)
		}
	}
	for _, earlier := range m.doubted {
		if earlier.step < c.step {
			doubts--
		}
	}
	if why == "" || doubts <= 0 {
		return ""
	}
	m.doubted = append(m.doubted, c)
	return why
}
