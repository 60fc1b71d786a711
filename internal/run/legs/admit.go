package legs

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Place is where a leg that is admitted stands.
type Place struct {
	Last *pb.Leg // the newest leg that the job has finished, or nil
	Done bool    // that is the one which was asked for

	after        uint64 // the checkpoint or the reset that this leg comes after
	open, stored *pb.OpenLeg
}

// Admit refuses any leg but the last that the job has finished, and the one that starts where that ended. It changes nothing.
func Admit(ctx context.Context, st store.Store, r Request) (p Place, err error) {
	h, err := readHistory(ctx, st)
	if err != nil {
		return p, err
	}
	last, after, err := h.newest(ctx)
	if err != nil {
		return p, err
	}
	open, err := ledger.FindOpenLeg(ctx, st, after)
	if err == nil && open.GetStart() != "" {
		last, err = h.endingAt(ctx, open.Start, last)
	}
	if err == nil {
		p, err = h.place(ctx, r, last)
	}
	p.after, p.open, p.stored = after, open, proto.CloneOf(open)
	return p, err
}

// place is given the newest leg that counts as finished.
func (h *history) place(ctx context.Context, r Request, last *pb.Leg) (Place, error) {
	switch here, err := h.Location(ctx); {
	case err != nil:
		return Place{}, err
	case last == nil && r.Start != r.First:
		from := ""
		if h.Head != nil {
			from = fmt.Sprintf(", and starts at step %d", h.Head.Step)
		}
		return Place{}, errcode.New(errcode.Invalid, "leg %v cannot run, since the job has finished no leg, and its first starts at %s. "+
			"Check --store, and run the earlier legs. If this one is meant to be the first%s, give --first-leg %s", r.Span, r.First, from, r.Start)
	case last == nil || last.End == r.Start:
		return Place{Last: last}, nil
	case r.Start == r.First && last.CopiedFrom != "" && last.CopiedFrom != here: // a branch may count its legs anew
		return Place{}, nil
	case spanOf(last) != r.Span:
		return Place{}, refusal(ctx, h, last, r.Span)
	case r.LastStep == 0 || r.LastStep == last.Step:
		return Place{Last: last, Done: true}, nil
	case r.LastStep < last.Step:
		return Place{}, errcode.New(errcode.Invalid, "leg %v has finished at step %d, which is past its --last-step %d; correct that, or roll the job back", r.Span, last.Step, r.LastStep)
	}
	// It was taken for finished too early, so it goes on.
	last, err := h.before(ctx, last)
	return Place{Last: last}, err
}

// refusal looks for s among the earlier legs, to name the way on.
func refusal(ctx context.Context, h *history, last *pb.Leg, s Span) error {
	stands := fmt.Sprintf("leg %v cannot run, since the job has finished leg %v, and its next starts at %s", s, spanOf(last), last.End)
	for leg := last; leg != nil; {
		before, err := h.before(ctx, leg)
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
func (p *Place) Advances(m *pb.Mark) bool { return IsAhead(m, endOf(p.Last)) }

// Precedes reports whether it lacks some of their work.
func (p *Place) Precedes(m *pb.Mark) bool { return IsBehind(m, endOf(p.Last)) }
