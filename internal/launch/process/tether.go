package process

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/leftovers"
	"halyard.example/kedge/internal/launch/waits"
)

// A rope is the standard input of a remote shell, whose end is the only word from this process that the
// shell is sure to pass on. So the rank's own input travels in lines of base64, and ends with an empty line.
const ropeLineBytes = 3000

// sendInput leaves the rope open.
func sendInput(rope io.Writer, input io.Reader) error {
	piece := make([]byte, ropeLineBytes)
	for {
		n, err := input.Read(piece)
		if n > 0 {
			if _, err := fmt.Fprintln(rope, base64.StdEncoding.EncodeToString(piece[:n])); err != nil {
				return nil //nolint:nilerr // the rank has gone
			}
		}
		if errors.Is(err, io.EOF) {
			fmt.Fprintln(rope)
			return nil
		} else if err != nil {
			return err
		}
	}
}

// receiveInput returns when the rope ends, and closes input only at the input's own end.
func receiveInput(rope io.Reader, input io.WriteCloser) {
	for lines := bufio.NewScanner(rope); lines.Scan(); {
		if piece, err := base64.StdEncoding.DecodeString(lines.Text()); err != nil {
			return
		} else if len(piece) == 0 {
			input.Close()
		} else {
			_, _ = input.Write(piece) // a rank need not read it all
		}
	}
}

// Tether runs a rank on a host, and returns its exit status as a shell would. If the rank fails,
// or the rope or ctx ends, it kills the rank and all that it has started.
func Tether(ctx context.Context, argv []string, rope *os.File) (status int, err error) {
	// A child gets its parent-death signal when the thread that started it ends.
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return 0, fmt.Errorf("become the parent of the rank's orphans: %w", err)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Env = append(os.Environ(), StarterEnv())
	input, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return 0, errcode.New(errcode.Invalid, "start the rank: %w", err)
	}
	ctx, cut := context.WithCancel(ctx)
	defer cut()
	descriptor := int32(rope.Fd())
	go func() {
		defer cut()
		receiveInput(rope, input)
	}()
	go func() { // that one may be waiting for the rank to read
		defer cut()
		for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll([]unix.PollFd{{Fd: descriptor, Events: unix.POLLRDHUP}}, -1)
		}
	}()
	exited := make(chan int, 1)
	go func() { exited <- reap(cmd.Process.Pid) }()
	select {
	case status = <-exited:
	case <-ctx.Done():
		status = Signalled + int(syscall.SIGKILL)
	}
	if status != 0 {
		leftovers.End(func(p leftovers.Process) bool { return p.Parent == os.Getpid() }, 0)
	}
	return status, nil
}

// Signalled is what a shell adds to the number of the signal that ended a process.
const Signalled = 128

// reap waits for any child, until that is rank, and returns its status as a shell would.
func reap(rank int) (status int) {
	for {
		var how syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &how, 0, nil); {
		case err != nil && !errors.Is(err, syscall.EINTR):
			return 1
		case pid == rank && how.Signaled():
			return Signalled + int(how.Signal())
		case pid == rank:
			return how.ExitStatus()
		}
	}
}

// FeedTether is feedHere for a remote shell that runs a Tether.
func FeedTether(j *Job, in *Input, cmd *exec.Cmd, start func() error) error {
	rope, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	if in.file == nil && in.pipe == nil { // one rank may have more input than its shell ever reads
		j.mu.Lock()
		j.unread = append(j.unread, rope.(*os.File))
		j.mu.Unlock()
		return errors.Join(sendInput(rope, in.reader()), start())
	}
	go func() {
		if err := sendInput(rope, in.reader()); err != nil {
			j.loseInput(err)
		}
	}()
	return start()
}

// AwaitShells reports whether the remote shells so far have logged in, or ended, within limit. One reads its input only once it has.
func (j *Job) AwaitShells(limit time.Duration) bool {
	j.mu.Lock()
	ropes := j.unread
	j.unread = nil
	j.mu.Unlock()
	for began := time.Now(); time.Since(began) < limit; time.Sleep(waits.PollEvery / 10) {
		if ropes = slices.DeleteFunc(ropes, isRead); len(ropes) == 0 {
			return true
		}
	}
	return false
}

func isRead(rope *os.File) bool {
	left := 0
	if conn, err := rope.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { left, _ = unix.IoctlGetInt(int(fd), unix.TIOCINQ) }) // it is closed once its shell has ended
	}
	return left == 0
}
