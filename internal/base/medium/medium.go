//go:build linux

// Package medium tells whether a directory's files lie on this node's own disk.
// It follows overlays, loop devices, partitions and volumes down to what holds the bytes.
// Only a block device of this kernel counts, so no shared file system has to be known by name.
package medium

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
)

// Flaw says why a directory is no safe place for a node's copies, as in "in memory (tmpfs)".
// It is empty if the directory is known to be on a disk.
type Flaw string

// InMemory reports whether a power cut would take the directory's files.
func (f Flaw) InMemory() bool { return strings.HasPrefix(string(f), "in memory") }

// A user can vouch for a directory with one of these flaws.
const (
	unproven   Flaw = "not known to be on a block device of this node, and may be shared (if it is on this node's own disk, set " + TrustEnv + "=1)"
	hiddenLoop Flaw = "on a loop device whose file is deleted or out of view, and may be in memory (if it outlasts a power cut, set " + TrustEnv + "=1)"
)

const zfsMagic = 0x2fc12fc1

// The type of these file systems says what holds their bytes.
var fileSystems = map[uint32]Flaw{
	unix.TMPFS_MAGIC:     "in memory (tmpfs)",
	unix.RAMFS_MAGIC:     "in memory (ramfs)",
	unix.HUGETLBFS_MAGIC: "in memory (hugetlbfs)",
	zfsMagic:             "", // a pool names no device, but only one kernel can have it
}

// The block devices of the zram, brd and null_blk drivers.
var memoryDevice = regexp.MustCompile(`^(zram|ram|nullb)\d+$`)

// TrustEnv is the variable by which a user vouches for a directory that cannot be traced to a disk.
const TrustEnv = "KEDGE_LOOP_IS_DISK"

// maxLayers ends a circle. The kernel names a layer by its path at the time of
// mounting, which may since have come to mean a place in the mount itself.
const maxLayers = 8

// Check returns the flaw of dir, which must exist.
func Check(dir string) Flaw {
	if flaw := ofDir(dir, maxLayers); flaw.InMemory() || os.Getenv(TrustEnv) != "1" {
		return flaw
	}
	return ""
}

func ofDir(dir string, layers int) Flaw {
	var fs unix.Statfs_t
	if layers == 0 || unix.Statfs(dir, &fs) != nil {
		return unproven
	}
	if flaw, known := fileSystems[uint32(fs.Type)]; known {
		return flaw
	} else if fs.Type == unix.OVERLAYFS_SUPER_MAGIC {
		return ofOverlay(dir, fs, layers)
	}
	var own, source unix.Stat_t
	if unix.Stat(dir, &own) != nil {
		return unproven
	}
	// Btrfs gives its files a device number of its own making. It always has a block device, which a container may hide.
	if uint32(fs.Type) == unix.BTRFS_SUPER_MAGIC {
		if unix.Stat(mountOf(dir).Source, &source) != nil {
			return ""
		}
		own.Dev = source.Rdev
	}
	return ofDevice(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(own.Dev), unix.Minor(own.Dev)), layers)
}

// ofOverlay judges the upper layer, which gets all writes. Its path is often out of reach,
// on a stateless node and in a container alike, but its sizes show through.
func ofOverlay(dir string, fs unix.Statfs_t, layers int) Flaw {
	if fs.Blocks == 0 || makesTmpfsDirs(dir) { // ramfs has no size
		return "in memory (an overlay that writes to tmpfs or ramfs)"
	}
	options := mountOf(dir).SuperOptions
	if _, volatile := options["volatile"]; volatile || options["fsync"] == "volatile" {
		return "in memory (a volatile overlay, which ignores syncs)"
	}
	var upper unix.Statfs_t
	if path := unescape(options["upperdir"]); unix.Statfs(path, &upper) == nil && upper.Blocks == fs.Blocks && upper.Type != fs.Type {
		return ofDir(path, layers-1)
	} else if !mapsExtents(dir) {
		return unproven
	}
	return ofHidden("/sys/class/block", int64(fs.Blocks)*fs.Bsize, layers-1)
}

// ofHidden judges a file system of which only the size is known. Each writable device that is large enough for it must be a disk.
func ofHidden(devices string, bytes int64, layers int) Flaw {
	const sector = 512 // the unit of a size in sysfs, whatever the device's own
	entries, _ := os.ReadDir(devices)
	for _, e := range entries {
		number := func(name string) int64 {
			text, _ := os.ReadFile(filepath.Join(devices, e.Name(), name))
			n, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
			return n
		}
		if number("size")*sector >= bytes && number("ro") == 0 && ofDevice(filepath.Join(devices, e.Name()), layers) != "" {
			return unproven
		}
	}
	if len(entries) == 0 {
		return unproven
	}
	return ""
}

// mapsExtents reports whether the file system can say where on its device a new file lies. An overlay passes the question to its
// upper layer. FUSE, the one way in which that can be remote, has no answer. See Linux's Documentation/filesystems/fiemap.rst.
func mapsExtents(dir string) bool {
	const fsIocFiemap = 0xc020660b
	probe, err := os.CreateTemp(dir, ".kedge-probe-")
	if err != nil {
		return false
	}
	defer os.Remove(probe.Name())
	defer probe.Close()
	request := [4]uint64{0, 1} // a struct fiemap for the first byte, with no room for extents
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, probe.Fd(), fsIocFiemap, uintptr(unsafe.Pointer(&request)))
	return errno == 0
}

// makesTmpfsDirs knows tmpfs by the size that it makes up for an empty directory: see BOGO_DIRENT_SIZE in Linux's mm/shmem.c.
func makesTmpfsDirs(dir string) bool {
	probe, err := os.MkdirTemp(dir, ".kedge-probe-")
	if err != nil {
		return false
	}
	defer os.Remove(probe)
	var stat unix.Stat_t
	return unix.Stat(probe, &stat) == nil && stat.Size == 40 && stat.Blocks == 0
}

// ofDevice judges a block device by its directory in sysfs. A volume is as bad as its worst part.
func ofDevice(device string, layers int) (flaw Flaw) {
	device, err := filepath.EvalSymlinks(device)
	if err != nil {
		return unproven
	}
	if _, err := os.Stat(device + "/partition"); err == nil {
		device = filepath.Dir(device)
	}
	if name := filepath.Base(device); memoryDevice.MatchString(name) {
		return Flaw("in memory (/dev/" + name + ")")
	}
	if file, err := os.ReadFile(device + "/loop/backing_file"); err == nil {
		if strings.HasPrefix(string(file), "/memfd:") {
			return "in memory (memfd)"
		}
		path := strings.TrimSuffix(string(file), "\n")
		flaw = ofDir(filepath.Dir(path), layers-1)
		if _, err := os.Stat(path); err != nil && !flaw.InMemory() {
			return hiddenLoop
		}
		return flaw
	}
	parts, _ := filepath.Glob(device + "/slaves/*")
	for _, part := range parts {
		if !flaw.InMemory() {
			flaw = cmp.Or(ofDevice(part, layers), flaw)
		}
	}
	return flaw
}

// mountOf returns the mount that holds dir, or an empty one.
func mountOf(dir string) procfs.MountInfo {
	dir, _ = vfs.Abs(dir)
	dir, _ = filepath.EvalSymlinks(dir)
	return mountAbove(dir)
}
