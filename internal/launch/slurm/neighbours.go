package slurm

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
)

// makeRoom returns where in the job's list of nodes a run of some should begin, to keep clear of the other `kedge run`s that this
// machine has in the job. That holds until release is called, or the process ends. If there is no room, or no way to tell, it is 0.
//
// Each locks one byte of an empty file for each of its nodes.
func makeRoom(working, nodes int) (first int, release func()) {
	dir := vfs.UserDir(os.TempDir(), vfs.Shared)
	if 2*working > nodes || os.MkdirAll(dir, 0o700) != nil {
		return 0, func() {}
	}
	file, err := os.OpenFile(filepath.Join(dir, "slurm-nodes"), os.O_WRONLY|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return 0, func() {}
	}
	release = func() { file.Close() }
	for ; first+working <= nodes; first++ {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(envInt("SLURM_JOB_ID"))<<24 + int64(first), Len: int64(working)}
		if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &lock); err == nil {
			return first, release
		} else if !errors.Is(err, unix.EAGAIN) {
			break
		}
	}
	return 0, release
}
