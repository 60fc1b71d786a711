package local

import (
	"context"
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

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/proc"
)

// spawners is how many processes may be starting at once.
const spawners = 8

// The roles in which a process is recorded.
const (
	roleServer = "server" // an agent or a store server
	roleRank   = "rank"
)

func signalAll(processes []proc.ID, signal syscall.Signal) error {
	var errs []error
	for _, p := range processes {
		errs = append(errs, p.Signal(signal))
	}
	return errors.Join(errs...)
}

// allExited waits up to timeout for every thread of each to end, and so for their ports and locks to be free.
func allExited(processes []proc.ID, timeout time.Duration) bool {
	deadline := time.Now().Add(timeout)
	for _, p := range processes {
		for !p.Ended() {
			if !time.Now().Before(deadline) {
				return false
			}
			time.Sleep(2 * time.Millisecond)
		}
	}
	return true
}

// withDescendants adds what the processes have started: a rank may be a wrapper script.
func withDescendants(processes []proc.ID) ([]proc.ID, error) {
	all, err := proc.All()
	if err != nil {
		return nil, err
	}
	children := map[int][]proc.ID{}
	for _, p := range all {
		if p.PID != os.Getpid() { // a rank that kills its own node must live to finish the work
			children[p.Parent] = append(children[p.Parent], p.ID)
		}
	}
	for i := 0; i < len(processes); i++ {
		parent := processes[i]
		if now, _ := proc.Find(parent.PID); now.ID == parent {
			processes = append(processes, children[parent.PID]...)
			delete(children, parent.PID)
		}
	}
	return processes, nil
}

// record notes that pid belongs to the node or store server called name. The
// record is an empty file, so ranks add theirs without a lock.
func (c *Cluster) record(name, role string, pid int) error {
	p, err := proc.Find(pid)
	if err != nil {
		return err
	}
	dir := c.runPath("pids", name, role)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, fmt.Sprintf("%d.%s", p.PID, p.Birth)), nil, 0o600)
}

// recorded returns the living processes of the named nodes or store servers, and forgets the others.
func (c *Cluster) recorded(role string, names ...string) ([]proc.ID, error) {
	var living []proc.ID
	for _, name := range names {
		dir := c.runPath("pids", name, role)
		entries, err := os.ReadDir(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			pidText, birth, _ := strings.Cut(entry.Name(), ".")
			pid, err := strconv.Atoi(pidText)
			if p := (proc.ID{PID: pid, Birth: birth}); err == nil && !p.Ended() {
				living = append(living, p)
			} else if err == nil {
				os.Remove(filepath.Join(dir, entry.Name()))
			}
		}
	}
	return living, nil
}

// spawner runs functions on threads that never end. A parent-death signal is
// sent when the thread that forked ends, not the process.
var spawner = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	for range spawners {
		go func() {
			runtime.LockOSThread()
			for f := range work {
				f()
			}
		}()
	}
	return work
})

// StartEach calls start for each of count ranks, several at a time, until one fails. The first goes alone, so that
// a program that cannot run is tried once. It returns when no call is under way.
func StartEach(count int, start func(rank int) error) error {
	if count == 0 {
		return nil
	} else if err := start(0); err != nil {
		return err
	}
	starters, failed := errgroup.WithContext(context.Background())
	starters.SetLimit(2 * spawners)
	for rank := 1; rank < count && failed.Err() == nil; rank++ {
		starters.Go(func() error { return start(rank) })
	}
	return starters.Wait()
}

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
