package plainfiles

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rights"
	"halyard.example/kedge/internal/base/vfs"
)

// treeRegion is the region that holds a tree: what a directory has besides its files' bytes.
const treeRegion = "kedge-tree.json"

type tree struct {
	Version int     `json:"version"`
	Entries []entry `json:"entries"` // each directory before its contents
}

// entry is a file, a directory or a symbolic link. Names are bytes, which JSON's
// strings would not keep.
type entry struct {
	Path     []byte      `json:"path"`
	Mode     fs.FileMode `json:"mode"`
	Modified int64       `json:"modified_ns"`
	Bytes    int64       `json:"bytes,omitempty"`
	Target   []byte      `json:"target,omitempty"`
	SameAs   []byte      `json:"same_as,omitempty"` // an earlier name of this file

	Holders *rights.Holders `json:"holders,omitempty"`

	changedNs int64 // of a file on disk
}

func readTree(dir string) (tree, error) {
	t := tree{Version: formatVersion}
	firstNames := map[[2]uint64][]byte{}
	// The slash makes the walk follow dir itself, if that is a link.
	err := filepath.WalkDir(dir+"/", func(path string, d fs.DirEntry, err error) error {
		if err != nil {
			return errcode.New(errcode.Invalid, "%w", err)
		}
		info, err := d.Info()
		if err != nil {
			return err
		}
		name, err := filepath.Rel(dir, path)
		e := entry{Path: []byte(name), Mode: info.Mode(), Modified: info.ModTime().UnixNano()}
		switch info.Mode().Type() {
		case 0:
			if !time.Unix(0, e.Modified).Equal(info.ModTime()) {
				return errcode.New(errcode.Invalid, "%s is dated %d, which a checkpoint cannot record; give it today's date with touch", path, info.ModTime().Year())
			}
			stat := info.Sys().(*syscall.Stat_t)
			e.Bytes, e.changedNs = info.Size(), stat.Ctim.Nano()
			if inode := [2]uint64{stat.Dev, stat.Ino}; stat.Nlink > 1 {
				if e.SameAs = firstNames[inode]; e.SameAs == nil {
					firstNames[inode] = e.Path
				}
			}
		case fs.ModeDir:
		case fs.ModeSymlink:
			var target string
			target, err = os.Readlink(path)
			e.Target = []byte(target)
		default:
			return errcode.New(errcode.Invalid, "%s is not a file, a directory or a link, so it cannot be saved; move it elsewhere", path)
		}
		if err == nil && e.Target == nil {
			e.Holders, err = rights.Of(path, info)
		}
		t.Entries = append(t.Entries, e)
		return err
	})
	return t, err
}

// files returns the tree's files in dir, to be saved under prefix.
func (t tree) files(dir, prefix string) (sources []source) {
	for _, e := range t.Entries {
		if name := string(e.Path); e.Mode.IsRegular() {
			sources = append(sources, source{filepath.Join(prefix, name), filepath.Join(dir, name), e.Bytes, time.Unix(0, e.Modified), true, ""})
		}
	}
	return sources
}

// apply gives dir, which holds the tree's files, all the rest. It is to take the place of old.
func (t tree) apply(dir, old string) error {
	if t.Version != formatVersion {
		return errcode.New(errcode.Invalid, "the directory was saved in version %d of the format; use a newer kedge", t.Version)
	}
	// A root keeps a later entry from leaving dir through an earlier link.
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	// The files have the last word, since an export may have been edited.
	t.Entries = slices.DeleteFunc(slices.Clone(t.Entries), func(e entry) bool {
		_, err := root.Lstat(string(e.Path))
		return e.Mode.IsRegular() && errors.Is(err, fs.ErrNotExist)
	})
	for _, e := range t.Entries {
		if e.Mode.IsDir() {
			err = root.MkdirAll(string(e.Path), 0o700)
		} else if !e.Mode.IsRegular() {
			err = root.Symlink(string(e.Target), string(e.Path))
		} else if e.SameAs != nil {
			err = linkIfAlike(root, string(e.SameAs), string(e.Path))
		}
		if err != nil {
			return err
		}
	}
	for _, e := range slices.Backward(t.Entries) {
		if name := string(e.Path); e.Mode.Type() == fs.ModeSymlink {
			err = setLinkTime(root, name, e.Modified)
		} else {
			if e.Holders == nil {
				e.Holders = rights.Like(filepath.Join(old, name), e.Mode)
			}
			err = errors.Join(root.Chtimes(name, time.Time{}, time.Unix(0, e.Modified)), rights.Grant(root, name, e.Mode, e.Holders))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// linkIfAlike makes name a hard link to first, unless that would change its bytes.
func linkIfAlike(root *os.Root, first, name string) error {
	var sums [2]xxh3.Uint128
	for i, path := range []string{first, name} {
		f, err := root.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		sum := xxh3.New()
		_, err = io.Copy(sum, f)
		if err = errors.Join(err, f.Close()); err != nil {
			return err
		}
		sums[i] = sum.Sum128()
	}
	if sums[0] != sums[1] {
		return nil
	}
	return errors.Join(root.Remove(name), root.Link(first, name))
}

// setLinkTime sets the time of a symbolic link itself.
func setLinkTime(root *os.Root, name string, modifiedNs int64) error {
	parent, err := root.Open(filepath.Dir(name))
	if err != nil {
		return err
	}
	defer parent.Close()
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(modifiedNs)}
	return os.NewSyscallError("utimensat", unix.UtimesNanoAt(int(parent.Fd()), filepath.Base(name), times, unix.AT_SYMLINK_NOFOLLOW))
}

// replace syncs the directory fresh and puts it in dir's place. It returns where
// dir's old contents now are, if it had any.
func replace(dir, fresh string) (old string, err error) {
	if err := syncTree(fresh); err != nil {
		return "", err
	}
	if old, err = swap(dir, fresh); err != nil {
		return old, err
	}
	// Or the note that follows could outlive a power cut that the swap did not.
	return old, vfs.Sync(filepath.Dir(dir))
}

func swap(dir, fresh string) (old string, err error) {
	// This takes the place of nothing, or of an empty directory.
	if err = unix.Rename(fresh, dir); !errors.Is(err, unix.ENOTEMPTY) && !errors.Is(err, unix.EEXIST) {
		return "", renameError(dir, err)
	}
	if old, err = makeReplaced(dir); err != nil {
		return "", err
	}
	err = unix.Renameat2(unix.AT_FDCWD, fresh, unix.AT_FDCWD, dir, unix.RENAME_EXCHANGE)
	if err == nil {
		if unix.Rename(fresh, old) != nil {
			return fresh, os.Remove(old)
		}
		return old, nil
	} else if errors.Is(err, unix.ENOENT) {
		return "", errors.Join(renameError(dir, err), os.Remove(old))
	}
	// NFS and Lustre cannot exchange. There dir is missing for a moment, but never mixed.
	if err := unix.Rename(dir, old); err != nil {
		return "", errors.Join(renameError(dir, err), os.Remove(old))
	}
	if err := unix.Rename(fresh, dir); err != nil {
		return "", fmt.Errorf("%w; its old contents are in %s", renameError(dir, err), old)
	}
	return old, nil
}

func makeReplaced(dir string) (string, error) {
	return os.MkdirTemp(filepath.Dir(dir), filepath.Base(dir)+".replaced-")
}

func renameError(dir string, err error) error {
	if err == nil {
		return nil
	}
	return errcode.New(errcode.Invalid, "%s cannot be replaced: %w; it must be a directory, and not a mount point", dir, err)
}
