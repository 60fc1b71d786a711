package rehearse

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// All of this must run on the thread that started the job, since that thread is the tracer.

func ptrace(request, thread, data int) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(thread), 0, uintptr(data), 0, 0); errno != 0 {
		return os.NewSyscallError("ptrace", errno)
	}
	return nil
}

func await(pid, options int) (who int, how unix.WaitStatus, err error) {
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		who, err = unix.Wait4(pid, &how, options, nil)
	}
	return who, how, os.NewSyscallError("wait4", err)
}

// seize takes over a job that has stopped before its first instruction. Go starts one with
// PTRACE_TRACEME, under which SIGSTOP and SIGCONT could not work as they do without a tracer.
func seize(job int) error {
	if _, _, err := await(job, 0); err != nil {
		return err
	} else if err := ptrace(unix.PTRACE_DETACH, job, int(unix.SIGSTOP)); err != nil {
		return err
	} else if _, _, err := await(job, unix.WUNTRACED); err != nil {
		return err
	} else if err := ptrace(unix.PTRACE_SEIZE, job, unix.PTRACE_O_TRACESECCOMP|unix.PTRACE_O_TRACEFORK|unix.PTRACE_O_TRACEVFORK|unix.PTRACE_O_TRACECLONE); err != nil {
		return err
	}
	return unix.Kill(job, unix.SIGCONT)
}

// trace checks the changes of the job and all that it starts, until its first process ends.
func trace(job int, writable []string) (status int, err error) {
	const signalled = 128
	for {
		thread, how, err := await(-1, unix.WALL)
		switch {
		case err != nil:
			return 0, err
		case how.Stopped():
			_ = proceed(thread, how, writable) // it fails only for a thread that was killed
		case thread == job && how.Signaled():
			return signalled + int(how.Signal()), nil
		case thread == job:
			return how.ExitStatus(), nil
		}
	}
}

func proceed(thread int, how unix.WaitStatus, writable []string) error {
	switch event := how >> 16; {
	case event == 0:
		return ptrace(unix.PTRACE_CONT, thread, int(how.StopSignal()))
	case event == unix.PTRACE_EVENT_STOP && how.StopSignal() != unix.SIGTRAP:
		return ptrace(unix.PTRACE_LISTEN, thread, 0) // it stays stopped until SIGCONT
	case event == unix.PTRACE_EVENT_SECCOMP:
		if err := judgeCall(thread, writable); err != nil {
			return err
		}
	}
	return ptrace(unix.PTRACE_CONT, thread, 0)
}
