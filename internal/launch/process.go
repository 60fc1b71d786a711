package launch

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/fault"
)

// termGrace is how long a launcher gets to end its ranks. It would wait much
// longer for those on a dead node, and the next run fences any that survive.
const termGrace = time.Second

// job is the processes of one launch: a launcher, or one for each rank. A nil
// job has none.
type job struct {
	gentle bool // its processes have others to end, so they get SIGTERM first
	alive  sync.WaitGroup
	over   chan struct{} // closed when one has failed, or all have succeeded
	once   sync.Once
	result exit

	mu     sync.Mutex
	groups map[int]bool // process groups whose leader has not been reaped
}

func newJob(gentle bool) *job {
	return &job{gentle: gentle, over: make(chan struct{}), groups: map[int]bool{}}
}

// add starts cmd by calling start. It gets a process group of its own, so that a
// Ctrl-C reaches only the supervisor, and does not outlive this process.
func (j *job) add(name string, cmd *exec.Cmd, start func() error) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if j.gentle {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGTERM
	}
	cmd.WaitDelay = termGrace // a frozen rank may hold its launcher's pipes open
	if err := start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	pid := cmd.Process.Pid
	j.mu.Lock()
	j.groups[pid] = true
	j.mu.Unlock()
	j.alive.Go(func() {
		// Until it is reaped the leader keeps its number, so the group is still ours.
		for unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
		}
		j.mu.Lock()
		_ = syscall.Kill(-pid, syscall.SIGKILL)
		delete(j.groups, pid)
		j.mu.Unlock()
		if err := cmd.Wait(); !cmd.ProcessState.Success() {
			j.finish(exit{fmt.Sprintf("%s ended with %v", name, err)})
		}
	})
	return nil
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

// end returns when every process has gone.
func (j *job) end() {
	if j == nil {
		return
	}
	grace := time.Duration(0)
	if j.gentle {
		j.signal(syscall.SIGTERM)
		grace = termGrace
	}
	force := time.AfterFunc(grace, func() { j.signal(syscall.SIGKILL) })
	defer force.Stop()
	j.alive.Wait()
}

func (j *job) signal(s syscall.Signal) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for pid := range j.groups {
		_ = syscall.Kill(-pid, s) // it may have just exited
	}
}

func findProgram(name string) error {
	if _, err := exec.LookPath(name); err != nil {
		return fault.New(fault.Invalid, "cannot run the job: %w; give the program's path, as in ./model", err)
	}
	return nil
}

// rewound returns f at its start if it is a regular file, and else nil: only a
// file can give every launch the same input.
func rewound(f *os.File) io.Reader {
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	if _, err := f.Seek(0, io.SeekStart); err != nil {
		return nil
	}
	return f
}

// shared makes w safe for several processes at once.
func shared(w io.Writer, mu *sync.Mutex) io.Writer {
	switch w.(type) {
	case nil:
		return io.Discard
	case *os.File:
		return w
	}
	return lockedWriter{w, mu}
}

type lockedWriter struct {
	w  io.Writer
	mu *sync.Mutex
}

func (l lockedWriter) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.w.Write(p)
}
