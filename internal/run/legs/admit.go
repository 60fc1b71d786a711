package legs

import (
	"context"
	"fmt"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Place is where a leg that is admitted stands.
type Place struct {
	Last *pb.Leg // the newest leg that the job has finished, or nil
	Done bool    // that is the one which was asked for
}

// Admit refuses any leg but the last that the job has finished, and the one that starts where that ended. It changes nothing.
func Admit(ctx context.Context, st store.Store, r Request) (Place, error) {
	h, err := readHistory(ctx, st)
	if err != nil {
		return Place{}, err
	}
	last, err := h.previous(ctx)
	switch {
	case err != nil:
		return Place{}, err
	case last == nil && r.Start != r.First:
		return Place{}, errcode.New(errcode.Invalid, "leg %v cannot run, since the job has finished no leg, and its first starts at %s. "+
			"Check --store, and run the earlier legs. If this one is meant to be the first, give --first-leg %s", r.Span, r.First, r.Start)
	case last == nil || last.End == r.Start:
		return Place{Last: last}, nil
	case spanOf(last) == r.Span:
		return Place{Last: last, Done: true}, nil
	}
	return Place{}, refusal(ctx, h, last, r.Span)
}

// refusal looks for s among the earlier legs, to name the way on.
func refusal(ctx context.Context, h *history, last *pb.Leg, s Span) error {
	stands := fmt.Sprintf("leg %v cannot run, since the job has finished leg %v, and its next starts at %s", s, spanOf(last), last.End)
	for leg := last; leg != nil; {
		before, err := h.previous(ctx)
		switch {
		case err != nil:
			return errcode.New(errcode.Invalid, "%s", stands)
		case leg.Start == s.Start && before == nil:
			return errcode.New(errcode.Invalid, "%s. To compute the job again from its first leg, give it a new store", stands)
		case leg.Start == s.Start:
			return errcode.New(errcode.Invalid, "%s. To compute the job again from %s, first run `kedge rollback %d`, which needs that checkpoint (step %d) to be kept",
				stands, s.Start, before.Id, before.Step)
		}
		leg = before
	}
	return errcode.New(errcode.Invalid, "%s. Run the legs in order, and spell each start like the end before it", stands)
}

// Advances reports whether a checkpoint has work that the legs before this place lack.
func (p Place) Advances(k *pb.CheckpointInfo) bool {
	return k != nil && (p.Last == nil || k.Step > p.Last.Step)
}
