package tier

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/format/bundle"
)

// unfit names the file systems that do not outlive a power cut, or that fail for all nodes at once.
var unfit = map[uint32]string{
	unix.TMPFS_MAGIC:      "in memory (tmpfs)",
	unix.RAMFS_MAGIC:      "in memory (ramfs)",
	unix.HUGETLBFS_MAGIC:  "in memory (hugetlbfs)",
	unix.NFS_SUPER_MAGIC:  "shared (NFS)",
	unix.CEPH_SUPER_MAGIC: "shared (Ceph)",
	unix.CIFS_SUPER_MAGIC: "shared (CIFS)",
	unix.SMB2_SUPER_MAGIC: "shared (SMB)",
	unix.AFS_SUPER_MAGIC:  "shared (AFS)",
	unix.AFS_FS_MAGIC:     "shared (AFS)",
	unix.V9FS_MAGIC:       "shared (9P)",
	0x0bd00bd0:            "shared (Lustre)",
	0x47504653:            "shared (GPFS)",
	0x19830326:            "shared (BeeGFS)",
	0xaad7aaea:            "shared (PanFS)",
}

// A file's name has its bundle's ID and a random part, so a mended copy can lie beside the one it replaces.
var fileName = regexp.MustCompile(`^([0-9a-f]{16})-[0-9a-f]{8}\.(bundle|part)$`)

// Disk is a node's directory. Each store that it was used with has a directory
// of its own in it, so one job never sees or drops another's bundles.
type Disk struct {
	root  string
	lock  *os.File
	freed func()
	dir   string // of the bundles; set by Mount

	trimming    sync.Mutex
	mu          sync.Mutex
	used, limit int64 // spares are not in used: they are deleted when their room is needed
	automatic   bool  // the cap follows the free space
	spares      []spare
	expecting   bool
	expiry      *time.Timer // of the spares
}

// OpenDisk checks and locks dir. A limit of 0 is nine tenths of the free space.
// The disk calls freed, with no lock held, when there is new room.
func OpenDisk(dir string, limit int64, freed func()) (*Disk, error) {
	unusable := func(err error) error {
		return fault.New(fault.Invalid, "cannot use --dir: %w; give a writable directory on this node's own disk, or --diskless", err)
	}
	if err := makeDir(dir); err != nil {
		return nil, unusable(err)
	}
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return nil, unusable(err)
	}
	if why, bad := unfit[uint32(stat.Type)]; bad {
		return nil, fault.New(fault.Unsafe, "--dir %s is %s, so it is no safe place for a node's copies; give a directory on this node's own disk, or --diskless", dir, why)
	}
	lock, err := os.OpenFile(filepath.Join(dir, "kedge.lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, unusable(err)
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fault.New(fault.Invalid, "another agent is using --dir %s (%w); stop it, or give each agent its own directory", dir, err)
	}
	d := &Disk{root: dir, lock: lock, freed: freed, limit: limit, automatic: limit == 0}
	if d.automatic {
		d.limit = int64(stat.Bavail) * stat.Bsize / 10 * 9
	}
	return d, nil
}

// makeDir is os.MkdirAll that outlives a power cut.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := makeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncPath(parent)
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

// Contents is what Mount found.
type Contents struct {
	Records string // an existing directory for this store's commit records
	Files   []*Stored
	Damaged map[uint64]error // by the bundle that a file was named for
	Others  map[string]int64 // the bytes in each directory of another store, which is left alone
}

// Mount opens the directory for the store with the given identity. It makes
// spares of the unfinished files there, and removes those whose index is corrupt.
func (d *Disk) Mount(identity string) (*Contents, error) {
	home := filepath.Join(d.root, "store-"+identity)
	d.dir = filepath.Join(home, "bundles")
	c := &Contents{Records: filepath.Join(home, "records"), Damaged: map[uint64]error{}, Others: map[string]int64{}}
	// The last process may have died between a rename and its sync.
	if err := errors.Join(makeDir(d.dir), makeDir(c.Records), syncPath(d.dir)); err != nil {
		return nil, err
	}
	homes, err := os.ReadDir(d.root)
	if err != nil {
		return nil, err
	}
	for _, e := range homes {
		if ok, _ := filepath.Match("store-*", e.Name()); ok && e.Name() != filepath.Base(home) {
			other := filepath.Join(d.root, e.Name())
			c.Others[other] = dirBytes(filepath.Join(other, "bundles"))
		}
	}
	entries, err := os.ReadDir(d.dir)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		name := fileName.FindStringSubmatch(e.Name())
		if name == nil || !e.Type().IsRegular() {
			continue
		}
		path := filepath.Join(d.dir, e.Name())
		if name[2] == "part" {
			if info, err := e.Info(); err == nil {
				d.adopt(info.Size())
				d.keep(path, nil)
				d.free(info.Size())
			}
			continue
		}
		layout, size, err := readLayout(path)
		if err != nil {
			id, _ := strconv.ParseUint(name[1], 16, 64)
			c.Damaged[id] = fmt.Errorf("%s: %w", path, err)
			if errors.Is(err, bundle.ErrCorrupt) {
				_ = os.Remove(path)
			}
			continue
		}
		c.Files = append(c.Files, &Stored{Layout: layout, disk: d, path: path, bytes: size})
		d.adopt(size)
	}
	d.trim(false)
	return c, nil
}

func dirBytes(dir string) (n int64) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			n += info.Size()
		}
	}
	return n
}

func (d *Disk) adopt(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.used += bytes
	if d.automatic {
		d.limit += bytes / 10 * 9
	}
}

// Usage returns the bytes written or reserved, and the cap.
func (d *Disk) Usage() (used, limit int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.used, d.limit
}

func (d *Disk) reserve(bytes int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bytes > d.limit-d.used {
		return ErrFull
	}
	d.used += bytes
	return nil
}

func (d *Disk) free(bytes int64) {
	d.mu.Lock()
	d.used -= bytes
	d.mu.Unlock()
	d.freed()
}

// Close deletes the spares, and unlocks the directory.
func (d *Disk) Close() error {
	d.trim(true)
	return d.lock.Close()
}
