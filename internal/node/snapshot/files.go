package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
)

// readFiles copies the rank's files into the buffer, a chunk at a time.
func (c *capture) readFiles(ctx context.Context) error {
	if c.folder == nil {
		return errMalformed
	}
	root, err := os.OpenRoot(fdPath(c.folder))
	if err != nil {
		return err
	}
	defer root.Close()
	for c.withToken(ctx, func() bool {
		chunk := int(c.nextFile.Add(1) - 1)
		if chunk >= len(c.states) {
			return false
		}
		err = pieces(c.files, file.extent, chunk, func(f file, from, to int64) error {
			return f.read(root, c.buffer[from:to], from-f.Offset)
		})
		if err == nil {
			c.arrived(chunk)
		}
		return err == nil
	}) {
	}
	return err
}

// read fails if the file has been written to since the checkpoint call.
func (f file) read(root *os.Root, to []byte, offset int64) error {
	opened, err := root.OpenFile(f.Name, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return fmt.Errorf("cannot read the rank's file: %w", err)
	}
	defer opened.Close()
	source := opened
	// The rank has made this copy if the file was still open for writing. See hold_still in client/c/regions/files.c.
	if still, err := root.OpenFile(fmt.Sprint("\x01", f.Offset), os.O_RDONLY|unix.O_NONBLOCK, 0); err == nil {
		defer still.Close()
		source = still
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot read the rank's file: %w", err)
	}
	_, err = source.ReadAt(to, offset)
	if info, statErr := opened.Stat(); statErr != nil || info.Size() != f.Bytes || info.ModTime().UnixNano() != f.mtime {
		return fmt.Errorf("file %q changed after the checkpoint call; close it before that call", f.Name)
	}
	return err
}

// filesHome holds the directories of this user's ranks. See client/c/regions/files.c.
func filesHome() string {
	return fmt.Sprintf("%s/kedge-%d", cmp.Or(os.Getenv("KEDGE_STAGING"), "/dev/shm"), os.Geteuid())
}

// folderName has hashes of the rank's host name and boot ID, unless its library is of release 0.3.0 or earlier.
var folderName = regexp.MustCompile(`^(files-(?:([0-9a-f]{16})-([0-9a-f]{16})-)?)[0-9a-f]{16}$`)

func tagOf(text []byte) string {
	hash := fnv.New64a()
	hash.Write(text)
	return fmt.Sprintf("%016x", hash.Sum64())
}

// sweep deletes every directory of files that is this node's, and that no rank or agent has locked.
// The home may be shared, with locks that other nodes do not see. A rank in a container has this
// node's boot ID, and a directory from before a reboot has its name.
func sweep() {
	sweepHome(filesHome())
	for i := 1; i < 8; i++ { // for a rank that found the earlier names taken
		sweepHome(fmt.Sprint(filesHome(), "-", i))
	}
}

func sweepHome(home string) {
	if vfs.CheckOwn(home, vfs.Private) != nil {
		return
	}
	entries, _ := os.ReadDir(home) // the next sweep tries again
	if len(entries) == 0 {
		return
	}
	host, _ := os.Hostname() // the library hashes an empty text too, if it cannot read these
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	for _, e := range entries {
		parts := folderName.FindStringSubmatch(e.Name())
		if !e.IsDir() || parts == nil || parts[2] != "" && parts[2] != tagOf([]byte(host)) && parts[3] != tagOf(boot) {
			continue
		}
		path := filepath.Join(home, e.Name())
		if dir, err := os.Open(path); err == nil {
			// After the rename, a rank that is alive after all cannot miss the loss.
			doomed := filepath.Join(home, fmt.Sprintf("%s%016x", parts[1], rand.Uint64()))
			if unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil && os.Rename(path, doomed) == nil {
				os.RemoveAll(doomed)
			}
			dir.Close()
		}
	}
}

func (s *server) sweepSoon() { offer(s.sweeps, struct{}{}) }

func (s *server) sweepUntil(ctx context.Context) {
	for ctx.Err() == nil {
		sweep()
		select {
		case <-s.sweeps:
		case <-ctx.Done():
		}
	}
}
