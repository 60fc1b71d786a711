package tier

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
)

// A file's name has its bundle's ID and a random part, so a mended copy can lie beside the one it replaces.
var fileName = regexp.MustCompile(`^([0-9a-f]{16})-[0-9a-f]{8}\.(bundle|part|cached)$`)

// recordsShare is the part of a given cap, as one in so many, that bundles leave to the commit records and other small files.
const recordsShare = 256

// smallFile is what one of those takes at least. Where bundles are tiny, that comes to more than their share.
const smallFile = 4 << 10

// Disk is a node's directory. Each store that it was used with has a home
// in it, so several jobs can use it at once, and none sees another's bundles.
type Disk struct {
	// These may be replaced before the first file.
	Sched *sched.Scheduler
	Rooms *Rooms
	Look  Look

	traffic   traffic
	mounted   chan struct{}
	root      string
	capacity  int64
	automatic bool // the cap follows the free space
	freed     func()
	home, dir string    // dir has the bundles; both are set by Mount
	touched   time.Time // by Tend

	mending sync.Mutex
	lock    *os.File // on home

	trimming    sync.Mutex
	needed      map[string]time.Time // when a Look last failed to free each of the other homes' files; trimming guards it
	mu          sync.Mutex
	used, limit int64 // reusable files are not in used: they are deleted when their room is needed
	stored      int64 // finished files
	space       space
	reusables   []reusable
	cache       []*Stored // not in used either; the first goes first
	litter      []litter
	removals    map[*Stored]time.Time // under way, and when each began
	jam         error                 // from stuck, for Trouble to take up: reserve may hold a file's lock, which comes after the traffic's
	expecting   bool
	expiry      *time.Timer // of the reusable files
}

// OpenDisk checks dir. A limit of 0 is nine tenths of the free space, as that changes.
// The disk calls freed, with no lock held, when there is new room.
func OpenDisk(dir string, limit int64, freed func()) (*Disk, error) {
	if err := checkRoot(dir); err != nil {
		return nil, err
	}
	d := &Disk{Sched: sched.New(), Rooms: &Rooms{ledger: new(ledger)}, mounted: make(chan struct{}), root: dir, freed: freed, capacity: limit, limit: limit - limit/recordsShare, automatic: limit == 0, touched: time.Now()}
	d.removals, d.needed = map[*Stored]time.Time{}, map[string]time.Time{}
	d.Look = func(string, []uint64, time.Time) []uint64 { return nil }
	if d.automatic {
		var stat unix.Statfs_t
		if err := unix.Statfs(dir, &stat); err != nil {
			return nil, unusable(err)
		}
		d.capacity, d.limit = int64(stat.Blocks)*stat.Bsize/10*9, int64(stat.Bavail)*stat.Bsize/10*9
	}
	return d, nil
}

func unusable(err error) error {
	return errcode.New(errcode.Invalid, "cannot use --dir: %w; give a writable directory on this node's own disk, or --diskless", err)
}

// checkRoot makes dir.
func checkRoot(dir string) error {
	if err := vfs.MakeOwnDir(dir, vfs.Shared); err != nil {
		return unusable(err)
	}
	if why := medium.Check(dir); why != "" {
		return errcode.New(errcode.Unsafe, "--dir %s is %s, so it is no safe place for a node's copies; give a directory on this node's own disk, or --diskless", dir, why)
	}
	if err := unix.Access(dir+"/.", unix.W_OK); err != nil {
		return unusable(&os.PathError{Op: "write in", Path: dir, Err: err})
	}
	return nil
}

// Contents is what Mount found.
type Contents struct {
	Records string           // an existing directory for this store's commit records
	Files   []*Stored        // one for each bundle
	Damaged map[uint64]error // by the bundle that a file was named for
}

// Mount opens the directory for the store with the given identity. It makes
// reusable files of the unfinished files there, and removes those whose index is corrupt.
func (d *Disk) Mount(identity string) (*Contents, error) {
	d.home = filepath.Join(d.root, homePrefix+identity)
	d.dir = filepath.Join(d.home, bundlesName)
	c := &Contents{Records: filepath.Join(d.home, recordsName), Damaged: map[uint64]error{}}
	if err := d.Mend(); err != nil {
		return nil, err
	}
	// The last process may have died between a rename and its sync.
	if err := vfs.Sync(d.dir); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(d.dir)
	if err != nil {
		return nil, err
	}
	marked, files := d.findMarks(entries), map[uint64][]*Stored{}
	for _, e := range entries {
		name := fileName.FindStringSubmatch(e.Name())
		if name == nil || !e.Type().IsRegular() {
			continue
		}
		path := filepath.Join(d.dir, e.Name())
		if name[2] == "cached" {
			d.findCached(path)
			continue
		} else if name[2] == "part" {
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
				_ = d.discard(path)
			}
			continue
		}
		id := layout.Index.ID
		files[id] = append(files[id], &Stored{Layout: layout, disk: d, path: path, bytes: size, marked: marked[e.Name()]})
		d.adopt(size)
		d.count(1)
	}
	for _, id := range slices.Sorted(maps.Keys(files)) {
		file, damage := settle(files[id])
		if c.Files = append(c.Files, file); damage != nil {
			c.Damaged[id] = damage
		}
	}
	d.trimming.Lock()
	d.measure()
	d.trimming.Unlock()
	d.trim(false)
	close(d.mounted)
	return c, nil
}

func (d *Disk) adopt(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.used += bytes
}

// count takes in that finished files have come or gone. Each may have a record, and a home has two files of its own.
func (d *Disk) count(more int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stored += more; !d.automatic {
		d.limit = d.capacity - max(d.capacity/recordsShare, (d.stored+2)*smallFile)
	}
}

// Capacity is the most that the cap can ever be.
func (d *Disk) Capacity() int64 { return d.capacity }

// Usage returns the bytes written or reserved, and the bundles' part of the cap.
func (d *Disk) Usage() (used, limit int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.used, d.limit
}

func (d *Disk) reserve(bytes int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bytes > d.limit-d.used {
		d.jam = d.stuck() // no write can be tried, so nothing else would show it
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

// Close deletes the reusable files, and unlocks the directory.
func (d *Disk) Close() error {
	d.trim(true)
	d.mending.Lock()
	defer d.mending.Unlock()
	d.unlock()
	return nil
}
