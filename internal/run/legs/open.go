package legs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

func openKey(after uint64) string { return fmt.Sprint(ledger.LegsDir, "/after-", after) }

// readOpen takes a damaged file for one of another leg, so that nothing saved so far counts for this one.
func readOpen(ctx context.Context, st store.Store, after uint64) (open *pb.OpenLeg, err error) {
	found := &pb.OpenLeg{}
	data, err := st.Get(ctx, openKey(after))
	if err == nil {
		err = ledger.Decode(data, found)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return open, nil
	} else if errors.Is(err, ledger.ErrDamaged) || errors.Is(err, store.ErrOversized) {
		return &pb.OpenLeg{}, nil
	}
	return found, err
}

// keptTries is far more than come between a leg's last checkpoint and its finish.
const keptTries = 64

// Launch takes in that a try of leg s is launched from a checkpoint, or from none. What a spin-up or a leg with another end has saved is not its own.
func (p *Place) Launch(s Span, try string, newest *pb.CheckpointInfo) {
	if p.open == nil && p.Last != nil { // release 0.7.0 kept no record of a leg that it had begun
		p.open = &pb.OpenLeg{Start: s.Start, End: s.End, BeganAt: &p.Last.Step}
	}
	if !p.isOpen(s) || p.open.BeganAt != nil && (newest == nil || newest.Step < *p.open.BeganAt) {
		if p.open = (&pb.OpenLeg{Start: s.Start, End: s.End}); newest != nil {
			p.open.BeganAt = proto.Int64(newest.Step)
		}
	}
	if !slices.Contains(p.open.Tries, try) {
		p.open.Tries = append(p.open.Tries[max(0, len(p.open.Tries)+1-keptTries):], try)
	}
}

// SavedByAnother reports whether the job's newest durable checkpoint is from a `kedge run` that was no try of the leg that was launched.
func (p *Place) SavedByAnother(ctx context.Context, st store.Store) (bool, error) {
	past, err := ledger.ReadPast(ctx, st)
	run := past.Head.GetRunId()
	// A record with no rule is from release 0.7.0 or from an archive, and neither has the tries.
	known := past.Head.GetKeepRule() != "" && strings.HasPrefix(run, rankenv.LaunchPrefix)
	return known && !slices.ContainsFunc(p.open.GetTries(), func(try string) bool { return strings.HasPrefix(run, try) }), err
}

func (p *Place) isOpen(s Span) bool { return Span{p.open.GetStart(), p.open.GetEnd()} == s }

// HasSaved reports whether the leg that was launched has brought the job to a step, in this try or an earlier one.
func (p *Place) HasSaved(step int64) bool {
	return p.open != nil && (p.open.BeganAt == nil || step > *p.open.BeganAt)
}

// End takes in that the model of that leg has come to its end with a checkpoint.
func (p *Place) End(last *pb.Outcome) { p.open.EndedId, p.open.EndedStep = last.Id, last.Step }

// Ended returns the checkpoint with which the model of leg s has come to its end, or nil.
func (p *Place) Ended(s Span) *pb.Outcome {
	if !p.isOpen(s) || p.open.EndedId == 0 {
		return nil
	}
	return &pb.Outcome{Id: p.open.EndedId, Step: p.open.EndedStep}
}

// Unstored reports whether the store lacks something that Launch or End has taken in.
func (p *Place) Unstored() bool { return !proto.Equal(p.open, p.stored) }

// Store writes that, for the leg's next try.
func (p *Place) Store(ctx context.Context, st store.Store) error {
	if err := setup.Check(ctx, st); err != nil { // the write would make a directory where a store has been moved away
		return err
	} else if err := st.Put(ctx, openKey(p.after), bytes.NewReader(ledger.Encode(p.open))); err != nil {
		return err
	}
	p.stored = proto.CloneOf(p.open)
	return nil
}
