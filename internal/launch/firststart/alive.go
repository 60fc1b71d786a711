package firststart

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const touchEvery = time.Second

// Keeper touches a note for as long as its launch lives. It holds the file
// open, so it never touches the note of a later launch.
type Keeper struct {
	file    *os.File
	stop    chan struct{}
	stopped chan struct{}
}

// Keep starts to touch a note that this launch has written.
func Keep(path string) (*Keeper, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	k := &Keeper{file, make(chan struct{}), make(chan struct{})}
	go func() {
		defer close(k.stopped)
		for {
			// With no time given, the clock is that of the file system. A touch that fails looks like a death.
			_ = unix.Futimes(int(file.Fd()), nil)
			select {
			case <-k.stop:
				return
			case <-time.After(touchEvery):
			}
		}
	}()
	return k, nil
}

// End stops the touching. If the program is known to have gone, all later changes are the user's.
func (k *Keeper) End(programGone bool) {
	close(k.stop)
	if <-k.stopped; programGone {
		_, _ = k.file.WriteString(`{"ended":true}`) // without it, the launch is taken to have died
	}
	k.file.Close()
}
