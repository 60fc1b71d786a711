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

	"halyard.example/kedge/internal/launch"
)

// Supervise is Confine for a site that allows no mount namespace. The kernel asks this process before the job changes a file's mode, owner or times.
// It stays as the job's parent, since Yama lets only an ancestor read the paths, and returns the job's status as a shell would.
func Supervise(dir, temporary string, argv []string) (status int, err error) {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2)
	program, err := restrict(dir, temporary, argv[0], askFirst)
	if err != nil {
		return 0, err
	}
	// The job inherits this thread's restrictions, and every descriptor that an exec would have kept.
	job, err := os.StartProcess(program, argv, &os.ProcAttr{Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}, Sys: &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL}})
	if err != nil {
		return 0, err
	}
	go func() {
		for s := range signals {
			_ = job.Signal(s) // it may have ended
		}
	}()
	return launch.Reap(job.Pid), nil
}

// askFirst holds each of the changes of this thread and its children, until another thread has checked it.
func askFirst(writable []string) error {
	if len(changes) == 0 {
		return fmt.Errorf("the system calls of %s are not known", runtime.GOARCH)
	}
	resolved := make([]string, len(writable))
	for i, dir := range writable {
		var err error
		if resolved[i], err = filepath.EvalSymlinks(dir); err != nil {
			return err
		}
	}
	if err := errors.Join(unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0), unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	steps := filter()
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(steps)), Filter: &steps[0]})))
	if errno != 0 {
		return os.NewSyscallError("seccomp", errno)
	}
	go answer(listener, resolved)
	return nil
}

func filter() []unix.SockFilter {
	const (
		load, equal, give = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
		numberAt, archAt  = 0, 4 // in struct seccomp_data
	)
	steps := []unix.SockFilter{{Code: load, K: archAt}, {Code: equal, K: auditArch, Jt: 1}, {Code: give, K: unix.SECCOMP_RET_ALLOW}, {Code: load, K: numberAt}}
	for number := range changes {
		steps = append(steps, unix.SockFilter{Code: equal, K: number, Jf: 1}, unix.SockFilter{Code: give, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	return append(steps, unix.SockFilter{Code: give, K: unix.SECCOMP_RET_ALLOW})
}

// reply is the kernel's struct seccomp_notif_resp.
type reply struct {
	id, _ uint64
	errno int32
	flags uint32
}

// answer closes the listener if that fails, so that the job's calls fail too and do not hang.
func answer(listener uintptr, writable []string) {
	defer unix.Close(int(listener))
	for {
		var c call
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&c))); errno == unix.EINTR || errno == unix.ENOENT {
			continue // ENOENT says that the caller was interrupted
		} else if errno != 0 {
			return
		}
		r, refusal := reply{id: c.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}, unix.EPERM
		if err := c.check(writable); err != nil {
			errors.As(err, &refusal)
			r.errno, r.flags = -int32(refusal), 0
		}
		for errno := unix.EINTR; errno == unix.EINTR; { // any other error says that the caller has died
			_, _, errno = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&r)))
		}
	}
}
