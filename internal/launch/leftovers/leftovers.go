// Package leftovers finds and ends the processes that a launch has left on this machine.
package leftovers

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Process is a living process of this user.
type Process struct {
	PID, Parent, Group int
	birth              string // tells it from a later owner of its PID
	environment        []byte
}

// Getenv returns a variable that the process started with.
func (p Process) Getenv(name string) string {
	_, rest, _ := bytes.Cut(p.environment, []byte("\x00"+name+"="))
	value, _, _ := bytes.Cut(rest, []byte{0})
	return string(value)
}

// InOtherJob reports whether it belongs to another Slurm job than this process. A job that a
// script submits inherits the script's variables, but is no part of its launch.
func (p Process) InOtherJob() bool {
	job := p.Getenv("SLURM_JOB_ID")
	return job != "" && job != os.Getenv("SLURM_JOB_ID")
}

// Whatever cannot be read in /proc is another user's, or has just gone.
func identify(pid int) (p Process, alive bool) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return p, false
	}
	// The command's name may hold anything. What follows it starts at field 3 of proc_pid_stat(5).
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) < 22-2 {
		return p, false
	}
	p.PID, p.birth = pid, fields[22-3]
	p.Parent, _ = strconv.Atoi(fields[4-3])
	p.Group, _ = strconv.Atoi(fields[5-3])
	return p, fields[0] != "Z" || fields[20-3] != "1" // a process whose first thread has exited may have others
}

// all returns this user's processes.
func all() (found []Process) {
	entries, _ := os.ReadDir("/proc")
	for _, e := range entries {
		var owner unix.Stat_t
		pid, err := strconv.Atoi(e.Name())
		if err != nil || unix.Stat("/proc/"+e.Name(), &owner) != nil || int(owner.Uid) != os.Geteuid() {
			continue
		}
		p, alive := identify(pid)
		if !alive {
			continue
		}
		environment, _ := os.ReadFile("/proc/" + e.Name() + "/environ")
		p.environment = append([]byte{0}, environment...)
		found = append(found, p)
	}
	return found
}

// Written returns the paths that the matching processes have open for writing. It asks none of their file systems.
func Written(match func(Process) bool) (paths []string) {
	for _, p := range all() {
		if !match(p) {
			continue
		}
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.PID))
		for _, link := range links {
			path, _ := os.Readlink(link)
			if info, err := os.Lstat(link); err == nil && info.Mode()&unix.S_IWUSR != 0 && filepath.IsAbs(path) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// find returns the processes that match, and their descendants. It leaves out this process.
func find(match func(Process) bool) (found []Process) {
	children := map[int][]Process{}
	for _, p := range all() {
		if p.PID == os.Getpid() {
			continue
		} else if match(p) {
			found = append(found, p)
		} else {
			children[p.Parent] = append(children[p.Parent], p)
		}
	}
	for i := 0; i < len(found); i++ {
		found = append(found, children[found[i].PID]...)
	}
	return found
}

// signal compares the birth once it has a handle, which therefore cannot be a later process's.
func (p Process) signal(s syscall.Signal) {
	handle, err := os.FindProcess(p.PID)
	if err != nil {
		return
	}
	defer handle.Release() //nolint:errcheck // it cannot fail on Linux
	if now, _ := identify(p.PID); now.birth == p.birth {
		_ = handle.Signal(s) // it may have just exited
	}
}

// End ends the processes that match, and their descendants, and returns the PIDs of those that it had to kill.
// With a grace, they get SIGTERM that long before. A killed process runs no more code, so End does not wait for
// it to go: one that is frozen, or held by a disk, may stay for long.
func End(match func(Process) bool, grace time.Duration) (killed []int) {
	type identity struct {
		pid   int
		birth string
	}
	sent := map[identity]syscall.Signal{}
	// A descendant stays one when its parent has gone.
	wanted := func(p Process) bool { return sent[identity{p.PID, p.birth}] != 0 || match(p) }
	for began := time.Now(); ; {
		s := syscall.SIGKILL
		if time.Since(began) < grace {
			s = syscall.SIGTERM
		}
		found, news := find(wanted), false
		for _, p := range found {
			if id := (identity{p.PID, p.birth}); sent[id] != s {
				p.signal(s)
				if sent[id], news = s, true; s == syscall.SIGKILL {
					killed = append(killed, p.PID)
				}
			}
		}
		if len(found) == 0 || s == syscall.SIGKILL && !news { // any of the new ones may have forked meanwhile
			return killed
		} else if s == syscall.SIGTERM {
			time.Sleep(grace / 50)
		}
	}
}
