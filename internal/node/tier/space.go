package tier

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
)

// dispensableName lists the bundles of a home that are durable, as its leader last said.
// The list of release 0.2.0 had another name, and is not believed: it also named checkpoints that were only saved.
// The list may be old, so a file goes only after a Look too.
const dispensableName = "durable"

// neededLife is how long a file counts as needed after a Look, before its store is asked again.
const neededLife = 10 * time.Minute

// space is what a Disk knows of its file system.
type space struct {
	room        int64            // that this store's bundles may take without deleting another's
	reclaimable int64            // in homes that no agent is using
	others      map[string]int64 // the bytes in each other home that cannot be reclaimed
	surveyed    time.Time
}

// Look returns those of another home's bundles that their store is shown not to need, as of now. The home's list was written at the time given.
type Look func(home string, bundles []uint64, listed time.Time) []uint64

// MarkDispensable records which bundles another job may ask their store about, once this agent has ended.
// It syncs the list, since one that came back after a power cut could name a bundle that the store has lost.
func (d *Disk) MarkDispensable(ids []uint64) error {
	path := filepath.Join(d.home, dispensableName)
	if len(ids) == 0 {
		if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		return vfs.Sync(d.home)
	}
	var list []byte
	for _, id := range ids {
		list = fmt.Appendf(list, "%016x\n", id)
	}
	if err := os.WriteFile(path, list, 0o600); err != nil {
		return err
	}
	return vfs.Sync(path)
}

// measure reports whether the cap has risen. The caller holds d.trimming.
func (d *Disk) measure() bool {
	var stat unix.Statfs_t
	if unix.Statfs(d.root, &stat) != nil {
		return false // Mend says why
	}
	d.mu.Lock()
	s := d.space
	d.mu.Unlock()
	if time.Since(s.surveyed) > surveyLife {
		s = d.survey()
	}
	// What this store has already it can always write over.
	own, free := dirBytes(d.dir), int64(stat.Bavail)*stat.Bsize
	s.room = max(own, (own+free)/10*9)
	d.mu.Lock()
	defer d.mu.Unlock()
	before := d.limit
	if d.space = s; d.automatic {
		d.limit = max(own, (own+free+s.reclaimable)/10*9)
	}
	return d.limit > before
}

// otherHomes returns this user's. In a directory that all users share, a stranger's could have pipes and links under any name.
func (d *Disk) otherHomes() (homes []string) {
	entries, _ := os.ReadDir(d.root)
	for _, e := range entries {
		home := filepath.Join(d.root, e.Name())
		if strings.HasPrefix(e.Name(), homePrefix) && e.IsDir() && home != d.home && vfs.CheckOwn(home, vfs.Private) == nil {
			homes = append(homes, home)
		}
	}
	return homes
}

func (d *Disk) survey() space {
	s := space{others: map[string]int64{}, surveyed: time.Now()}
	for _, home := range d.otherHomes() {
		kept := dirBytes(filepath.Join(home, bundlesName))
		eachDispensable(home, func(path string, _ uint64, bytes int64) {
			if time.Since(d.needed[path]) > neededLife {
				kept -= bytes
				s.reclaimable += bytes
			}
		})
		if kept > 0 {
			s.others[home] = kept
		}
	}
	return s
}

// eachDispensable visits the cached files of a home and, unless an agent is using it, the reusable files and the listed bundles. Only those have an ID.
func eachDispensable(home string, visit func(path string, id uint64, bytes int64)) {
	lock, err := lockDir(home, unix.LOCK_SH)
	unused := err == nil
	if unused {
		defer lock.Close()
	}
	list, _ := os.ReadFile(filepath.Join(home, dispensableName))
	entries, _ := os.ReadDir(filepath.Join(home, bundlesName))
	for _, e := range entries {
		name := fileName.FindStringSubmatch(e.Name())
		info, err := e.Info()
		if err != nil || name == nil || !info.Mode().IsRegular() {
			continue
		}
		switch path, kind := filepath.Join(home, bundlesName, e.Name()), name[2]; {
		case kind == "cached", unused && kind == "part":
			visit(path, 0, info.Size())
		case unused && bytes.Contains(list, []byte(name[1])):
			id, _ := strconv.ParseUint(name[1], 16, 64)
			visit(path, id, info.Size())
		}
	}
}

// reclaim deletes dispensable files of other stores until this one's fit. The caller holds d.trimming.
func (d *Disk) reclaim() {
	d.mu.Lock()
	lacking := d.used - d.space.room
	for _, s := range d.reusables {
		lacking += s.bytes
	}
	some := d.space.reclaimable > 0
	d.mu.Unlock()
	if lacking <= 0 || !some {
		return
	}
	for _, home := range d.otherHomes() {
		if lacking <= 0 {
			break
		}
		spare := d.lookFor(home)
		// Blocks are freed at the last close, which so comes after the home is unlocked.
		var doomed []*os.File
		eachDispensable(home, func(path string, id uint64, bytes int64) {
			if lacking <= 0 || id != 0 && !slices.Contains(spare, id) {
				return
			}
			if f, err := os.Open(path); err == nil {
				doomed = append(doomed, f)
			}
			if os.Remove(path) == nil {
				lacking -= bytes / 10 * 9
			}
		})
		for _, f := range doomed {
			f.Close()
		}
	}
	d.mu.Lock()
	d.space.surveyed = time.Time{}
	d.mu.Unlock()
	d.measure()
}

// lookFor returns the listed bundles of a home that may go, and notes the rest. The home is not locked meanwhile, since its own agent may be starting.
func (d *Disk) lookFor(home string) []uint64 {
	listed := map[string]uint64{}
	eachDispensable(home, func(path string, id uint64, _ int64) {
		if id != 0 && time.Since(d.needed[path]) > neededLife {
			listed[path] = id
		}
	})
	list, err := os.Stat(filepath.Join(home, dispensableName))
	if err != nil || len(listed) == 0 {
		return nil
	}
	spare := d.Look(home, slices.Collect(maps.Values(listed)), list.ModTime())
	for path, id := range listed {
		if !slices.Contains(spare, id) {
			d.needed[path] = time.Now()
		}
	}
	return spare
}

// Others returns the bytes in each directory of another store that only its owner can give up.
func (d *Disk) Others() map[string]int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.space.others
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
