// Package process starts a launch's processes, gives them their input and settings, and leaves none behind. It knows no scheduler.
package process

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/proc"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

// Job is the processes of one launch: a launcher, or one for each rank. A nil
// job has none.
type Job struct {
	options Options
	cancel  func() // ends what runs in place of processes
	alive   sync.WaitGroup
	over    chan struct{} // closed when one has failed, or all have succeeded
	once    sync.Once
	result  supervisor.Exit

	sweeper *sweeper // nil if its processes are on other hosts
	swept   sync.Once

	scanned time.Time // for a stopped process
	stopped int

	mu     sync.Mutex
	groups map[proc.ID]bool // process groups that may have members
	unread []*os.File       // the ropes for AwaitShells
	killed []int            // that orphans has yet to hear of
}

// Options say how a job's processes end.
type Options struct {
	Gentle   bool                                  // they have others to end, so they get SIGTERM first
	Trusted  bool                                  // they end once their input does, so the death of this process sends them no signal
	Orphaned func(pids []int)                      // if set, hears of those that were killed before they could
	Swept    func(pids []int)                      // if set, it takes the place of Orphaned as a job that has failed is ended, even if none was killed
	Explain  func(supervisor.Exit) supervisor.Exit // if set, may give a failure's true cause
}

// New returns a job with no processes yet.
func New(o Options) *Job {
	return &Job{options: o, cancel: func() {}, over: make(chan struct{}), groups: map[proc.ID]bool{}}
}

// Go returns a job that runs work in place of processes. The work calls done once, and may then tidy up.
func Go(work func(ctx context.Context, done func(supervisor.Exit))) *Job {
	j := New(Options{})
	ctx, cancel := context.WithCancel(context.Background())
	j.cancel = cancel
	j.alive.Add(1)
	go func() {
		defer cancel()
		work(ctx, func(e supervisor.Exit) {
			j.Finish(e)
			j.alive.Done()
		})
	}()
	return j
}

// Add starts cmd by calling start. It gets a process group of its own, so that a
// Ctrl-C reaches only the supervisor, and does not outlive this process.
func (j *Job) Add(name string, cmd *exec.Cmd, start func() error) error {
	return j.add(name, supervisor.Origin{}, cmd, start)
}

// AddRank is Add for one rank.
func (j *Job) AddRank(rank int, node string, cmd *exec.Cmd, start func() error) error {
	return j.add(fmt.Sprintf("rank %d on %s", rank, node), supervisor.Origin{Rank: &rank}, cmd, start)
}

func (j *Job) add(name string, origin supervisor.Origin, cmd *exec.Cmd, start func() error) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if j.options.Trusted {
		cmd.SysProcAttr.Pdeathsig = 0
	} else if j.options.Gentle {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGTERM
	}
	cmd.WaitDelay = waits.TermGrace // a frozen child may hold its pipes open
	if err := start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	found, _ := proc.Find(cmd.Process.Pid) // it has not been reaped
	leader := proc.ID{PID: cmd.Process.Pid, Birth: found.Birth}
	j.mu.Lock()
	j.groups[leader] = true
	j.sweeper.tell(leader.PID)
	j.mu.Unlock()
	j.alive.Go(func() {
		if err := cmd.Wait(); !cmd.ProcessState.Success() {
			e := supervisor.Exit{Failure: fmt.Sprintf("%s ended with %v", name, err), Code: cmd.ProcessState.ExitCode(), Origin: origin}
			if j.options.Explain != nil {
				e = j.options.Explain(e)
			}
			j.Finish(e)
		}
		j.clear(leader, !cmd.ProcessState.Exited())
	})
	return nil
}

// clear ends what is left of a group whose leader has exited. A launcher inside a
// script needs a moment to end its ranks.
func (j *Job) clear(group proc.ID, leaderKilled bool) {
	if j.options.Gentle && group.SignalGroup(syscall.SIGTERM) {
		for began := time.Now(); time.Since(began) < waits.TermGrace && group.SignalGroup(0); {
			time.Sleep(waits.TermGrace / 100)
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.signalGroup(group, syscall.SIGKILL) // it is usually empty
	delete(j.groups, group)
	j.sweeper.tell(-group.PID)
	if leaderKilled {
		j.killed = append(j.killed, group.PID)
	}
	j.orphan(j.killed)
	j.killed = nil
}

func (j *Job) orphan(pids []int) {
	if j.options.Orphaned != nil {
		j.options.Orphaned(pids)
	}
}

// Started is called after the last add.
func (j *Job) Started() {
	go func() {
		j.alive.Wait()
		j.Finish(supervisor.Exit{})
	}()
}

// Finish gives the job its exit, unless it has one.
func (j *Job) Finish(e supervisor.Exit) {
	j.once.Do(func() {
		j.result = e
		close(j.over)
	})
}

// Exited is closed once the job has an exit.
func (j *Job) Exited() <-chan struct{} {
	if j == nil {
		return nil
	}
	return j.over
}

// Exit is nil until then.
func (j *Job) Exit() *supervisor.Exit {
	select {
	case <-j.Exited():
		return &j.result
	default:
		return nil
	}
}

// loseInput fails a job whose standard input would be cut short.
func (j *Job) loseInput(err error) {
	j.Finish(supervisor.Exit{Failure: err.Error(), Code: -1, Final: true})
	j.signal(syscall.SIGKILL)
}

// End returns when every process has gone. Only a job that has succeeded may leave one behind, outside its groups.
func (j *Job) End() {
	if j == nil {
		return
	}
	succeeded := j.Exit() != nil && j.Exit().Failure == ""
	j.cancel()
	grace := time.Duration(0)
	if j.options.Gentle {
		j.signal(syscall.SIGTERM)
		grace = waits.TermGrace
	}
	force := time.AfterFunc(grace, func() { j.signal(syscall.SIGKILL) })
	defer force.Stop()
	j.alive.Wait()
	j.swept.Do(func() {
		if !succeeded && j.options.Swept != nil {
			j.options.Swept(j.sweeper.sweep(grace))
		} else if !succeeded {
			j.orphan(j.sweeper.sweep(grace))
		}
		j.sweeper.dismiss()
	})
}

func (j *Job) signal(s syscall.Signal) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for group := range j.groups {
		j.signalGroup(group, s)
	}
}

// signalGroup needs j.mu.
func (j *Job) signalGroup(group proc.ID, s syscall.Signal) {
	if s == syscall.SIGKILL && j.options.Orphaned != nil && group.SignalGroup(0) {
		j.killed = append(j.killed, members(group.PID)...)
	}
	group.SignalGroup(s)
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

func FindProgram(name string) error {
	if _, err := exec.LookPath(name); err != nil {
		return errcode.New(errcode.Invalid, "cannot run the job: %w; give the program's path, as in ./model", err)
	}
	return nil
}
