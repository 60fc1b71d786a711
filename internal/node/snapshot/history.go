package snapshot

import (
	"context"
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"
)

// client/c/history.c defines this request, and its verbs.
const kindHistory kind = 64

const (
	verbLabel = iota
	verbKept
	verbRollBack
)

// Kept is a checkpoint that a run could go back to.
type Kept struct {
	Info
	Label               string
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

// keptEntry is kedge_kept_t.
type keptEntry struct {
	ID                  uint64
	Step                int64
	Durable, PassedOver int32
	Label               [1024]byte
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
	case verbKept:
		kept, err := historian.Kept(r.ctx)
		if err != nil {
			return err
		}
		return s.sendKept(r.id, kept)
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

func (s *session) sendKept(id uint64, kept []Kept) error {
	entries := make([]keptEntry, len(kept))
	for i, k := range kept {
		e := &entries[i]
		e.ID, e.Step = k.ID, k.Step
		copy(e.Label[:len(e.Label)-1], k.Label)
		if k.Durable {
			e.Durable = 1
		}
		if k.PassedOver {
			e.PassedOver = 1
		}
	}
	fd, err := unix.MemfdCreate("kedge-kept", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	list := os.NewFile(uintptr(fd), "the list of checkpoints")
	defer list.Close()
	if err := binary.Write(list, native, entries); err != nil {
		return err
	}
	send(s.conn, message{kind: kindReply, id: id, arg: [4]uint64{uint64(len(kept))}}, fd)
	return nil
}
