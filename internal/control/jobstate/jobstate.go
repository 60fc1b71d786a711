// Package jobstate carries what `kedge run` knows of a job to the commands that watch
// it. It goes through the store, because the agents often end with `kedge run`.
package jobstate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/timesheet"
	"halyard.example/kedge/internal/store"
)

// The states of a job.
const (
	Starting   = "starting"     // a `kedge run` has begun, and has yet to launch it
	Running    = "running"      // it is launched, or about to be
	Waiting    = "waiting"      // it stands still until a node or the cluster returns
	Finished   = "finished"     // it has done its work
	Stopped    = "stopped"      // it was asked to stop, or its allocation ran out
	OutOfNodes = "out-of-nodes" // it stopped because no spare was left
	GaveUp     = "gave-up"      // it kept failing, or `kedge run` ended with an error
)

// States lists them all.
var States = []string{Starting, Running, Waiting, Finished, Stopped, OutOfNodes, GaveUp}

const key = "notice"

// ErrOusted keeps a `kedge run` that wakes late from replacing its successor's word.
var ErrOusted = errors.New("another allocation has had the job since")

// Post replaces the store's notice. last is the newest status that the caller has, or nil.
func Post(ctx context.Context, st store.Store, last *pb.Status, state, reason string) error {
	return PostWith(ctx, st, last, &pb.Notice{State: state, Reason: reason})
}

// PostWith is Post for a launcher that has more to say. It fills in the notice's time, run and ID.
func PostWith(ctx context.Context, st store.Store, last *pb.Status, n *pb.Notice) error {
	return write(ctx, st, key, last, n)
}

func write(ctx context.Context, st store.Store, key string, last *pb.Status, n *pb.Notice) error {
	if err := setup.Check(ctx, st); err != nil { // the write would make a directory where a store has been moved away
		return err
	}
	entry, err := ledger.Read(ctx, st)
	if err != nil {
		return err
	}
	if nonce := last.GetEpochNonce(); nonce != 0 && !slices.ContainsFunc(entry.Epochs, func(e *pb.Epoch) bool { return e.Nonce == nonce }) {
		return errors.New("the store is no longer the one of this job's leader")
	}
	if last != nil && entry.Epoch > last.Epoch && !entry.Vacant && entry.Allocation != last.Allocation {
		return ErrOusted
	}
	n.UnixMs, n.Run, n.Id = time.Now().UnixMilli(), max(entry.Run, last.GetRun().GetNumber()), max(entry.Floor, entry.ResetAt)
	for _, k := range last.GetCheckpoints() {
		n.Id = max(n.Id, k.Id)
	}
	return st.Put(ctx, key, bytes.NewReader(ledger.Encode(n)))
}

// Last returns the store's notice, however old, or nil if it has none.
func Last(ctx context.Context, st store.Store) (*pb.Notice, error) { return load(ctx, st, key) }

func load(ctx context.Context, st store.Store, key string) (*pb.Notice, error) {
	data, err := st.Get(ctx, key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil //nolint:nilnil // most jobs that `kedge run` did not launch have none
	} else if err != nil {
		if alone, _ := ledger.FailsAlone(ctx, st, func() error { _, err := st.Get(ctx, key); return err }); alone && ctx.Err() == nil {
			err = fmt.Errorf("the notice of `kedge run` is %w: %w", ledger.ErrDamaged, err)
		}
		return nil, err
	}
	n := &pb.Notice{}
	if err := ledger.Decode(data, n); err != nil {
		return nil, fmt.Errorf("the notice of `kedge run`: %w", err)
	}
	return n, nil
}

// Read is Last or the aside that follows it, or nil if the job has gone on since.
func Read(ctx context.Context, st store.Store) (*pb.Notice, error) {
	n, err := lastWord(ctx, st)
	if n == nil {
		return nil, err
	}
	entry, err := ledger.Read(ctx, st)
	if err != nil {
		return nil, err
	}
	// A run number alone proves nothing here: the end of a run takes one too.
	if entry.ResetAt > n.Id || n.State != Running && entry.Run > n.Run && (entry.Floor > n.Id || Timesheet(ctx, st, entry).GetRunNumber() > n.Run) {
		return nil, nil //nolint:nilnil // as in Last
	}
	return n, nil
}

// Timesheet returns the newest that the store has, in entry or in its lease, or nil.
func Timesheet(ctx context.Context, st store.Store, entry *pb.Ledger) *pb.Timesheet {
	lease, _ := ledger.ReadLease(ctx, st, entry) // without it, the entry's own will do
	return timesheet.Newest(entry, lease)
}

// Current returns n, or nil if the leader's status shows that a run has begun since the job stood still.
func Current(n *pb.Notice, s *pb.Status) *pb.Notice {
	if n.GetState() != Running && s.GetRun().GetNumber() > n.GetRun() {
		return nil
	}
	return n
}
