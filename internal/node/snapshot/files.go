package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"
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
	_, err = opened.ReadAt(to, offset)
	if info, statErr := opened.Stat(); statErr != nil || info.Size() != f.Bytes || info.ModTime().UnixNano() != f.mtime {
		return fmt.Errorf("file %q changed after kedge_checkpoint; close it before that call", f.Name)
	}
	return err
}

// filesHome holds the directories of this user's ranks. See client/c/files.c.
func filesHome() string {
	return fmt.Sprintf("%s/kedge-%d", cmp.Or(os.Getenv("KEDGE_STAGING"), "/dev/shm"), os.Geteuid())
}

var folderName = regexp.MustCompile(`^files-[0-9a-f]{16}$`)

// sweep deletes every directory of files that no rank or agent has locked.
func sweep() {
	if checkPrivate(filesHome()) != nil {
		return
	}
	entries, _ := os.ReadDir(filesHome()) // the next sweep tries again
	for _, e := range entries {
		if !e.IsDir() || !folderName.MatchString(e.Name()) {
			continue
		}
		path := filepath.Join(filesHome(), e.Name())
		if dir, err := os.Open(path); err == nil {
			if unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
				os.RemoveAll(path)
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
