package launch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/notice"
)

// pinNotes is a directory in which rank 0 leaves an empty file, named by the step, for each call with KEDGE_PIN
// until it knows that the call was saved. If the agents that heard of a pin die with it, nothing else tells of it.
// It is empty for a job that keeps no notes.
type pinNotes string

func (s *site) pinNotes() (pinNotes, error) {
	switch {
	case os.Getenv("KEDGE_REHEARSAL_STORE") != "" || s.Simulate != nil: // a rehearsal pins what the program did not ask to
		return "", nil
	case filepath.IsAbs(s.Store):
		return pinNotes(filepath.Join(s.Store, notice.PinNotes)), nil
	case s.local != nil:
		return pinNotes(filepath.Join(s.local.StoreDir(), notice.PinNotes)), nil
	}
	// A rank cannot write to a store's server.
	dir, err := filepath.Abs(fmt.Sprintf(".kedge-%s-%x", notice.PinNotes, xxh3.HashString(s.Store)))
	return pinNotes(dir), err
}

func (n pinNotes) steps() (steps []int64, err error) {
	if n == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(string(n))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if step, err := strconv.ParseInt(e.Name(), 10, 64); err == nil {
			steps = append(steps, step)
		}
	}
	return steps, err
}

func (n pinNotes) forget(steps []int64) {
	for _, step := range steps {
		os.Remove(filepath.Join(string(n), fmt.Sprint(step))) // one that stays is reported again
	}
}

// reportPins has the leader count each of the steps as a missed pin, unless it is pinned.
func (r *runner) reportPins(ctx context.Context, steps []int64) error {
	for _, step := range steps {
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		e := r.carryOut(ctx, &pb.Command{Verb: pb.Command_MISS_PIN, Step: &step, Note: "a checkpoint with KEDGE_PIN was not saved before its launch ended"})
		if cancel(); e.failure != "" {
			return fmt.Errorf("it is not known whether the pin of step %d was saved: %s", step, e.failure)
		}
	}
	return nil
}

// reportEarlierPins tells of the notes that a launch finds, once any saves that were under way have had a moment.
// Those that it cannot report stay for the job's end.
func (r *runner) reportEarlierPins(ctx context.Context) {
	steps, _ := r.site.notes.steps()
	if len(steps) == 0 {
		return
	}
	r.notesSeen.Store(true)
	rpc.Sleep(ctx, settleWait)
	left, err := r.site.notes.steps() // `kedge unpin` may have deleted some meanwhile
	steps = slices.DeleteFunc(steps, func(step int64) bool { return !slices.Contains(left, step) })
	if err == nil && r.reportPins(ctx, steps) == nil {
		r.site.notes.forget(steps)
	}
}
