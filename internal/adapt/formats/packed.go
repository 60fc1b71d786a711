package formats

import (
	"bytes"
	"os"
	"slices"
	"syscall"
)

// packedStarts begin what gzip, bzip2, xz, zstd, lz4, zip and `nccopy -d` write.
var packedStarts = []string{"\x1f\x8b\x08", "BZh", "\xfd7zXZ", "\x28\xb5\x2f\xfd", "\x04\x22\x4d\x18", "PK\x03\x04", "\x89HDF"}

// IsPacked reports whether a file has a format that a packer writes.
func IsPacked(path string) bool {
	f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	var start [8]byte
	n, _ := f.ReadAt(start[:], 0) // one that cannot be read has no format
	return slices.ContainsFunc(packedStarts, func(magic string) bool { return bytes.HasPrefix(start[:n], []byte(magic)) })
}
