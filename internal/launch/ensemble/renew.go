package ensemble

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/waits"
)

// A site's purge takes old files, and a log that has lost its first entry looks like a new one, in which all nodes are free.
// So members that run keep its files young, and write them again if they go all the same.

const (
	renewEvery  = time.Hour
	restoreWait = 3 * waits.CalmEvery // members look at that pace
)

// renew writes the entries again if that is due, or if the first has gone. That one goes last, so that nobody reads a part of the log.
func (f *Follower) renew(ctx context.Context) error {
	l := &f.log
	if _, err := l.place.Get(ctx, l.key(1)); !errors.Is(err, fs.ErrNotExist) && time.Since(f.renewed) < renewEvery {
		return err
	} else if found, err := l.hasDirectory(ctx); !found { // so the place may only be away
		return err
	}
	for i, data := range slices.Backward(l.texts) {
		stored, err := l.place.Get(ctx, l.key(i+1))
		if errors.Is(err, fs.ErrNotExist) {
			err = l.place.Create(ctx, l.key(i+1), data)
		} else if bytes.Equal(stored, data) {
			err = l.place.Put(ctx, l.key(i+1), bytes.NewReader(data))
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	f.renewed = time.Now()
	latest := l.allocation
	if _, err := read(ctx, l.place, latestKey, &latest); err != nil || latest != l.allocation {
		return err
	}
	return write(ctx, l.place, latestKey, latest)
}

// awaitRestore gives running members time to write a log again of which only the directory is left.
func (l *log) awaitRestore(ctx context.Context) error {
	found, err := l.hasDirectory(ctx)
	for began := time.Now(); found && err == nil && time.Since(began) < restoreWait; rpc.Sleep(ctx, waits.PollEvery) {
		if err = l.catchUp(ctx); l.entries > 0 {
			break
		}
	}
	return err
}

func (l *log) hasDirectory(ctx context.Context) (bool, error) {
	names, err := l.place.List(ctx, logDir)
	return slices.Contains(names, l.allocation+"/"), err
}
