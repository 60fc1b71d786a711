package legs

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// keptTries is far more than come between a leg's last checkpoint and its finish.
const keptTries = 64

// Launch takes in that a try of leg s is launched from a checkpoint, or from none. What a spin-up or a leg with another end has saved is not its own.
func (p *Place) Launch(s Span, try string, newest *pb.Mark) {
	if p.open == nil && p.Last != nil { // release 0.7.0 kept no record of a leg that it had begun
		p.open = &pb.OpenLeg{Start: s.Start, End: s.End, Began: endOf(p.Last), Inherited: true}
		if newest != nil && newest.Step == p.Last.Step { // it had begun none, and its record lacks the versions
			p.open.Began = newest
		}
	}
	if !p.isOpen(s) || IsBehind(newest, p.open.Began) {
		p.open = &pb.OpenLeg{Start: s.Start, End: s.End, Began: newest}
	}
	p.open.First = p.open.First || p.Last == nil
	if !slices.Contains(p.open.Tries, try) {
		p.open.Tries = append(p.open.Tries[max(0, len(p.open.Tries)+1-keptTries):], try)
	}
}

// Replace takes in that a run has saved the job's newest checkpoint. It reports whether leg s has thereby replaced the work that it began from.
func (p *Place) Replace(s Span, run string, newest *pb.Mark) bool {
	replaces := p.isOpen(s) && p.isTry(run) && IsBehind(newest, p.open.Began)
	if replaces {
		p.open.Began = endOf(p.Last)
	}
	return replaces
}

// SavedByAnother reports whether the job's newest durable checkpoint is from a `kedge run` that was no try of the leg that was launched.
func (p *Place) SavedByAnother(ctx context.Context, st store.Store) (bool, error) {
	past, err := ledger.ReadPast(ctx, st)
	run := past.Head.GetRunId()
	unlisted := p.open.GetInherited() && past.Head.GetKeepRule() == "" // a record of release 0.7.0 has no rule
	return strings.HasPrefix(run, rankenv.LaunchPrefix) && !unlisted && !p.isTry(run), err
}

func (p *Place) isTry(run string) bool {
	return slices.ContainsFunc(p.open.GetTries(), func(try string) bool { return strings.HasPrefix(run, try) })
}

func (p *Place) isOpen(s Span) bool { return Span{p.open.GetStart(), p.open.GetEnd()} == s }

// Began returns where the job stood before the leg that was launched saved anything, or nil if it had no checkpoint.
func (p *Place) Began() *pb.Mark { return p.open.GetBegan() }

// HasSaved reports whether that leg has brought the job to a mark, in this try or an earlier one.
func (p *Place) HasSaved(m *pb.Mark) bool { return p.open != nil && IsAhead(m, p.open.Began) }

// End takes in that the model of that leg has come to its end with a checkpoint.
func (p *Place) End(last *pb.Outcome) { p.open.EndedId, p.open.EndedStep = last.Id, last.Step }

// Ended returns the checkpoint with which the model of leg s has come to its end, or nil.
func (p *Place) Ended(s Span) *pb.Outcome {
	if !p.isOpen(s) || p.open.EndedId == 0 {
		return nil
	}
	return &pb.Outcome{Id: p.open.EndedId, Step: p.open.EndedStep}
}

// Unstored reports whether the store lacks something that Launch, Replace or End has taken in.
func (p *Place) Unstored() bool { return !proto.Equal(p.open, p.stored) }

// Store writes that, for the leg's next try.
func (p *Place) Store(ctx context.Context, st store.Store) error {
	if err := setup.Check(ctx, st); err != nil { // the write would make a directory where a store has been moved away
		return err
	} else if err := ledger.WriteOpenLeg(ctx, st, p.after, p.open); err != nil {
		return err
	}
	p.stored = proto.CloneOf(p.open)
	return nil
}
