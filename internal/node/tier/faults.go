package tier

import (
	"slices"
	"sync"
	"unsafe"
)

// faults has threads take turns at the first write to a huge page. Linux clears a new page for every thread that faults
// on it at once, and keeps only one. Pages that share a lock lie far apart. See journal/full-node.md.
type faults [256]sync.Mutex

// populate gives pieces their pages, and spoils their contents. It goes backward, since
// the first page is the one that the writer of the chunk before may be clearing.
func (f *faults) populate(pieces ...[]byte) {
	for _, piece := range slices.Backward(pieces) {
		for last := len(piece) - 1; last >= 0; {
			address := uintptr(unsafe.Pointer(&piece[last]))
			turn := &f[address/hugePage%uintptr(len(f))]
			turn.Lock()
			piece[last] = 0
			turn.Unlock()
			last -= int(address%hugePage) + 1
		}
	}
}
