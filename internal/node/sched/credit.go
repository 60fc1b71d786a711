package sched

import (
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A wait in line lasts until the kernel's next tick, which may be 10 ms away. It must end before the beat.
const leastCreditSleep = 20 * time.Millisecond

// sleepInCredit sleeps so long, and has the kernel owe the thread some time on its core when it wakes.
//
// Linux shares a core evenly between a worker and a rank that spins. A worker that wakes with nothing owed loses the core at the next
// tick or wake-up, on each core at another moment, and the job waits for all. So it first stands in line once, as a batch thread,
// which takes no core by waking. What it has waited there, it may run at the beat. It gets no more than its share.
func sleepInCredit(d time.Duration) {
	until := unix.NsecToTimespec(int64(clock(unix.CLOCK_MONOTONIC) + d))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var usual unix.SchedAttr
	if d >= leastCreditSleep && !longSlices {
		_, _, _ = unix.RawSyscall6(unix.SYS_SCHED_GETATTR, 0, uintptr(unsafe.Pointer(&usual)), unix.SizeofSchedAttr, 0, 0, 0)
	}
	// Linux tells a slice from 6.12 on. Older schedulers favour a thread that has slept, or were not tried.
	if usual.Policy != unix.SCHED_NORMAL || usual.Runtime == 0 {
		sleepUntil(&until, nil, nil, nil)
		return
	}
	batch, nap := usual, unix.NsecToTimespec(int64(20*time.Microsecond))
	batch.Policy, batch.Runtime = unix.SCHED_BATCH, 0
	sleepUntil(&until, &nap, &batch, &usual)
}

// sleepUntil first naps as a batch thread, if nap is not nil. The kernel wakes the thread on its own core, where a timer would go by way of others.
// It tells Go that the calls block. Otherwise Go's monitor would stay awake to find that out, and take a core from a rank at each of the kernel's ticks.
//
//go:nosplit
//go:norace
func sleepUntil(until, nap *unix.Timespec, batch, usual *unix.SchedAttr) {
	entersyscallblock()
	if nap != nil { // a refusal only costs time
		_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(batch)), 0, 0, 0, 0)
		_, _, _ = syscall.RawSyscall6(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(nap)), 0, 0, 0, 0, 0)
		_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(usual)), 0, 0, 0, 0)
	}
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = syscall.RawSyscall6(unix.SYS_CLOCK_NANOSLEEP, unix.CLOCK_MONOTONIC, unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(until)), 0, 0, 0)
	}
	exitsyscall()
}

// Go keeps these two open to other packages. See go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
