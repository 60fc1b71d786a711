package affinity

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// AskForSlice gives the threads of this process a shorter time slice. Such a thread gets no more of a core
// than before, but takes it as soon as it wakes. 0 is the usual slice. Linux before 6.12 ignores this.
//
// The exception is Go's monitor, which wakes every 20 µs while anything runs. It loses the right to take a core
// by waking, so it runs when the core next changes hands. Threads that it starts are like it until the next call.
func AskForSlice(slice time.Duration) error {
	monitor, err := monitorThread()
	if err != nil {
		return err
	}
	first, err := unix.SchedGetAttr(os.Getpid(), 0)
	if err != nil || first.Policy != unix.SCHED_NORMAL { // the user has chosen otherwise
		return err
	}
	return everyOwnThread(func(thread int) error {
		attr := &unix.SchedAttr{Nice: first.Nice, Runtime: uint64(slice)}
		if thread == monitor {
			attr.Policy, attr.Runtime = unix.SCHED_BATCH, 0
		}
		return unix.SchedSetAttr(thread, attr, 0)
	})
}

// monitorThread returns the first thread that Go started. The kernel lists threads from the oldest.
func monitorThread() (int, error) {
	threads, err := os.Open("/proc/self/task")
	if err != nil {
		return 0, err
	}
	defer threads.Close()
	names, err := threads.Readdirnames(2)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(names[len(names)-1])
}

// AskForOwnSlice is AskForSlice for the calling thread.
func AskForOwnSlice(slice time.Duration) error {
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil || attr.Policy != unix.SCHED_NORMAL {
		return err
	}
	return unix.SchedSetAttr(0, &unix.SchedAttr{Nice: attr.Nice, Runtime: uint64(slice)}, 0)
}
