package legs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

const dir = "legs"

func key(id uint64) string { return fmt.Sprint(dir, "/", id) }

// Record says in the store that the job has finished s, with this durable checkpoint.
func Record(ctx context.Context, st store.Store, s Span, last *pb.CheckpointInfo) error {
	if err := setup.Check(ctx, st); err != nil { // the write would make a directory where a store has been moved away
		return err
	}
	return st.Put(ctx, key(last.Id), bytes.NewReader(ledger.Encode(&pb.Leg{Start: s.Start, End: s.End, Id: last.Id, Step: last.Step})))
}

// history reads the legs from which the job descends, and only as many as are asked for.
type history struct {
	store.Store
	ids []uint64 // of those that are yet to be read, oldest first
}

func readHistory(ctx context.Context, st store.Store) (*history, error) {
	names, err := st.List(ctx, dir)
	if len(names) == 0 || err != nil {
		return &history{}, err
	}
	view, err := ledger.ReadView(ctx, st)
	if err != nil {
		return nil, err
	}
	if r := view.Rollback; r != nil { // the next leader completes it
		view.Gaps = append(view.Gaps, &pb.Gap{After: r.Parent, Before: r.Id})
	}
	h, rejoined := &history{Store: st}, view.Rejoined()
	for _, name := range names {
		id, _ := strconv.ParseUint(name, 10, 64) // 0 for another's file
		descends := !catalog.InGap(view.Gaps, id) || rejoined(id)
		if descends && view.ResetAt < id && id <= view.Floor {
			h.ids = append(h.ids, id)
		}
	}
	slices.Sort(h.ids)
	return h, nil
}

// previous returns the newest leg that it has not returned yet, or nil.
func (h *history) previous(ctx context.Context) (leg *pb.Leg, err error) {
	if len(h.ids) == 0 {
		return leg, nil
	}
	name := key(h.ids[len(h.ids)-1])
	h.ids, leg = h.ids[:len(h.ids)-1], &pb.Leg{}
	data, err := h.Get(ctx, name)
	if err == nil {
		err = ledger.Decode(data, leg)
	}
	if errors.Is(err, ledger.ErrDamaged) || errors.Is(err, store.ErrOversized) {
		err = errcode.New(errcode.Unsafe, "the store's file %s is damaged, so it is not known which leg is next; "+
			"delete the store's directory %s, and name the next leg with --first-leg", name, dir)
	}
	return leg, err
}
