// Package proc names this machine's processes for good, and knows when one has ended.
// It needs no system call that RHEL 8 lacks.
package proc

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// ID names one process. A PID alone may be given to another.
type ID struct {
	PID   int
	Birth string // the boot, and the clock tick in it at which the process started
}

// Stat is what the kernel says of a process.
type Stat struct {
	ID
	Parent, Group int
	Zombie        bool // all of its threads have ended, so its files are closed
}

var bootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

// Find returns the process that now has pid.
func Find(pid int) (Stat, error) {
	boot, err := bootID()
	if err != nil {
		return Stat{}, err
	}
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return Stat{}, err
	}
	// The command's name may hold anything. What follows it starts at field 3 of proc_pid_stat(5).
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	if len(fields) < 22-2 {
		return Stat{}, fmt.Errorf("/proc/%d/stat is cut short", pid)
	}
	s := Stat{ID: ID{pid, string(bytes.TrimSpace(boot)) + "-" + fields[22-3]}}
	s.Parent, _ = strconv.Atoi(fields[4-3])
	s.Group, _ = strconv.Atoi(fields[5-3])
	// A process whose first thread has exited may have others. One that is being reaped is in state X, or has none.
	state, threads := fields[0], fields[20-3]
	s.Zombie = state == "X" || state == "Z" && (threads == "1" || threads == "0")
	return s, nil
}

// All returns the processes that can be seen.
func All() (found []Stat, err error) {
	entries, err := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if s, err := Find(pid); err == nil {
				found = append(found, s)
			}
		}
	}
	return found, err
}

// Ended is true only on proof: a process that cannot be looked at may still run.
// A zombie has ended, though nobody may ever reap it. With no Birth, the PID's present owner is meant.
func (id ID) Ended() bool {
	now, err := Find(id.PID)
	if err != nil {
		return id.PID > 0 && errors.Is(syscall.Kill(id.PID, 0), syscall.ESRCH)
	}
	return now.Zombie || id.Birth != "" && now.ID != id
}

// SignalGroup signals the group that the process leads, or led until it ended, and reports whether that has a member.
// The number of an empty group is free for a new process, which may lead a group of its own.
func (id ID) SignalGroup(s syscall.Signal) bool {
	if now, err := Find(id.PID); err == nil && now.ID != id {
		return false
	}
	return syscall.Kill(-id.PID, s) == nil
}

// Signal signals the process, unless it has gone. It compares the birth once it has a
// handle, which therefore cannot be a later process's.
func (id ID) Signal(s syscall.Signal) error {
	handle, err := os.FindProcess(id.PID)
	if err != nil {
		return err
	}
	defer handle.Release() //nolint:errcheck // it cannot fail on Linux
	if now, _ := Find(id.PID); now.ID != id {
		return nil
	}
	if err := handle.Signal(s); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("signal process %d: %w", id.PID, err)
	}
	return nil
}
