package turns

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/store"
)

const logDir = "chain"

func key(number int) string { return fmt.Sprintf("%s/%06d", logDir, number) }

// Amend adds the state that change makes of the last, if that differs, and returns it. It calls change again whenever another
// writer has been quicker. So change must also be right for a state that has its own work, as after a write that failed and yet took effect.
func Amend(ctx context.Context, st store.Store, cluster string, change func(*State) error) (State, error) {
	location, err := st.Location(ctx)
	for place := location + " in " + cluster; err == nil; rpc.Sleep(ctx, waits.PollEvery) {
		var s State
		var number int
		if s, number, err = last(ctx, st); err != nil {
			break
		} else if s.Place != place {
			s = State{Place: place}
		}
		before, _ := json.Marshal(s) // it has only plain types
		if err = change(&s); err != nil {
			break
		}
		after, _ := json.Marshal(s)
		if bytes.Equal(before, after) {
			return s, nil
		} else if err = st.Create(ctx, key(number+1), after); err == nil {
			return s, nil
		} else if errors.Is(err, fs.ErrExist) {
			err = ctx.Err()
		}
	}
	return State{}, err
}

// last returns the newest state that is whole, and the newest number. It asks by name for those after a listing, which may be stale.
func last(ctx context.Context, st store.Store) (s State, number int, err error) {
	names, err := st.List(ctx, logDir)
	for _, name := range names {
		n, _ := strconv.Atoi(name) // 0 for another's file
		number = max(number, n)
	}
	for err == nil {
		if _, err = st.Get(ctx, key(number+1)); err == nil {
			number++
		}
	}
	for n := number; errors.Is(err, fs.ErrNotExist); n-- {
		if n == 0 {
			return State{}, number, nil
		}
		var data []byte
		if data, err = st.Get(ctx, key(n)); err != nil {
			continue
		}
		s = State{}
		if damaged := json.Unmarshal(data, &s) != nil || s.Phase == Over && s.Ending == nil; damaged {
			err = fs.ErrNotExist
		}
	}
	return s, number, err
}
