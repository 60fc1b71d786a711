package snapshot

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// exitPatience is how long a rank that has hung up may take to exit. One that takes longer may have lost only its connection.
const exitPatience = 10 * time.Second

// inquest has the files whose size and time are to be noted if a rank dies, by the paths of their notes. See kedge_note_at_death.
type inquest map[string]string

func (q *inquest) add(note, file string) {
	if *q == nil || note == "" {
		*q = inquest{}
	}
	if note != "" {
		(*q)[note] = file
	}
}

// hold leaves out any note that it cannot be sure of. The next run then knows that it does not know.
func (q inquest) hold(pid int) {
	if len(q) == 0 || !exits(pid) {
		return
	}
	for note, file := range q {
		if info, err := os.Lstat(file); err == nil {
			_ = os.Symlink(fmt.Sprint(info.Size(), info.ModTime().UnixNano()), note)
		}
	}
}

func exits(pid int) bool {
	fd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return errors.Is(err, unix.ESRCH)
	}
	defer unix.Close(fd)
	for {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(exitPatience.Milliseconds()))
		if !errors.Is(err, unix.EINTR) {
			return ready > 0
		}
	}
}
