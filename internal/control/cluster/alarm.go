package cluster

import (
	"container/heap"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// alarms is time.AfterFunc for waits that are nearly always cancelled. Go wakes two threads at the time
// of a timer that was stopped, and a third when one is set. Here the kernel keeps the time, and none wakes.
type alarms struct {
	fd int

	mu    sync.Mutex
	queue alarmQueue
}

type alarm struct {
	at    time.Time
	ring  func()
	index int // in the queue, or -1
}

// processAlarms is shared, since a benchmark runs thousands of members in one process.
var processAlarms = sync.OnceValues(func() (*alarms, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarms{fd: fd}
	go a.run(os.NewFile(uintptr(fd), "alarms"))
	return a, nil
})

// after calls ring in a goroutine of its own, unless cancel is called within d.
func (a *alarms) after(d time.Duration, ring func()) (cancel func()) {
	next := &alarm{at: time.Now().Add(d), ring: ring}
	a.mu.Lock()
	defer a.mu.Unlock()
	if heap.Push(&a.queue, next); next.index == 0 {
		a.arm()
	}
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if index := next.index; index >= 0 {
			if heap.Remove(&a.queue, index); index == 0 {
				a.arm()
			}
		}
	}
}

func (a *alarms) arm() {
	var spec unix.ItimerSpec // zero disarms
	if len(a.queue) > 0 {
		spec.Value = unix.NsecToTimespec(max(1, time.Until(a.queue[0].at).Nanoseconds()))
	}
	must(unix.TimerfdSettime(a.fd, 0, &spec, nil))
}

func (a *alarms) run(timer *os.File) {
	for count := make([]byte, 8); ; {
		_, err := timer.Read(count)
		must(err)
		a.mu.Lock()
		for len(a.queue) > 0 && time.Until(a.queue[0].at) <= 0 {
			go heap.Pop(&a.queue).(*alarm).ring()
		}
		a.arm()
		a.mu.Unlock()
	}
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
