package process

import (
	"os/exec"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// A process can leave its group and clear its environment, as under `env -i timeout`, but it keeps its resource limits.
// Linux has not enforced RLIMIT_LOCKS since 2.4.25, and Slurm does not pass it on, so its value can name a launch.

func brandOf(mark string) uint64 { return xxh3.HashString(mark)>>2 | 1<<61 }

// bearing is held while this process has a launch's brand.
var bearing sync.Mutex

// Branding has this process bear j's brand while it starts j's processes, so that they have it from their birth.
func (j *Job) Branding(start func() error) error {
	var own unix.Rlimit
	if j.sweeper == nil {
		return start()
	}
	bearing.Lock()
	defer bearing.Unlock()
	// Under a hard limit that refuses it, they still have their groups and the variable.
	if unix.Getrlimit(unix.RLIMIT_LOCKS, &own) == nil && unix.Setrlimit(unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: brandOf(j.sweeper.mark), Max: own.Max}) == nil {
		defer unix.Setrlimit(unix.RLIMIT_LOCKS, &own) //nolint:errcheck // it had that value before
	}
	return start()
}

// StartUnbranded starts a command that must outlive every launch.
func StartUnbranded(cmd *exec.Cmd) error {
	bearing.Lock()
	defer bearing.Unlock()
	return cmd.Start()
}

func isBranded(pid int, mark string) bool {
	var limit unix.Rlimit
	return unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit) == nil && limit.Cur == brandOf(mark)
}
