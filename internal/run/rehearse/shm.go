package rehearse

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const sharedMemory = "/dev/shm"

// ownSharedMemory lets this mount namespace see the machine's shared memory, and has its own changes go with it, as a dead node's do.
func ownSharedMemory() error {
	outer, err := os.Open(sharedMemory)
	if err != nil {
		return err
	}
	defer outer.Close()
	if err := unix.Mount("shm", sharedMemory, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, ""); err != nil {
		return err
	}
	const changes, work = sharedMemory + "/changes", sharedMemory + "/work"
	layers := fmt.Sprintf("lowerdir=/proc/self/fd/%d,upperdir=%s,workdir=%s,userxattr", outer.Fd(), changes, work)
	err = errors.Join(os.Mkdir(changes, 0o700), os.Mkdir(work, 0o700))
	// Where a site allows no overlay, the run sees the machine's own, as it does with no mount namespace.
	if err == nil && unix.Mount("overlay", sharedMemory, "overlay", unix.MS_NOSUID|unix.MS_NODEV, layers) != nil {
		err = unix.Unmount(sharedMemory, 0)
	}
	return err
}
