package tier

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
)

// A home is the directory that a Disk has for one store. Its agent holds a lock on the directory
// itself. No cleaner can remove that lock alone, and systemd-tmpfiles skips all that is under it.
const (
	homePrefix  = "store-"
	bundlesName = "bundles"
	recordsName = "records"
)

func lockDir(dir string, how int) (*os.File, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), how|unix.LOCK_NB); err != nil {
		f.Close()
		return nil, &os.PathError{Op: "lock", Path: dir, Err: err}
	}
	return f, nil
}

// Mend makes and locks the store's directories, again if a cleaner has removed them.
func (d *Disk) Mend() error {
	d.mending.Lock()
	defer d.mending.Unlock()
	if d.lock == nil || !isAt(d.lock, d.home) {
		if err := d.occupy(); err != nil {
			return err
		}
	}
	return errors.Join(vfs.MakeDir(d.dir, 0o700), vfs.MakeDir(filepath.Join(d.home, recordsName), 0o700))
}

func isAt(f *os.File, path string) bool {
	open, err := f.Stat()
	named, namedErr := os.Stat(path)
	return err == nil && namedErr == nil && os.SameFile(open, named)
}

func (d *Disk) occupy() error {
	// In a place such as /var/tmp, anyone can take a name first, or one that a cleaner has freed.
	if err := checkRoot(d.root); err != nil {
		return err
	}
	if err := vfs.MakeOwnDir(d.home, vfs.Private); err != nil {
		return err
	}
	lock, err := lockDir(d.home, unix.LOCK_EX)
	for start := time.Now(); errors.Is(err, unix.EWOULDBLOCK); lock, err = lockDir(d.home, unix.LOCK_EX) {
		if time.Since(start) > lockPatience {
			return fmt.Errorf("another agent of this store is using %s; stop it, or give each agent its own directory", d.root)
		}
		time.Sleep(lockPatience / 20)
	}
	if err != nil {
		return err
	}
	d.unlock()
	d.lock = lock
	return nil
}

func (d *Disk) unlock() {
	if d.lock != nil {
		d.lock.Close()
	}
}

// Tend follows what others do to the disk. One goroutine calls it every few seconds, after Mount.
func (d *Disk) Tend() error {
	err := d.Mend()
	if now := time.Now(); err == nil && now.Sub(d.touched) > touchInterval {
		d.touched = now
		_ = filepath.WalkDir(d.home, func(path string, _ fs.DirEntry, _ error) error {
			_ = os.Chtimes(path, now, now) // files come and go meanwhile
			return nil
		})
	}
	d.trimming.Lock()
	d.yieldToOthers()
	swept, grew := d.sweep(), d.measure()
	d.trimming.Unlock()
	if swept || grew {
		d.freed()
	}
	return err
}
