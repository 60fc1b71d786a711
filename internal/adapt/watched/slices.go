package watched

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
)

// divide turns the files in each node's care into the slices that it saves: its own
// files, and an equal share of the bytes in shared directories.
func divide(files [][]slice, isShared func(path string) bool) [][]slice {
	n, total := len(files), int64(0)
	shares := make([][]slice, n)
	var shared []slice
	for node, own := range files {
		for _, f := range own {
			if f.Shared = isShared(f.Path); f.Shared {
				shared, total = append(shared, f), total+f.Bytes
			} else {
				shares[node] = append(shares[node], f)
			}
		}
	}
	share := (total/int64(n)/sliceUnit + 1) * sliceUnit
	node, room := 0, share
	for _, f := range shared {
		for first := true; first || f.Offset < f.Bytes; first = false {
			if room <= 0 {
				node, room = node+1, room+share
			}
			f.Length = min(f.Bytes-f.Offset, (room+sliceUnit-1)/sliceUnit*sliceUnit)
			shares[node] = append(shares[node], f)
			f.Offset, room = f.Offset+f.Length, room-f.Length
		}
	}
	return shares
}

// sliceUnit keeps two nodes that put a file back from writing to one page.
const sliceUnit = 64 << 10

// savedName is a slice's name in the checkpoint, and so in an export. Its offset sorts as text.
func (s slice) savedName() string {
	name := strings.ReplaceAll(strings.ReplaceAll(cmp.Or(s.savedAs, s.Path), "%", "%25"), "../", "%2E%2E/")
	if filepath.IsAbs(name) {
		name = "%2F" + name[1:]
	}
	if s.Length < s.Bytes {
		name += fmt.Sprintf("@%016d", s.Offset)
	}
	return name
}
