package local

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The roles in which a process is recorded.
const (
	roleServer = "server" // an agent or a store server
	roleRank   = "rank"
)

// process names one process for good: a pid alone may be given to another.
type process struct {
	pid   int
	birth string // the boot, and the clock tick in it at which the process started
}

var bootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

// identify returns the process that now has pid, and its parent's pid.
func identify(pid int) (p process, parent int, err error) {
	boot, err := bootID()
	if err != nil {
		return process{}, 0, err
	}
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return process{}, 0, err
	}
	// The command's name may hold anything. What follows it starts at field 3 of proc_pid_stat(5).
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	parent, err = strconv.Atoi(fields[4-3])
	return process{pid, string(bytes.TrimSpace(boot)) + "-" + fields[22-3]}, parent, err
}

// withHandle calls use with a pidfd of p, unless p is gone. The birth is compared
// after the pidfd is open, so the pidfd cannot be a later owner's of the pid.
func (p process) withHandle(use func(pidfd int) error) error {
	pidfd, err := unix.PidfdOpen(p.pid, 0)
	// EINVAL and ENOENT: the number now belongs to a thread.
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOENT) {
		return nil
	} else if err != nil {
		return fmt.Errorf("open process %d: %w", p.pid, err)
	}
	defer unix.Close(pidfd)
	if now, _, _ := identify(p.pid); now != p {
		return nil
	}
	return use(pidfd)
}

// exited waits up to timeout for every thread of p to end, and so for its ports and locks to be free.
func (p process) exited(timeout time.Duration) bool {
	deadline, running := time.Now().Add(timeout), false
	err := p.withHandle(func(pidfd int) error {
		for {
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, int(max(0, time.Until(deadline).Milliseconds())))
			if !errors.Is(err, unix.EINTR) {
				running = ready == 0
				return err
			}
		}
	})
	return err == nil && !running
}

func signalAll(processes []process, signal unix.Signal) error {
	var errs []error
	for _, p := range processes {
		err := p.withHandle(func(pidfd int) error { return unix.PidfdSendSignal(pidfd, signal, nil, 0) })
		if err != nil && !errors.Is(err, unix.ESRCH) {
			errs = append(errs, fmt.Errorf("signal process %d: %w", p.pid, err))
		}
	}
	return errors.Join(errs...)
}

func allExited(processes []process, timeout time.Duration) bool {
	deadline := time.Now().Add(timeout)
	for _, p := range processes {
		if !p.exited(time.Until(deadline)) {
			return false
		}
	}
	return true
}

// withDescendants adds what the processes have started: a rank may be a wrapper script.
func withDescendants(processes []process) ([]process, error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, err
	}
	children := map[int][]process{}
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			// A rank that kills its own node must live to finish the work.
			if p, parent, err := identify(pid); err == nil && pid != os.Getpid() {
				children[parent] = append(children[parent], p)
			}
		}
	}
	for i := 0; i < len(processes); i++ {
		parent := processes[i]
		if now, _, _ := identify(parent.pid); now == parent {
			processes = append(processes, children[parent.pid]...)
			delete(children, parent.pid)
		}
	}
	return processes, nil
}

// record notes that pid belongs to the node or store server called name. The
// record is an empty file, so ranks add theirs without a lock.
func (c *Cluster) record(name, role string, pid int) error {
	p, _, err := identify(pid)
	if err != nil {
		return err
	}
	dir := c.runPath("pids", name, role)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, fmt.Sprintf("%d.%s", p.pid, p.birth)), nil, 0o600)
}

// recorded returns the living processes of the named nodes or store servers, and forgets the others.
func (c *Cluster) recorded(role string, names ...string) ([]process, error) {
	var living []process
	for _, name := range names {
		dir := c.runPath("pids", name, role)
		entries, err := os.ReadDir(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			pidText, birth, _ := strings.Cut(entry.Name(), ".")
			pid, err := strconv.Atoi(pidText)
			if p := (process{pid, birth}); err == nil && !p.exited(0) {
				living = append(living, p)
			} else if err == nil {
				os.Remove(filepath.Join(dir, entry.Name()))
			}
		}
	}
	return living, nil
}

// spawner runs functions on a thread that never ends. A parent-death signal is
// sent when the thread that forked ends, not the process.
var spawner = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		for f := range work {
			f()
		}
	}()
	return work
})

// spawn starts cmd and records it. The caller waits for it.
func (c *Cluster) spawn(name, role string, cmd *exec.Cmd) error {
	if c.attached {
		if cmd.SysProcAttr == nil {
			cmd.SysProcAttr = &syscall.SysProcAttr{}
		}
		cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	started := make(chan error)
	spawner() <- func() { started <- cmd.Start() }
	if err := <-started; err != nil {
		return fmt.Errorf("start a process on %s: %w", name, err)
	}
	if err := c.record(name, role, cmd.Process.Pid); err != nil {
		return errors.Join(err, cmd.Process.Kill(), cmd.Wait())
	}
	return nil
}
