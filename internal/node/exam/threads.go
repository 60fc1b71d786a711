package exam

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// These states are of proc_pid_stat(5). One that a debugger holds is 't', and does not count.
const stopped, uninterruptible = 'T', 'D'

// thread is the kernel's account of one. A kernel with no schedstat gives only the state.
type thread struct {
	state       byte
	ran, waited time.Duration // on a core, and for one
	turns       int64
}

// threads are a process's, by their directories.
type threads map[string]thread

func threadsOf(pid int) threads {
	all := threads{}
	dirs, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))
	for _, dir := range dirs {
		t := thread{state: stateOf(dir)}
		if text, err := os.ReadFile(dir + "/schedstat"); err == nil {
			_, _ = fmt.Sscan(string(text), &t.ran, &t.waited, &t.turns)
		}
		if t.state != 0 {
			all[dir] = t
		}
	}
	return all
}

// stateOf returns 0 for a thread that has gone. It reads status and not stat, which waits for a process that is stuck in exec.
func stateOf(dir string) byte {
	text, _ := os.ReadFile(dir + "/status")
	if _, rest, _ := bytes.Cut(text, []byte("\nState:\t")); len(rest) > 0 {
		return rest[0]
	}
	return 0
}

// since returns how much all threads have run, with the longest that one has waited for a core, and whether one has been stuck throughout.
func (now threads) since(before threads) (used thread, stuck bool) {
	for dir, t := range now {
		was := before[dir]
		used.ran, used.turns, used.waited = used.ran+t.ran-was.ran, used.turns+t.turns-was.turns, max(used.waited, t.waited-was.waited)
		held := t.state == stopped || t.state == uninterruptible
		stuck = stuck || held && t == was
	}
	return used, stuck
}
