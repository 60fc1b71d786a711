package ensemble

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/store"
)

const logDir = "allocations/"

// log is one allocation's entries, as far as they have been read.
type log struct {
	place      store.Store
	allocation string
	*state
}

func (l *log) key(entry int) string { return fmt.Sprintf(logDir+"%s/%06d", l.allocation, entry) }

func (l *log) nextKey() string { return l.key(l.entries + 1) }

// catchUp asks for each entry by name, since a listing may be stale.
func (l *log) catchUp(ctx context.Context) error {
	for {
		var e entry
		data, err := fetch(ctx, l.place, l.nextKey(), &e)
		if data == nil {
			return err
		}
		l.texts = append(l.texts, data)
		l.apply(e)
	}
}

// amend adds what next returns for the log's state, until that is nothing. So next must see
// that its own entry is there, which also settles a write that failed and yet took effect.
func (l *log) amend(ctx context.Context, member string, next func() (*entry, error)) error {
	for tried := -1; ; {
		if err := l.catchUp(ctx); err != nil {
			return err
		}
		e, err := next()
		if e == nil {
			return err
		}
		if tried == l.entries { // this machine cannot see that entry yet
			rpc.Sleep(ctx, waits.PollEvery)
		}
		e.Store, tried = member, l.entries
		data, err := json.Marshal(e)
		if err == nil {
			err = l.place.Create(ctx, l.nextKey(), data)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
}

func read(ctx context.Context, place store.Store, key string, into any) (found bool, err error) {
	data, err := fetch(ctx, place, key, into)
	return data != nil, err
}

// fetch is read, and returns the file's text, or nil.
func fetch(ctx context.Context, place store.Store, key string, into any) ([]byte, error) {
	data, err := place.Get(ctx, key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, into); err != nil {
		return nil, errcode.New(errcode.Invalid, "the ensemble's file %s is damaged; once no member runs, delete it, or give --ensemble a new directory: %w", key, err)
	}
	return data, nil
}
