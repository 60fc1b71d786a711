package snapshot

import (
	"context"
	"os"
)

// HasMemos is a Rank that serves the requests of client/c/calls/memo.c.
type HasMemos interface{ Memos() Memoizer }

// SetUp is one of a rank's set-ups. The stamps are those of rankenv.MemoVariable.
type SetUp struct {
	Launch, Floor uint64
	Ordinal       uint32
}

// Memoizer is one rank's part in remembered set-ups. The caller closes the files.
type Memoizer interface {
	// Begin returns the memo that the rank may recall. It fails if there is none, and all ranks will then compute.
	// With computing, the rank knows that they will.
	Begin(ctx context.Context, s SetUp, computing bool) (*os.File, error)
	// Vote says whether the rank has verified that memo, and returns whether all have.
	Vote(ctx context.Context, verified bool) (recalled bool, err error)
	// Grow returns a file for the memo of that set-up, with room for so many bytes.
	Grow(bytes int64) (*os.File, error)
	// Keep ends the writing. With no bytes, it gives the memo up.
	Keep(bytes int64) error
	// Forget sees to it that no memo of this launch or an earlier one serves again. It returns once the leader knows.
	Forget(ctx context.Context, launch uint64) error
}

func (s *session) memo(r request) (err error) {
	rank, ok := s.rank.(HasMemos)
	if !ok {
		return errMalformed
	}
	var file *os.File
	memos, reply, bytes := rank.Memos(), message{kind: kindReply, id: r.id}, int64(min(r.arg[1], maxBytes))
	switch r.arg[0] {
	case verbRecall, verbCompute:
		file, err = memos.Begin(r.ctx, SetUp{Launch: r.arg[1], Floor: r.arg[2], Ordinal: uint32(r.arg[3])}, r.arg[0] == verbCompute)
	case verbVote:
		var recalled bool
		if recalled, err = memos.Vote(r.ctx, r.arg[1] != 0); recalled {
			reply.arg[0] = 1
		}
	case verbGrow:
		file, err = memos.Grow(bytes)
	case verbKeep:
		err = memos.Keep(bytes)
	case verbForget:
		err = memos.Forget(r.ctx, r.arg[1])
	default:
		err = errMalformed
	}
	switch {
	case err != nil:
		return err
	case file != nil:
		defer file.Close()
		send(s.conn, reply, int(file.Fd()))
	default:
		send(s.conn, reply)
	}
	return nil
}
