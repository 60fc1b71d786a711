package formats

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	hdf5Signature  = "\x89HDF\r\n\x1a\n"
	leastUserBlock = 512

	// The library sets these consistency flags when it opens a file for writing, and clears them as it closes it.
	openForWriting     = 1 << 0
	openForSWMRWriting = 1 << 2
)

// superblockLayout is where a superblock has its fields. Its addresses begin with the base, another, and the end of file.
type superblockLayout struct{ addressBytes, flags, addresses int64 }

var superblockVersions = []superblockLayout{{13, 20, 24}, {13, 20, 28}, {9, 11, 12}, {9, 11, 12}}

// findSuperblock looks at the start, and then after each size that a user block can have.
func findSuperblock(f file) (offset int64, found bool) {
	for ; offset >= 0 && offset < f.Size(); offset += max(offset, leastUserBlock) {
		if f.has(offset, hdf5Signature) {
			return offset, true
		}
	}
	return 0, false
}

func isHDF5(f file) bool {
	_, found := findSuperblock(f)
	return found
}

// checkHDF5 requires that the writer closed the file, and that the file reaches the end that it recorded then.
func checkHDF5(f file) error {
	start, found := findSuperblock(f)
	if !found {
		return errors.New("it has no HDF5 signature")
	}
	var block [80]byte // more than these fields take, and less than any file with a root group
	if _, err := f.ReadAt(block[:], start); err != nil {
		return endedIn("its HDF5 superblock", err)
	}
	version := int(block[len(hdf5Signature)])
	if version >= len(superblockVersions) {
		return fmt.Errorf("its HDF5 superblock has the unknown version %d", version)
	}
	layout := superblockVersions[version]
	if block[layout.flags]&(openForWriting|openForSWMRWriting) != 0 {
		return errors.New("its HDF5 superblock says that its writer has not closed it")
	}
	width := int64(block[layout.addressBytes])
	if !slices.Contains([]int64{2, 4, 8, 16}, width) {
		return fmt.Errorf("its HDF5 superblock has addresses of %d bytes", width)
	}
	address := func(index int64) uint64 {
		var low [8]byte
		copy(low[:], block[layout.addresses+index*width:][:width])
		return binary.LittleEndian.Uint64(low[:])
	}
	// A user block that was put in front later has moved the superblock and the end, but not these addresses.
	base, end := address(0), address(2)
	if end <= base {
		return errors.New("its HDF5 superblock records no end")
	}
	if end-base > uint64(f.Size()-start) {
		return fmt.Errorf("it has %d bytes, and by its HDF5 superblock it lacks %d more", f.Size(), end-base-uint64(f.Size()-start))
	}
	return nil
}
