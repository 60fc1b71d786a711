package tick

import (
	"container/heap"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// together is less than any two of a node's own alarms are apart, unless both are on the beat.
const together = 500 * time.Microsecond

// kernel is set by Start. Until then Go keeps the time, which suits a simulated clock.
var kernel atomic.Pointer[alarms]

// AfterFunc is time.AfterFunc for waits that are nearly always cancelled.
func AfterFunc(d time.Duration, ring func()) (cancel func()) {
	if a := kernel.Load(); a != nil {
		return a.set(time.Now().Add(d), func() { go ring() })
	}
	timer := time.AfterFunc(d, ring)
	return func() { timer.Stop() }
}

// alarms are timers that the kernel keeps, and that wake one thread, on time. For a timer of its own, Go wakes
// up to a millisecond early and again up to one late, and wakes two threads even if the timer was stopped.
type alarms struct {
	fd int

	mu    sync.Mutex
	queue alarmQueue
	armed time.Time
}

type alarm struct {
	at    time.Time
	ring  func()
	index int // in the queue, or -1
}

func newAlarms() (*alarms, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarms{fd: fd}
	timer, err := os.NewFile(uintptr(fd), "alarms").SyscallConn()
	if err == nil {
		// Go's poller calls ring at each expiry. To arm the timer again clears it, so it is never read.
		go func() { _ = timer.Read(func(uintptr) bool { a.ring(); return false }) }()
	}
	return a, err
}

// set calls ring, which must not block, unless cancel is called first.
func (a *alarms) set(at time.Time, ring func()) (cancel func()) {
	next := &alarm{at: at, ring: ring}
	a.mu.Lock()
	defer a.mu.Unlock()
	if heap.Push(&a.queue, next); next.index == 0 {
		a.arm()
	}
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if index := next.index; index >= 0 {
			// A leader cancels thousands that are due together, first to last. The last of them moves the timer.
			if heap.Remove(&a.queue, index); len(a.queue) == 0 || a.queue[0].at.Sub(a.armed) > together {
				a.arm()
			}
		}
	}
}

func (a *alarms) arm() {
	var spec unix.ItimerSpec // zero disarms
	if len(a.queue) > 0 {
		a.armed = a.queue[0].at
		spec.Value = unix.NsecToTimespec(max(1, time.Until(a.queue[0].at).Nanoseconds()))
	}
	// A raw call lets Go's monitor thread sleep.
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); errno != 0 {
		panic(errno) // the descriptor and the time are good
	}
}

func (a *alarms) ring() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.queue) > 0 && time.Until(a.queue[0].at) <= 0 {
		heap.Pop(&a.queue).(*alarm).ring()
	}
	a.arm()
}

type alarmQueue []*alarm

func (q alarmQueue) Len() int           { return len(q) }
func (q alarmQueue) Less(i, j int) bool { return q[i].at.Before(q[j].at) }

func (q alarmQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *alarmQueue) Push(item any) {
	item.(*alarm).index = len(*q)
	*q = append(*q, item.(*alarm))
}

func (q *alarmQueue) Pop() any {
	last := (*q)[len(*q)-1]
	(*q)[len(*q)-1], *q, last.index = nil, (*q)[:len(*q)-1], -1
	return last
}
