package firststart

import (
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const touchEvery = time.Second

// Keeper writes in a note until when its launch has lived. It holds the file
// open, so it never writes in the note of a later launch.
type Keeper struct {
	file    *os.File
	end     int64 // of the note as it was written
	stop    chan struct{}
	stopped chan struct{}
}

// Keep starts to do so for a note that this launch has written.
func Keep(path string) (*Keeper, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		file.Close()
		return nil, err
	}
	k := &Keeper{file, end, make(chan struct{}), make(chan struct{})}
	go func() {
		defer close(k.stopped)
		for {
			k.sign("")
			_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // for a power cut to lose little; it does not wait
			select {
			case <-k.stop:
				return
			case <-time.After(touchEvery):
			}
		}
	}()
	return k, nil
}

// sign writes the time by the file system's own clock. A failure looks like a death.
func (k *Keeper) sign(more string) {
	var stat unix.Stat_t
	if fd := int(k.file.Fd()); unix.Futimes(fd, nil) == nil && unix.Fstat(fd, &stat) == nil {
		_, _ = k.file.WriteAt(fmt.Appendf(nil, `{"alive_ns":%19d}%s`, stat.Mtim.Nano(), more), k.end)
	}
}

// End signs for the last time. If the program is known to have gone, all later changes are the user's.
func (k *Keeper) End(programGone bool) {
	close(k.stop)
	if <-k.stopped; programGone {
		k.sign(`{"ended":true}`)
	} else {
		k.sign("")
	}
	k.file.Close()
}
