package run

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// After the loss of a node, a watched launch runs in a new directory that has the name and the entries of the job's own.
// A rank that wakes on that node is still in the old one, which is empty.

func moveEntries(from, to string) error {
	entries, err := os.ReadDir(from)
	for _, e := range entries {
		err = errors.Join(err, os.Rename(filepath.Join(from, e.Name()), filepath.Join(to, e.Name())))
	}
	return err
}

// enterLaunchDirectory returns what puts the old directory back, since the job's script is in that too.
func enterLaunchDirectory(run string) (leave func() error, err error) {
	home, err := unix.Getwd()
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(home)
	if err != nil {
		return nil, err
	}
	old := home + ".kedge-old"
	if err := os.Rename(home, old); err != nil {
		return nil, err
	}
	leave = func() error {
		strays := filepath.Join(home, "kedge-aside-"+run)
		err := errors.Join(os.Mkdir(strays, 0o700), moveEntries(old, strays))
		os.Remove(strays) // if it is empty
		return errors.Join(err, moveEntries(home, old), unix.Rename(old, home), os.Chdir(home))
	}
	return leave, errors.Join(os.Mkdir(home, info.Mode()), moveEntries(old, home), os.Chdir(home))
}
