package legs

import (
	"context"
	"errors"
	"math"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Record says in the store that the job has finished s at a step, with this durable checkpoint.
func Record(ctx context.Context, st store.Store, s Span, step int64, last *pb.Mark) error {
	if err := setup.Check(ctx, st); err != nil { // the write would make a directory where a store has been moved away
		return err
	} else if err := ledger.WriteOpenLeg(ctx, st, last.Id, &pb.OpenLeg{}); err != nil {
		return err
	}
	return ledger.WriteLeg(ctx, st, &pb.Leg{Start: s.Start, End: s.End, Id: last.Id, Step: step, Versions: last.Versions})
}

// history reads the legs from which the job descends, and only as many as are asked for.
type history struct {
	store.Store
	ledger.Past
	descent *pb.Descent
	ids     []uint64 // of those that are yet to be read, oldest first
	later   *pb.Mark // of the last that was read, or of the job's newest checkpoint; nil if neither is known
}

func readHistory(ctx context.Context, st store.Store) (*history, error) {
	ids, err := ledger.LegIDs(ctx, st)
	if err != nil {
		return nil, err
	}
	past, err := ledger.ReadPast(ctx, st)
	if err != nil {
		return nil, err
	}
	h := &history{Store: st, Past: past, descent: past.Descent()}
	if head := past.Head; head != nil {
		h.later = &pb.Mark{Step: head.Step, Versions: head.Versions}
	}
	h.ids = slices.DeleteFunc(ids, func(id uint64) bool { return id > past.Log.Floor || !h.descent.Covers(id, math.MinInt64) })
	return h, nil
}

// newest returns the first record that older would, and the ID under which the next leg's launch is kept.
// A first leg may have set the steps back, and so taken back the record that it came after. Its launch stays there, and no earlier record counts.
func (h *history) newest(ctx context.Context) (last *pb.Leg, after uint64, err error) {
	ids := h.ids
	if last, err = h.older(ctx); err != nil {
		return nil, 0, err
	}
	after = max(last.GetId(), h.Log.ResetAt)
	for _, id := range slices.Backward(ids) {
		if id <= after {
			break
		} else if open, err := ledger.FindOpenLeg(ctx, h.Store, id); err != nil || open.GetFirst() {
			return nil, id, err
		}
	}
	return last, after, nil
}

// older returns the newest record that the job descends from and that it has not returned yet, or nil.
func (h *history) older(ctx context.Context) (none *pb.Leg, _ error) {
	for i, id := range slices.Backward(h.ids) {
		leg, err := h.read(ctx, id)
		if h.ids = h.ids[:i]; err != nil {
			return nil, err
		} else if h.descent.Covers(id, leg.Step) && (h.later == nil || !IsBehind(h.later, endOf(leg))) {
			h.later = endOf(leg)
			return leg, nil
		}
	}
	return none, nil
}

// endingAt returns the leg that leads to a start, or nil if the count begins there. It looks from a record back.
func (h *history) endingAt(ctx context.Context, start string, leg *pb.Leg) (_ *pb.Leg, err error) {
	for leg != nil && leg.Start == start { // it was taken for finished too early
		leg, err = h.older(ctx)
	}
	if leg.GetEnd() != start {
		return nil, err
	}
	return leg, nil
}

// before returns the leg that leads to the last one that was returned, or nil.
func (h *history) before(ctx context.Context, leg *pb.Leg) (*pb.Leg, error) {
	return h.endingAt(ctx, leg.Start, leg)
}

func (h *history) read(ctx context.Context, id uint64) (*pb.Leg, error) {
	leg, err := ledger.ReadLeg(ctx, h.Store, id)
	if errors.Is(err, ledger.ErrDamaged) || errors.Is(err, store.ErrOversized) {
		err = errcode.New(errcode.Unsafe, "the store's file %s is damaged, so it is not known which leg is next; "+
			"delete the store's directory %s, and name the next leg with --first-leg", ledger.LegKey(id), ledger.LegsDir)
	}
	return leg, err
}
