// Package uncached copies bytes that nobody will read soon.
package uncached

import "unsafe"

const (
	line = 64
	// Below leastBytes the fence costs more than is saved. A call of mostBytes cannot be preempted.
	leastBytes, mostBytes = 4 << 10, 2 << 20
)

// Copy is copy, for slices that do not overlap. It stores past the cache, so it does not read dst from memory first,
// and pushes nothing out of the cache for it.
func Copy(dst, src []byte) int {
	n := min(len(dst), len(src))
	if n < leastBytes {
		return copy(dst, src)
	}
	at := copy(dst[:-uintptr(unsafe.Pointer(&dst[0]))%line], src)
	for n-at >= line {
		end := at + min(n-at, mostBytes)&^(line-1)
		copyLines(dst[at:end], src[at:end])
		at = end
	}
	return at + copy(dst[at:], src[at:])
}
