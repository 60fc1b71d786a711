package legs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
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
	// reached is the step that the job stands at. KEDGE_REPLACE, or a reset that a rebuilt log has forgotten, takes it back and leaves no gap.
	reached int64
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
	newest := view.Rollback
	if newest != nil { // the next leader completes it
		view.Gaps = append(view.Gaps, &pb.Gap{After: newest.Parent, Before: newest.Id})
	} else if newest, err = newestManifest(ctx, st, view.Ledger); err != nil {
		return nil, err
	}
	h, rejoined := &history{Store: st, reached: math.MaxInt64}, view.Rejoined()
	if newest != nil { // or else no restore succeeds
		h.reached = newest.Step
	}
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

// newestManifest returns nil if the store lacks it.
func newestManifest(ctx context.Context, st store.Store, entry *pb.Ledger) (record *pb.Record, err error) {
	if i := slices.IndexFunc(entry.Durable, func(d *pb.DurableEntry) bool { return d.Id == entry.Floor }); i >= 0 {
		record, err = ledger.FindListed(ctx, st, entry, entry.Durable[i])
	}
	return record, err
}

// previous returns the newest leg that it has not returned yet, or nil.
func (h *history) previous(ctx context.Context) (none *pb.Leg, _ error) {
	for i, id := range slices.Backward(h.ids) {
		leg, err := h.read(ctx, id)
		if h.ids = h.ids[:i]; err != nil {
			return nil, err
		} else if leg.Step <= h.reached {
			h.reached = leg.Step - 1
			return leg, nil
		}
	}
	return none, nil
}

func (h *history) read(ctx context.Context, id uint64) (*pb.Leg, error) {
	name, leg := key(id), &pb.Leg{}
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
