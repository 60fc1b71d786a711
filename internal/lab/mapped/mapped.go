// Package mapped allocates arrays outside the Go heap, where a C or Fortran program's would be.
package mapped

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Words returns n zeroed words that last as long as the process.
func Words[T ~uint64 | ~float64](n int) ([]T, error) {
	if n == 0 {
		return nil, nil
	}
	data, err := unix.Mmap(-1, 0, n*8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("allocate %d bytes: %w; choose a smaller size", n*8, err)
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&data[0])), n), nil
}
