package watched

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// divide gives each of n nodes its slices of a set: its own files, and an equal
// share of the bytes in shared directories.
func (c *set) divide(n int, isShared func(path string) bool) [][]slice {
	shares, shared, sizes := make([][]slice, n), map[string]int64{}, c.sizes()
	total := int64(0)
	for at, f := range c.files {
		if !isShared(f.path) {
			shares[at.node] = append(shares[at.node], slice{Path: f.path, Length: f.bytes, Bytes: f.bytes})
		} else if _, counted := shared[f.path]; !counted {
			shared[f.path], total = sizes[at.part], total+sizes[at.part]
		}
	}
	for _, own := range shares {
		slices.SortFunc(own, byPath)
	}
	share := (total/int64(n)/sliceUnit + 1) * sliceUnit
	node, room := 0, share
	for _, path := range slices.Sorted(maps.Keys(shared)) {
		for offset, bytes, first := int64(0), shared[path], true; first || offset < bytes; first = false {
			if room <= 0 {
				node, room = node+1, room+share
			}
			length := min(bytes-offset, (room+sliceUnit-1)/sliceUnit*sliceUnit)
			shares[node] = append(shares[node], slice{Path: path, Offset: offset, Length: length, Bytes: bytes, Shared: true})
			offset, room = offset+length, room-length
		}
	}
	return shares
}

// sliceUnit keeps two nodes that put a file back from writing to one page.
const sliceUnit = 64 << 10

func byPath(a, b slice) int { return cmp.Compare(a.Path, b.Path) }

// savedName is a slice's name in the checkpoint, and so in an export. Its offset sorts as text.
func (s slice) savedName() string {
	name := strings.ReplaceAll(strings.ReplaceAll(s.Path, "%", "%25"), "../", "%2E%2E/")
	if filepath.IsAbs(name) {
		name = "%2F" + name[1:]
	}
	if s.Length < s.Bytes {
		name += fmt.Sprintf("@%016d", s.Offset)
	}
	return name
}

// unfinished is where the slice's file is put together.
func (s slice) unfinished() string {
	return filepath.Join(filepath.Dir(s.Path), scratchPrefix+filepath.Base(s.Path))
}
