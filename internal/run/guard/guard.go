// Package guard is the process that `kedge run` leaves on other nodes of its Slurm job, to end its run in its place if it is lost.
// Like `kedge run`, it only gathers the facts for package ending, and carries the verdict out.
package guard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/ensemble"
	"halyard.example/kedge/internal/launch/notify"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/turns"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// Guard is what one knows of its `kedge run`.
type Guard struct {
	Job       ending.Job
	Retried   bool // by a workflow tool, so Kedge must never requeue it
	SameNodes bool // so nothing need be drained
	Store     string
	Ensemble  string // the place of the members that it drains too
	Notify    string

	// Halts, Floor and Holder are those of the store's log as the run began. Halts is negative if that could not be read.
	Halts  int64
	Floor  uint64
	Holder string
}

// Flags returns those of `kedge guard`.
func (g Guard) Flags() []string {
	return []string{fmt.Sprint("--job=", int(g.Job)), "--retried=" + strconv.FormatBool(g.Retried), "--same-nodes=" + strconv.FormatBool(g.SameNodes),
		"--store=" + g.Store, "--ensemble=" + g.Ensemble, "--notify=" + g.Notify, fmt.Sprint("--halts=", g.Halts), fmt.Sprint("--floor=", g.Floor),
		"--holder=" + g.Holder}
}

// Run stands guard for the `kedge run` on the node first, until that sends its last beat or the allocation ends.
func (g Guard) Run(ctx context.Context, first string, beats io.Reader, signals <-chan os.Signal) error {
	return slurm.Guard(ctx, first, beats, signals, slurm.Duties{Drain: g.drain, Settle: g.settle})
}

// record is what the store says of the job. Each part is nil if it does not answer.
type record struct {
	entry  *pb.Ledger
	notice *pb.Notice
	over   bool // this allocation has ended its chain
}

func (g Guard) read(ctx context.Context) (r record) {
	_ = reach.WithStore(ctx, g.Store, waits.AskTimeout, func(ctx context.Context, st store.Store) (err error) { // a store that is down must not end the campaign
		if r.entry, err = ledger.Read(ctx, st); err == nil {
			r.notice, err = jobstate.Last(ctx, st)
		}
		if g.Job == ending.Chain {
			s, _ := turns.Amend(ctx, st, slurm.Cluster(), func(*turns.State) error { return nil })
			r.over = s.Phase == turns.Over && s.Holder.Allocation == slurm.AllocationName()
		}
		return err
	})
	return r
}

// hasHeir reports whether the job has gone on to an allocation that runs models. The one that had it before this run is none.
func (g Guard) hasHeir(entry *pb.Ledger) bool {
	holder := entry.GetAllocation()
	isLater := g.Halts >= 0 && holder != g.Holder || slices.ContainsFunc(entry.GetHandover().GetDonors(), isOwn)
	return holder != "" && !isOwn(holder) && isLater && entry.GetKeeping() == nil
}

// isOwn also knows the longer names that a member of an ensemble, or a run on a part of the nodes, gives this allocation.
func isOwn(allocation string) bool {
	return strings.HasPrefix(allocation+".", slurm.AllocationName()+".")
}

// settle reports whether the job has a use for a drain.
func (g Guard) settle(ctx context.Context, loss slurm.Loss) (bool, error) {
	r := g.read(ctx)
	if !loss.Idle && g.hasEnded(loss, r.notice) {
		return false, nil
	}
	var status *pb.Status
	if !g.hasHeir(r.entry) { // whose leader must go on taking halts
		status = g.lastLook(ctx)
		r = g.read(ctx)
	}
	f := g.facts(loss, status, r.entry)
	if r.over {
		f.Standing = ending.Cancelled
	}
	if f.Halted && g.Ensemble != "" { // the other members go on, and this one leaves as it starts
		f.Halted = false
		_ = reach.WithStore(ctx, g.Ensemble, waits.AskTimeout, g.haltMember) // the requeue cannot wait for it
	}
	v := ending.Decide(f)
	if v.Requeue {
		g.tell(ctx, v, loss)
		switch err := slurm.RequeueAfter(ctx, v.Pause); {
		case errors.Is(err, slurm.ErrCancelled):
			f.Standing = ending.Cancelled
		case errors.Is(err, slurm.ErrUnrequeueable):
			f.Unqueued = true
		default:
			return true, err
		}
		v = ending.Decide(f)
	}
	switch v.Turn {
	case ending.Pass:
		g.passOn(ctx)
		f.Followed = g.isFollowed(ctx)
		v = ending.Decide(f)
	case ending.End:
		why, at := "the job has given up in ", time.Now()
		if f.Halted { // the user may have submitted the next chain's job since
			why, at = "the job was halted in ", time.UnixMilli(cmp.Or(status.GetHaltUnixMs(), at.UnixMilli()))
		}
		g.endChain(ctx, why+slurm.AllocationName(), at)
	case ending.Follow:
		heir := r.entry.GetAllocation()
		g.note(ctx, func(s *turns.State) {
			if s.Heir != heir {
				s.End("the job has gone on outside the chain, in "+heir, time.Now())
			} else if s.Phase != turns.Over {
				s.Phase = turns.Free
			}
		})
	}
	if g.tell(ctx, v, loss); loss.Idle {
		return true, slurm.Vacate(ctx)
	}
	return true, nil
}

