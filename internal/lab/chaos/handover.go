package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
)

// HandOver plays both launchers of a hand-over, for agents and recording ranks that were started by hand.
type HandOver struct {
	Store   string
	History string // the file to append to
	After   string // the run that has ended
	Nodes   int    // of the successor
}

// Main returns once the old nodes are released, for which the next run must have restored.
func (h HandOver) Main(ctx context.Context, out io.Writer) (err error) {
	leader, err := operator.Dial(ctx, h.Store)
	if err != nil {
		return err
	}
	defer leader.Close()
	record, err := history.Append(h.History)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()
	await := func(what string, done func(*pb.Status) bool) (*pb.Status, error) {
		for ; ctx.Err() == nil; rpc.Sleep(ctx, 500*time.Millisecond) {
			if answer, err := leader.Do(ctx, &pb.Command{Verb: pb.Command_STATUS}); err == nil && done(answer.Status) {
				fmt.Fprintln(out, record.Now(), what)
				return answer.Status, nil
			}
		}
		return nil, ctx.Err()
	}

	whole := func(s *pb.Successor) bool { return len(s.Nodes) >= h.Nodes }
	old, err := await("ready", func(s *pb.Status) bool { return slices.ContainsFunc(s.Successors, whole) })
	if err != nil {
		return err
	}
	next := old.Successors[slices.IndexFunc(old.Successors, whole)].Allocation
	moved := history.Event{Op: history.HandOver, Call: record.Now(), Note: h.After, Usage: &history.Usage{}}
	for _, verb := range []pb.Command_Verb{pb.Command_TAKE_OVER, pb.Command_HAND_OVER} {
		if _, err := leader.Do(ctx, &pb.Command{Verb: verb, From: old.Allocation, To: next, Id: old.Epoch}); err != nil {
			return err
		}
	}
	fmt.Fprintln(out, record.Now(), "ceded")
	if _, err := await("claimed", func(s *pb.Status) bool { return s.Allocation == next && s.Waiting == "" }); err != nil {
		return err
	}
	status, err := await("released", func(s *pb.Status) bool { return s.Allocation == next && s.Waiting == "" && s.Handover == nil })
	if err != nil {
		return err
	}
	for _, n := range status.Nodes {
		moved.Usage.Disk += n.Usage.GetStoreRead()
	}
	record.End(moved)
	record.End(history.Event{Op: history.Released, Call: record.Now(), Entries: entries(status.Checkpoints)})
	return nil
}
