package process

import (
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// A process can leave its group and clear its environment, as under `env -i timeout`, but it keeps its resource limits.
// Linux has not enforced RLIMIT_LOCKS since 2.4.25, and Slurm does not pass it on, so its value can name a launch.

func brandOf(mark string) uint64 { return xxh3.HashString(mark)>>2 | 1<<61 }

// brand marks a process that has just started, and any children that it has already.
// One that refuses, as a set-user-ID program does, still has its group and the variable.
func brand(pid int, mark string) {
	var limit unix.Rlimit
	if unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit) == nil {
		limit.Cur = brandOf(mark)
		_ = unix.Prlimit(pid, unix.RLIMIT_LOCKS, &limit, nil)
	}
	for _, child := range childrenOf(pid) {
		brand(child, mark)
	}
}

func isBranded(pid int, mark string) bool {
	var limit unix.Rlimit
	return unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit) == nil && limit.Cur == brandOf(mark)
}
