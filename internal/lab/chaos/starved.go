package chaos

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"time"
	_ "unsafe" // for linkname

	"golang.org/x/sys/unix"
)

// threads are the schedstat files of the two threads that hold a rank up if they have no core: its own,
// and the library's helper, which serves its write faults.
type threads struct{ own, helper string }

func findThreads() threads {
	t := threads{own: fmt.Sprintf("/proc/self/task/%d/schedstat", unix.Gettid())}
	tasks, _ := filepath.Glob("/proc/self/task/*")
	for _, task := range tasks {
		if name, _ := os.ReadFile(task + "/comm"); string(name) == "kedge-helper\n" {
			t.helper = task + "/schedstat"
		}
	}
	return t
}

// coreTime is how long a thread has run, and how long it has waited for a core.
type coreTime struct{ ran, waited time.Duration }

// since returns what a schedstat file has gained. A kernel that does not keep one excuses nothing.
func (before coreTime) since(path string) coreTime {
	var now coreTime
	text, _ := os.ReadFile(path)
	_, _ = fmt.Sscan(string(text), &now.ran, &now.waited)
	return coreTime{now.ran - before.ran, now.waited - before.waited}
}

// stopwatch times a stretch of the calling thread, which must be locked to its goroutine.
type stopwatch struct {
	threads     threads
	began       time.Time
	own, helper coreTime
	process     time.Duration
}

// processTime returns how long all of the rank's threads have run.
func processTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // that clock always exists
	return time.Duration(t.Nano())
}

func (t threads) start() stopwatch {
	helper := coreTime{}.since(t.helper)
	return stopwatch{threads: t, helper: helper, process: processTime(), began: time.Now(), own: coreTime{}.since(t.own)}
}

// stop returns the time taken, and how much of it the rank was without a core.
func (s stopwatch) stop() (took, starved time.Duration) {
	own := s.own.since(s.threads.own)
	took = time.Since(s.began)
	helper := s.helper.since(s.threads.helper)
	return took, starvedOf(took, own, helper, max(0, processTime()-s.process-own.ran-helper.ran))
}

// soFar is stop for another thread to call. The kernel counts a wait for a core only at its end, so nothing is known while either thread is runnable.
func (s stopwatch) soFar() (took, starved time.Duration, known bool) {
	took = time.Since(s.began)
	known = !runnable(s.threads.own) && !runnable(s.threads.helper)
	_, starved = s.stop()
	return took, starved, known
}

func runnable(schedstat string) bool {
	stat, _ := os.ReadFile(filepath.Join(filepath.Dir(schedstat), "stat"))
	return bytes.Contains(stat, []byte(") R "))
}

// starvedOf counts the helper's wait only for as long as the rank slept, since that is when it had a core to give.
// Nor does the time that any of the rank's threads ran, as they may be what the helper waited for, or that both waited.
func starvedOf(took time.Duration, own, helper coreTime, othersRan time.Duration) time.Duration {
	slept := max(0, took-own.ran-own.waited)
	return own.waited + min(slept, max(0, helper.waited-othersRan-own.ran-own.waited))
}

// unpreempted runs work, which must not block. If Go preempted the locked thread, that would sleep until another of the
// runtime's threads had got a core to wake it. Such a wait is in no schedstat that is read here, and would pass for Kedge's.
func unpreempted(work func()) {
	procPin()
	defer procUnpin()
	work()
}

//go:linkname procPin runtime.procPin
func procPin() int

//go:linkname procUnpin runtime.procUnpin
func procUnpin()
