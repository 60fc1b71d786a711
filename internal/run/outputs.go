package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/adapt/outputs"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/store"
)

// unfinishedOutputsWait is how long a job that will be resumed waits for its outputs to be put in place.
const unfinishedOutputsWait = 10 * time.Second

// keepOutputs returns nil for a job that has no ranks of the library.
func (s *site) keepOutputs() (*outputs.Guard, error) {
	if s.watching() || s.Simulate != nil || s.isErrand() {
		return nil, nil
	}
	location := s.Store
	if s.local != nil && !filepath.IsAbs(location) {
		location = s.local.StoreDir()
	}
	// A copy of the store is a job of its own, which must leave the original's outputs alone. So the roll's name comes from where the store lies.
	resolved, _ := filepath.EvalSymlinks(location)
	if !store.IsPath(location) {
		resolved = store.BucketLocation(location)
	}
	name := fmt.Sprintf("%s%016x", outputs.RollPrefix, xxh3.HashString(cmp.Or(resolved, location)))
	roll := filepath.Join(location, name)
	if !filepath.IsAbs(location) { // a rank cannot write to a store's server
		roll = ".kedge-" + name
	}
	roll, err := vfs.Abs(roll)
	if err != nil {
		return nil, err
	}
	guard, err := outputs.New(roll, s.Watch.Output)
	if err != nil {
		return nil, err
	}
	if store.IsPath(location) {
		guard.NoteStore(location)
	}
	guard.NoteOwner(s.Outputs)
	return guard, nil
}

// setOutputsAside returns a result if the job has to stop instead. To launch it anyway might cost the saved rows.
func (r *runner) setOutputsAside(ctx context.Context, p supervisor.Plan, status *pb.Status) (*Result, error) {
	if status.GetOutputs() {
		r.site.outputs.NoteSaved()
	}
	epoch := r.epochOf(status)
	err := r.awaitOutputs(ctx, 0, func(ctx context.Context) error { return r.site.outputs.SetAside(ctx, len(p.ByRank()), epoch) })
	if err == nil || ctx.Err() != nil || errcode.CodeOf(err) == errcode.Invalid {
		return nil, err
	}
	outcome := Stopped
	if errors.As(err, new(outputs.RefusedError)) {
		outcome = GaveUp
	}
	return &Result{Outcome: outcome, Cause: ending.Outage, Reason: err.Error(), Launches: p.Number - 1}, nil
}

func (r *runner) epochOf(status *pb.Status) outputs.Epoch {
	r.site.outputs.Observe(r.site.Store, status)
	number := max(uint64(r.tenure), status.GetEpoch())
	return outputs.Epoch{Number: number, Confirm: func(ctx context.Context) error { return r.confirmEpoch(ctx, number) }}
}

// confirmEpoch waits for the store, and ends this supervisor if another allocation has begun since that epoch.
func (r *runner) confirmEpoch(ctx context.Context, epoch uint64) error {
	st, err := store.Open(r.site.Store)
	if err != nil {
		return err
	}
	defer st.Close()
	for ; ; time.Sleep(time.Second) {
		entry, err := ledger.Read(ctx, st)
		if err == nil && entry.Epoch > epoch && entry.Allocation != r.site.allocation {
			r.withdraw()
			return errReplaced
		} else if err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// relaunchForOutputs returns a reason why a launch can save nothing and the next one can, or "".
// Any other trouble with the outputs is for putOutputsInPlace to report.
func relaunchForOutputs(ctx context.Context, r *runner, h supervisor.History, exit *supervisor.Exit) string {
	why := r.site.outputs.Relaunch(h.Launches, exit != nil)
	if isDone := exit != nil && exit.Failure == "" && h.UnderWay && !h.Run.GetStop(); why != "" || !isDone {
		return why
	}
	epoch := r.epochOf(r.last)
	err := r.awaitOutputs(ctx, len(r.signalsSoFar()), func(ctx context.Context) error { return r.site.outputs.JudgeLastRows(ctx, epoch) })
	if !errors.Is(err, client.ErrUnsafe) {
		return ""
	}
	return strings.Replace(err.Error(), "; run the job again", "", 1)
}

// putOutputsInPlace fails only for a job that has finished. The next run finds the others' outputs wherever they are.
func (r *runner) putOutputsInPlace(ctx context.Context, run string, finished, saved bool) error {
	if errors.Is(context.Cause(ctx), errReplaced) {
		return nil
	} else if !finished {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), unfinishedOutputsWait)
		defer cancel()
	}
	epoch := r.epochOf(r.last)
	err := r.awaitOutputs(ctx, len(r.signalsSoFar()), func(ctx context.Context) error { return r.site.outputs.PutInPlace(ctx, run, epoch) })
	if !finished {
		if why, refused := errors.AsType[outputs.RefusedError](err); refused { // the rank's own word may have gone into the pipe
			r.emit(Event{Kind: "output", Text: why.Error()})
		}
		return nil
	} else if err != nil || saved {
		return err
	}
	return r.awaitOutputs(ctx, len(r.signalsSoFar()), r.site.outputs.DeleteSpares)
}

// mayHaveRefusedSeeds is for a program that insists on a new file. It may stop with any status, even before it has opened Kedge.
func mayHaveRefusedSeeds(h supervisor.History, result Result) bool {
	closed := result.Outcome == Finished && h.Run != nil && !h.Unfinished
	return !closed && result.Outcome != Stopped && !facts.Progressed(h.Before, h.Last)
}

// awaitOutputs gives a move as long as a node would get, or until there are more signals than so many.
func (r *runner) awaitOutputs(ctx context.Context, signals int, move func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.NodeWait+waits.QuietWait)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- move(ctx) }()
	for told := false; ; told = true {
		select {
		case err := <-done:
			return err
		case <-time.After(waits.QuietWait):
		}
		if r.last.GetHandover() != nil {
			_, _ = r.status(ctx) // the last allocation takes the job back from a `kedge run` that is silent
		}
		if len(r.signalsSoFar()) > signals {
			cancel()
		} else if !told {
			r.emit(Event{Kind: "wait", Text: "waiting for the file system of the job's outputs, or for the store"})
		}
	}
}

// unusedOutputs puts back the outputs that a launch has not taken over, once that launch has saved.
type unusedOutputs struct {
	cancel context.CancelFunc // nil until then
	newest uint64             // the checkpoint after which the outputs were last read
}

func (u *unusedOutputs) review(ctx context.Context, r *runner, before, now *pb.Status) {
	r.site.outputs.Observe(r.site.Store, now)
	if id := facts.Newest(now).GetId(); id != u.newest && now.GetOutputs() {
		u.newest = id
		r.site.outputs.NoteSaved()
	}
	if u.cancel != nil || facts.Newest(now).GetId() <= facts.Newest(before).GetId() || now.GetRun().GetId() == before.GetRun().GetId() {
		return
	}
	ctx, u.cancel = context.WithCancel(ctx)
	go r.site.outputs.ReturnUnused(ctx) //nolint:errcheck // it fails only once it is cancelled
}

// reset comes before the outputs are moved again.
func (u *unusedOutputs) reset() {
	if u.cancel != nil {
		u.cancel()
	}
	u.cancel = nil
}
