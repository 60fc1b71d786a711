package rehearse

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Supervise is Confine for a site that allows no mount namespace. The kernel stops for this process, its tracer, before the job changes a file's mode, owner or times.
// It stays as the job's parent, since Yama lets only an ancestor trace it, and returns the job's status as a shell would.
func Supervise(dir, temporary string, argv []string) (status int, err error) {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2)
	var writable []string
	program, err := restrict(dir, temporary, argv[0], func(dirs []string) (err error) {
		writable, err = resolve(dirs)
		return errors.Join(err, holdChanges())
	})
	if err != nil {
		return 0, err
	}
	// The job inherits this thread's restrictions, and every descriptor that an exec would have kept.
	job, err := os.StartProcess(program, argv, &os.ProcAttr{Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}, Sys: &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL, Ptrace: true}})
	if err == nil {
		err = seize(job.Pid)
	}
	if err != nil {
		return 0, err
	}
	go func() {
		for s := range signals {
			_ = job.Signal(s) // it may have ended
		}
	}()
	return trace(job.Pid, writable)
}

func resolve(dirs []string) (resolved []string, err error) {
	resolved = make([]string, len(dirs))
	for i := 0; i < len(dirs) && err == nil; i++ {
		resolved[i], err = filepath.EvalSymlinks(dirs[i])
	}
	return resolved, err
}

// holdChanges has this thread's children stop for their tracer at each of the changes.
func holdChanges() error {
	if len(conventions) == 0 {
		return fmt.Errorf("the system calls of %s are not known", runtime.GOARCH)
	}
	if err := errors.Join(unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0), unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	steps := filter()
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(steps)), Filter: &steps[0]})))
	if errno != 0 {
		return os.NewSyscallError("seccomp", errno)
	}
	return nil
}

func filter() []unix.SockFilter {
	const (
		load, equal, give = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
		numberAt, archAt  = 0, 4 // in struct seccomp_data
	)
	var steps []unix.SockFilter
	for i, c := range conventions {
		own := []unix.SockFilter{{Code: load, K: numberAt}, {Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: ^uint32(x32Bit)}}
		for number := range c.changes {
			own = append(own, unix.SockFilter{Code: equal, K: number, Jf: 1}, unix.SockFilter{Code: give, K: unix.SECCOMP_RET_TRACE | uint32(i)})
		}
		steps = append(append(steps, unix.SockFilter{Code: load, K: archAt}, unix.SockFilter{Code: equal, K: c.arch, Jf: uint8(len(own))}), own...)
	}
	return append(steps, unix.SockFilter{Code: give, K: unix.SECCOMP_RET_ALLOW})
}
