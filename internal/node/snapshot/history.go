package snapshot

import (
	"context"
	"slices"
)

// Kept is a checkpoint that a run could go back to.
type Kept struct {
	Info
	Label               string
	VersionOf           func(name string) (version int64, listed bool) // of a VeloC program
	Durable, PassedOver bool
}

// HasHistory is a Rank that serves these requests.
type HasHistory interface{ History() Historian }

// Historian names checkpoints, and goes back to older ones.
type Historian interface {
	// Label names the run's checkpoint call seq, which is yet to be made.
	Label(seq uint64, label string)
	// Kept lists the checkpoints that are not lost, oldest first.
	Kept(ctx context.Context) ([]Kept, error)
	// RollBack makes id the newest checkpoint, pins those that it leaves, and ends the run.
	RollBack(ctx context.Context, id uint64) error
}

func (s *session) history(r request) error {
	rank, ok := s.rank.(HasHistory)
	if !ok {
		return errMalformed
	}
	historian := rank.History()
	switch r.arg[0] {
	case verbLabel:
		historian.Label(r.arg[1], r.text[0])
	case verbKept, verbVersions:
		kept, err := historian.Kept(r.ctx)
		if err != nil {
			return err
		}
		return s.sendKept(r.id, kept, r.text[0])
	case verbRollBack:
		if err := historian.RollBack(r.ctx, r.arg[1]); err != nil {
			return err
		}
	default:
		return errMalformed
	}
	send(s.conn, message{kind: kindReply, id: r.id})
	return nil
}

func (s *session) sendKept(id uint64, kept []Kept, name string) error {
	entries, versions := make([]keptEntry, len(kept)), make([]int64, len(kept))
	for i, k := range kept {
		e := &entries[i]
		e.Id, e.Step, versions[i] = int64(k.ID), k.Step, -1
		if version, listed := k.VersionOf(name); listed {
			versions[i] = version
		}
		setText(e.Label[:], k.Label)
		if k.Durable {
			e.Durable = 1
		}
		if k.PassedOver {
			e.Over = 1
		}
	}
	list, err := newMemfd("kedge-kept", slices.Concat(bytesOf(entries), bytesOf(versions)))
	if err != nil {
		return err
	}
	defer list.Close()
	send(s.conn, message{kind: kindReply, id: id, arg: [4]uint64{uint64(len(kept))}}, int(list.Fd()))
	return nil
}
