package snapshot

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// exitPatience is how long a rank that has hung up may take to exit. One that takes longer may have lost only its connection.
const exitPatience = 10 * time.Second

// inquest has the paths whose stamps are to be noted if a rank dies. See kedge_note_at_death.
type inquest struct {
	group  int               // of the rank's processes
	routed map[string]routed // by note
}

type routed struct {
	path  string
	stamp [2]uint64
}

func (q *inquest) add(pid int, note string, r routed) {
	if q.routed == nil || note == "" {
		q.routed = map[string]routed{}
	}
	if note != "" {
		q.routed[note] = r
		q.group, _ = unix.Getpgid(pid) // a group that is not known never counts as gone
	}
}

// hold leaves out any note that it cannot be sure of. The next run then knows that it does not know.
// A filter that the rank has started may finish its write, so a path is called unchanged only once the rank's group has gone.
func (q inquest) hold(pid int) {
	if len(q.routed) == 0 || !exits(pid) {
		return
	}
	for end := time.Now().Add(exitPatience); len(q.routed) > 0 && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		gone := q.group > 1 && errors.Is(unix.Kill(-q.group, 0), unix.ESRCH)
		for note, r := range q.routed {
			if now, err := treeStamp(r.path); err == nil && (gone || now != r.stamp) {
				_ = os.Symlink(fmt.Sprint(now[0], now[1]), note)
				delete(q.routed, note)
			}
		}
	}
}

// treeStamp sums the sizes and the times of all that is at or below a path.
func treeStamp(path string) (sum [2]uint64, err error) {
	err = filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			sum[0] += uint64(info.Size())
			sum[1] += uint64(info.ModTime().UnixNano())
		}
		return err
	})
	return sum, err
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
