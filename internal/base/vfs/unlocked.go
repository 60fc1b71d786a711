package vfs

import (
	"errors"
	"io/fs"
	"os"
)

// Unlocked makes a change even if their owner has made some of the directories read-only. They keep their modes.
func Unlocked(change func() error, dirs ...string) error {
	const ownerWrites = 0o200
	if err := change(); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	for _, path := range dirs {
		info, err := os.Lstat(path)
		if err != nil || !info.IsDir() || info.Mode()&ownerWrites != 0 {
			continue
		}
		// Where this fails, the change says what is wrong. The descriptor follows a directory to its new name.
		if dir, err := os.Open(path); err == nil {
			defer dir.Close()
			defer func() { _ = dir.Chmod(info.Mode()) }()
			_ = dir.Chmod(info.Mode() | ownerWrites)
		}
	}
	return change()
}
