// Package leftovers finds and ends the processes that a launch has left on this machine.
package leftovers

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/proc"
)

// Process is a living process of this user.
type Process struct {
	proc.Stat
	environment []byte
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

// all returns this user's processes. Whatever cannot be read in /proc is another user's, or has just gone.
func all() (found []Process) {
	processes, _ := proc.All()
	for _, p := range processes {
		var owner unix.Stat_t
		dir := fmt.Sprint("/proc/", p.PID)
		if p.Zombie || unix.Stat(dir, &owner) != nil || int(owner.Uid) != os.Geteuid() {
			continue
		}
		environment, _ := os.ReadFile(dir + "/environ")
		found = append(found, Process{p, append([]byte{0}, environment...)})
	}
	return found
}

// Written returns the paths that the matching processes have open for writing. It asks none of their file systems.
func Written(match func(Process) bool) (paths []string) {
	for _, p := range all() {
		if match(p) {
			paths = append(paths, WrittenBy(fmt.Sprint("/proc/", p.PID))...)
		}
	}
	return paths
}

// WrittenBy is Written for the process with a directory in /proc.
func WrittenBy(dir string) (paths []string) {
	descriptors, _ := os.ReadDir(dir + "/fd")
	for _, d := range descriptors {
		link := dir + "/fd/" + d.Name()
		path, _ := os.Readlink(link)
		// The link's own mode tells how the file was opened.
		if info, err := os.Lstat(link); err == nil && info.Mode()&unix.S_IWUSR != 0 && filepath.IsAbs(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// find returns the processes that match, and their descendants, each after its parent. It leaves out this process.
func find(match func(Process) bool) (found []Process) {
	processes, children := map[int]Process{}, map[int][]Process{}
	for _, p := range all() {
		if p.PID != os.Getpid() {
			processes[p.PID], children[p.Parent] = p, append(children[p.Parent], p)
		}
	}
	var visit func(p Process, wanted bool)
	visit = func(p Process, wanted bool) {
		if wanted = wanted || match(p); wanted {
			found = append(found, p)
		}
		for _, child := range children[p.PID] {
			visit(child, wanted)
		}
	}
	for _, p := range processes {
		if _, listed := processes[p.Parent]; !listed {
			visit(p, false)
		}
	}
	return found
}

// kill ends processes so that none can act on another's death, as the child of an srun does by cancelling its step.
// All are stopped first. Children then go before their parents, whose death would wake a group that it orphans.
func kill(parentsFirst []Process) (pids []int) {
	for _, p := range parentsFirst {
		_ = p.Signal(syscall.SIGSTOP) // it is this user's
		pids = append(pids, p.PID)
	}
	for _, p := range slices.Backward(parentsFirst) {
		_ = p.Signal(syscall.SIGKILL)
	}
	return pids
}

// End ends the processes that match, and their descendants, and returns the PIDs of those that it had to kill.
// With a grace, they get SIGTERM that long before. A killed process runs no more code, so End does not wait for
// it to go: one that is frozen, or held by a disk, may stay for long.
func End(match func(Process) bool, grace time.Duration) (killed []int) {
	sent := map[proc.ID]syscall.Signal{}
	// A descendant stays one when its parent has gone.
	wanted := func(p Process) bool { return sent[p.ID] != 0 || match(p) }
	for began := time.Now(); ; {
		s := syscall.SIGKILL
		if time.Since(began) < grace {
			s = syscall.SIGTERM
		}
		found := find(wanted)
		news := slices.DeleteFunc(slices.Clone(found), func(p Process) bool { return sent[p.ID] == s })
		for _, p := range news {
			if sent[p.ID] = s; s == syscall.SIGTERM {
				_ = p.Signal(s) // it is this user's
			}
		}
		if s == syscall.SIGKILL {
			killed = append(killed, kill(news)...)
		}
		if len(found) == 0 || s == syscall.SIGKILL && len(news) == 0 { // any of the new ones may have forked meanwhile
			return killed
		} else if s == syscall.SIGTERM {
			time.Sleep(grace / 50)
		}
	}
}
