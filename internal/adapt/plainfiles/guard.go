package plainfiles

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/store"
)

// magics start the files of a store and of a node's disk: bundles, and sealed messages.
var magics = []string{"KEDGEBDL", "KEDGEMSG"}

// agentsName matches what an agent makes before it has any copies: their directory, and its socket.
var agentsName = regexp.MustCompile(`^(store-[0-9a-f]{16}|agent-[0-9a-f]{16}\.sock)$`)

// locate returns the absolute path of a rank's restart directory, which need not exist.
func locate(dir string, rank int) (string, error) {
	if dir == "" {
		return "", errcode.New(errcode.Invalid, "the directory's name is empty")
	}
	for above := filepath.Dir(filepath.Clean(dir)); number.MatchString(above); above = filepath.Dir(above) {
		if _, err := os.Lstat(above); err == nil {
			return "", errcode.New(errcode.Invalid, "there is a directory named %s, but its %s would stand for the rank; give a path that starts below it, or rename it", above, number.FindString(above))
		}
	}
	return vfs.Real(expand(dir, rank))
}

func holds(dir, path string) bool {
	if path == "" {
		return false
	}
	located, err := vfs.Real(path)
	return err == nil && strings.HasPrefix(located+"/", strings.TrimSuffix(dir, "/")+"/")
}

// checkOnlyRestartFiles fails if dir holds what no checkpoint of it could bring back:
// any job's store or node's disk, the agent's socket, or another file system.
func checkOnlyRestartFiles(dir string) error {
	refuse := func(what, path string) error {
		return errcode.New(errcode.Unsafe, "%s holds %s (%s), which a restore would take away; name a directory that has only the program's restart files", dir, what, path)
	}
	if name := os.Getenv("KEDGE_STORE"); store.IsPath(name) && holds(dir, name) {
		return refuse("the store", name)
	}
	if socket := os.Getenv("KEDGE_SOCKET"); holds(dir, socket) {
		return refuse("the agent's socket", socket)
	}
	var top uint64
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		case agentsName.MatchString(entry.Name()):
			return refuse("an agent's directory", filepath.Dir(path))
		case entry.IsDir():
			mount, err := mountOf(path)
			if top = cmp.Or(top, mount); err == nil && mount != top {
				return refuse("another file system", path)
			}
			return err
		case entry.Type().IsRegular() && isKedges(path):
			return refuse("a store or a node's copies", path)
		}
		return nil
	})
}

// mountOf tells mounts apart. Before Linux 5.8 it misses a bind mount from the same device.
func mountOf(path string) (uint64, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &stat); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return cmp.Or(stat.Mnt_id, unix.Mkdev(stat.Dev_major, stat.Dev_minor)), nil
}

// isKedges goes by content, since programs have directories named log and checkpoints too.
func isKedges(path string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false // Kedge's files are open to their owner
	}
	defer f.Close()
	start := make([]byte, len(magics[0]))
	_, err = io.ReadFull(f, start)
	return err == nil && slices.Contains(magics, string(start))
}
