package launch

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// job is the processes of one launch: a launcher, or one for each rank. A nil
// job has none.
type job struct {
	gentle bool   // its processes have others to end, so they get SIGTERM first
	cancel func() // ends what a watched job runs in place of processes
	alive  sync.WaitGroup
	over   chan struct{} // closed when one has failed, or all have succeeded
	once   sync.Once
	result exit
	task   firstTaskExit
	step   ownStep

	sweeper *sweeper // nil if its processes are on other hosts
	swept   sync.Once
	orphans *orphans // hears of the processes that had no time to end others

	scanned time.Time // for a stopped process
	stopped int

	mu     sync.Mutex
	groups map[int]bool // process groups that may have members
	killed []int        // that orphans has yet to hear of
}

func (s *site) newJob(gentle bool) *job {
	return &job{gentle: gentle, orphans: s.orphans, cancel: func() {}, over: make(chan struct{}), groups: map[int]bool{}}
}

// add starts cmd by calling start. It gets a process group of its own, so that a
// Ctrl-C reaches only the supervisor, and does not outlive this process.
func (j *job) add(name string, cmd *exec.Cmd, start func() error) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if j.gentle {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGTERM
	}
	cmd.WaitDelay = termGrace // a frozen child may hold its pipes open
	if err := start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	pid := cmd.Process.Pid
	j.mu.Lock()
	j.groups[pid] = true
	j.sweeper.tell(pid)
	j.mu.Unlock()
	j.alive.Go(func() {
		if err := cmd.Wait(); !cmd.ProcessState.Success() {
			e := exit{failure: fmt.Sprintf("%s ended with %v", name, err), code: cmd.ProcessState.ExitCode()}
			// For a signal, srun's own status is the usual 128 and more, unless a later task's is in its place.
			if first, failed := j.task.exit(); failed && (first.code != bySignal || e.code <= signalled) {
				e = first
			}
			j.finish(e)
		}
		j.clear(pid, !cmd.ProcessState.Exited())
	})
	return nil
}

// clear ends what is left of a group whose leader has exited. A launcher inside a
// script needs a moment to end its ranks. No other group can get the number
// while this one has members.
func (j *job) clear(group int, leaderKilled bool) {
	if j.gentle && syscall.Kill(-group, syscall.SIGTERM) == nil {
		for began := time.Now(); time.Since(began) < termGrace && syscall.Kill(-group, 0) == nil; {
			time.Sleep(termGrace / 100)
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.signalGroup(group, syscall.SIGKILL) // it is usually empty
	delete(j.groups, group)
	j.sweeper.tell(-group)
	if leaderKilled {
		j.killed = append(j.killed, group)
	}
	j.orphans.adopt(j.killed)
	j.killed = nil
}

// started is called after the last add.
func (j *job) started() {
	go func() {
		j.alive.Wait()
		j.finish(exit{})
	}()
}

func (j *job) finish(e exit) {
	j.once.Do(func() {
		j.result = e
		close(j.over)
	})
}

func (j *job) exited() <-chan struct{} {
	if j == nil {
		return nil
	}
	return j.over
}

func (j *job) exit() *exit {
	select {
	case <-j.exited():
		return &j.result
	default:
		return nil
	}
}

// loseInput fails a job whose standard input would be cut short.
func (j *job) loseInput(err error) {
	j.finish(exit{failure: err.Error(), code: -1, final: true})
	j.signal(syscall.SIGKILL)
}

// end returns when every process has gone. Only a job that has succeeded may leave one behind, outside its groups.
func (j *job) end() {
	if j == nil {
		return
	}
	succeeded := j.exit() != nil && j.exit().failure == ""
	j.cancel()
	grace := time.Duration(0)
	if j.gentle {
		j.signal(syscall.SIGTERM)
		grace = termGrace
	}
	force := time.AfterFunc(grace, func() { j.signal(syscall.SIGKILL) })
	defer force.Stop()
	j.alive.Wait()
	j.swept.Do(func() {
		if !succeeded {
			j.orphans.adopt(j.sweeper.sweep(grace))
		}
		j.sweeper.dismiss()
	})
}

func (j *job) signal(s syscall.Signal) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for group := range j.groups {
		j.signalGroup(group, s)
	}
}

// signalGroup needs j.mu.
func (j *job) signalGroup(group int, s syscall.Signal) {
	if s == syscall.SIGKILL && j.orphans != nil && syscall.Kill(-group, 0) == nil {
		j.killed = append(j.killed, members(group)...)
	}
	_ = syscall.Kill(-group, s) // it may have just exited
}

func members(group int) (pids []int) {
	entries, _ := os.ReadDir("/proc")
	for _, e := range entries {
		if pid, err := strconv.Atoi(e.Name()); err == nil {
			if its, _ := syscall.Getpgid(pid); its == group {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

func findProgram(name string) error {
	if _, err := exec.LookPath(name); err != nil {
		return errcode.New(errcode.Invalid, "cannot run the job: %w; give the program's path, as in ./model", err)
	}
	return nil
}