// hasEnded reports whether `kedge run` has ended by itself, and only its last beat was lost. Its script then fails with an ordinary status.
func (g Guard) hasEnded(loss slurm.Loss, notice *pb.Notice) bool {
	unended := slices.Contains([]string{jobstate.Running, jobstate.Waiting}, notice.GetState())
	return loss.Standing == ending.ScriptFailed && !loss.Killed && !unended
}

// lastLook returns the status after which the leader refuses any halt, or nil.
func (g Guard) lastLook(ctx context.Context) *pb.Status {
	ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
	defer cancel()
	answer, _ := reach.AnswerTo(ctx, g.Store, &pb.Command{Verb: pb.Command_REQUEUE, From: "guards"}) // the store's log makes up for none
	return answer.GetStatus()
}

// facts asks nobody. The status and the entry may be nil.
func (g Guard) facts(loss slurm.Loss, status *pb.Status, entry *pb.Ledger) ending.Facts {
	f := ending.Facts{Job: g.Job, Outcome: ending.Stopped, Cause: ending.Nodes, Standing: ending.NodeFailed, Launched: true,
		Advanced: entry.GetFloor() > g.Floor, Paused: loss.Paused}
	if f.Halted = status.GetHaltUnixMs() != 0; g.Halts >= 0 {
		f.Halted = int64(max(status.GetHalts(), entry.GetHalts())) > g.Halts
	}
	if g.hasHeir(entry) {
		f.Place = ending.WithHeir
	}
	switch {
	case loss.NodeGone && !g.Retried && !f.Job.Queues(): // as Slurm itself does without --no-kill
		f.Job = ending.Requeue
	case !loss.NodeGone && loss.Standing == ending.ScriptFailed: // whatever has killed it may do so at every start
		f.Cause, f.Standing = ending.Outage, ending.Running
	}
	return f
}

func (g Guard) haltMember(ctx context.Context, place store.Store) error {
	m, err := ensemble.New(place, slurm.AllocationName(), g.Store)
	if err != nil {
		return err
	}
	return m.Halt(ctx)
}

func (g Guard) amend(ctx context.Context, change func(*turns.State)) (s turns.State) {
	_ = reach.WithStore(ctx, g.Store, timing.StoreRead, func(ctx context.Context, st store.Store) (err error) { // a successor asks Slurm too
		s, err = turns.Amend(ctx, st, slurm.Cluster(), func(s *turns.State) error { change(s); return nil })
		return err
	})
	return s
}

func (g Guard) isFollowed(ctx context.Context) bool {
	waiting, _ := slurm.Waiting(ctx, slurm.Patience{}, g.amend(ctx, func(*turns.State) {}).Queued) // with no answer, the user had better hear
	return len(waiting) > 0
}

// note leaves alone a chain whose turn this allocation does not have.
func (g Guard) note(ctx context.Context, change func(*turns.State)) turns.State {
	return g.amend(ctx, func(s *turns.State) {
		if s.Holder.Allocation == slurm.AllocationName() {
			change(s)
		}
	})
}

// passOn frees the turn. Or else a successor would take this job for alive while its guards drain, and their cancel for a person's.
func (g Guard) passOn(ctx context.Context) {
	s := g.note(ctx, func(s *turns.State) {
		if s.Phase != turns.Over {
			s.Phase = turns.Free
		}
	})
	if s.Phase == turns.Free && s.Holder.Allocation == slurm.AllocationName() {
		hosts, _ := topology.Expand(s.Holder.Nodes) // Kedge has folded them
		slurm.WelcomeTo(ctx, hosts, s.Queued)
	}
}

func (g Guard) endChain(ctx context.Context, why string, at time.Time) {
	own := slurm.AllocationName()
	s := g.note(ctx, func(s *turns.State) { s.End(why, at) })
	if s.Holder.Allocation != own || s.Ending == nil {
		return
	}
	if others := ensemble.Without(s.Ending.Dismissed, []string{slurm.JobOf(own)}); len(others) > 0 {
		_ = slurm.Cancel(ctx, slurm.Patience{}, others...) // each would exit as it starts
	}
}

// tell sends the verdict's event, unless another guard has.
func (g Guard) tell(ctx context.Context, v ending.Verdict, loss slurm.Loss) {
	if v.Event == "" || g.Notify == "" {
		return
	}
	text := "`kedge run` has been killed in " + slurm.AllocationName()
	if loss.NodeGone || loss.Standing != ending.ScriptFailed {
		text = "`kedge run` has been lost with the first node of " + slurm.AllocationName()
	}
	if v.Requeue {
		text += ", and the job has got nowhere for several allocations"
	} else {
		text += ", and the job is not requeued. The same script resumes it"
	}
	told := false
	_ = reach.WithStore(ctx, g.Store, waits.AskTimeout, func(ctx context.Context, st store.Store) (err error) { // twice is better than never
		told, err = jobstate.NoteLoss(ctx, st, text)
		return err
	})
	if !told {
		hook := notify.New(g.Notify, g.Store, func(string) {}) // the log went to `kedge run`
		hook.Send(notify.Event{Kind: v.Event, Text: text})
		hook.Close()
	}
}
