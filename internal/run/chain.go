package run

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/turns"
	"halyard.example/kedge/internal/launch/waits"
)

// chain keeps a Slurm job's successors queued, and the store's word on whose turn it is. It does so in order, and never holds up the job. A nil one does nothing.
type chain struct {
	*slurm.Chain
	runner *runner
	own    turns.Newcomer

	heir     bool          // it is to take the job over, and has yet to
	onTrial  bool          // it has, but takes the turn only once the job cannot go back
	hasTurn  bool          // it has had it, even if that has passed on since
	stocked  bool          // --successors have been submitted
	deferral time.Duration // for which it is to stay in the queue
	behind   turns.Member  // whose turn it was then
	keepers  string        // the small job that it has submitted
	offered  bool          // the job to keepers
	acting   context.Context
	enough   context.CancelFunc // ends acting, and so the tries to submit and the watch for signals

	mu         sync.Mutex
	told       chan struct{} // closed once all errands so far are done
	known      []string      // the jobs that were queued by the last state that it read
	unrecorded []string      // and those of which the store could not be told
	cancelled  []string
}

const wasCancelled = " was cancelled, or stopped by a signal"

// maxSuccessors keeps a slip of the finger from flooding the queue.
const maxSuccessors = 100

// checkChange refuses ways to change allocation that do not go together.
func (c *Config) checkChange() error {
	switch {
	case c.Chain && !c.inSlurm():
		return errcode.New(errcode.Invalid, "--chain works only in a Slurm batch job; elsewhere, start the next allocation yourself, with --take-over")
	case c.ChainAhead < 0 || c.ChainAhead > 0 && !c.Chain:
		return errcode.New(errcode.Invalid, "--chain-ahead needs --chain, and cannot be negative")
	case c.Successors < 0 || c.Successors > maxSuccessors, c.Successors > 0 && !c.Chain:
		return errcode.New(errcode.Invalid, "--successors needs --chain, and takes a number up to %d", maxSuccessors)
	case c.Chain && c.SameNodes:
		return errcode.New(errcode.Invalid, "--chain moves the job to other nodes; with --same-nodes, use --requeue")
	case c.TakeOver && c.LocalDir != "":
		return errcode.New(errcode.Invalid, "--take-over starts agents of its own, so give --store and --hosts in place of a local cluster")
	case c.Ensemble.Place != "" && (c.Chain || c.TakeOver || c.SameNodes):
		return errcode.New(errcode.Invalid, "an ensemble's members change allocation through their stores; use --requeue in place of --chain, --take-over or --same-nodes")
	}
	return nil
}

// follows reports whether the chain's holder waits for this allocation.
func (c *chain) follows() bool { return c != nil && c.heir }

// later does an errand after those before it.
func (c *chain) later(errand func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	earlier, done := c.told, make(chan struct{})
	c.told = done
	go func() {
		defer close(done)
		if earlier != nil {
			<-earlier
		}
		errand()
	}()
}

// quiet submits no more, and returns once Slurm and the store have been told all.
func (c *chain) quiet() {
	if c == nil {
		return
	}
	c.enough()
	done := make(chan struct{})
	c.later(func() { close(done) })
	<-done
}

// note changes the chain's state, if this allocation still has the turn. Where the store misses a word, the next allocation asks Slurm.
func (c *chain) note(ctx context.Context, change func(*turns.State)) turns.State {
	return c.noteAnyway(ctx, func(s *turns.State) {
		if s.Holder.Allocation == c.own.Allocation {
			change(s)
		}
	})
}

func (c *chain) noteAnyway(ctx context.Context, change func(*turns.State)) turns.State {
	s, err := c.amend(ctx, waits.StillLimit, func(s *turns.State) error { change(s); return nil })
	if err != nil {
		c.say("the store has not been told how the chain stands: " + err.Error())
	}
	return s
}

// amend also remembers who waits, for an end that the store does not take.
func (c *chain) amend(ctx context.Context, limit time.Duration, change func(*turns.State) error) (turns.State, error) {
	return amendTurns(ctx, c.runner, limit, func(s *turns.State) error {
		c.mu.Lock()
		c.known = slices.Clone(s.Queued)
		c.mu.Unlock()
		return change(s)
	})
}

// enter is for when the job has been handed over.
func (c *chain) enter() {
	if c.follows() {
		c.heir, c.onTrial = false, true
	}
}

// takeTurn ends an heir's trial. Until then the last allocation has the turn, so an heir that fails leaves the chain as it was.
func (c *chain) takeTurn(ctx context.Context) {
	if c.onTrial {
		c.onTrial, c.hasTurn = false, true
		c.later(func() {
			c.noteAnyway(ctx, func(s *turns.State) {
				if s.Heir == c.own.Allocation && s.Phase != turns.Over {
					s.Take(c.own.Member)
				}
			})
		})
		go c.heedSignals(ctx)
	}
}

// heed carries out the chain's part of a decision, before which the job was offered to heir, if to any.
// A job that cannot get on submits no successor until the supervisor calls for one.
func (c *chain) heed(ctx context.Context, d supervisor.Decision, h supervisor.History, heir string) {
	if c == nil {
		return
	}
	resumed := h.Run.GetRestoredId()+h.Run.GetLastId() > 0
	if released := facts.HeldBy(h.Last, c.runner.own) && h.Last.Handover == nil; resumed || released || d.Summon {
		c.takeTurn(ctx)
	}
	if d.Dismiss {
		c.later(func() { c.takeBack(ctx, heir) })
	}
	gotOn := c.runner.progress.Saved()
	if d.Summon {
		end := c.runner.site.limit.End()
		c.stocked = true
		c.later(func() {
			isLast := func(s *turns.State) bool { return !gotOn && s.Barren+1 >= ending.MostInARow }
			if s := c.note(ctx, func(s *turns.State) {
				if s.Phase == turns.Running && !isLast(s) {
					s.Phase, s.Holder.End = turns.Calling, end
				}
			}); !isLast(&s) {
				c.stock(ctx, max(c.runner.Successors, 1))
			}
		})
	}
	if d.CallKeepers > 0 {
		c.later(func() { c.callKeepers(d.CallKeepers) })
	}
	if d.HandOver != nil && h.Parting != nil { // a successor that starts from now on waits for the keepers to have the job
		c.later(func() { c.offered = true })
		c.noteStop(ctx, c.runner.facts(*h.Parting, nil))
	}
	if !c.stocked && c.runner.Successors > 0 && gotOn {
		c.stocked = true
		c.later(func() { c.stock(ctx, c.runner.Successors) })
	}
}

// stock submits successors until so many wait, or are taking over.
func (c *chain) stock(ctx context.Context, wanted int) {
	p := patience(&c.runner.Config, nil)
	s := c.note(ctx, func(*turns.State) {})
	if passedOn := s.Phase != "" && s.Holder.Allocation != c.own.Allocation; passedOn || s.Phase == turns.Over {
		return
	}
	waiting, err := slurm.Waiting(c.acting, p, s.Queued)
	if gone := slices.DeleteFunc(slices.Clone(s.Queued), func(id string) bool { return slices.Contains(waiting, id) }); err == nil {
		c.note(ctx, func(s *turns.State) {
			for _, id := range gone {
				s.Unqueue(id)
			}
		})
	}
	for n := len(waiting); n < wanted && err == nil; n++ {
		var id string
		if id, err = c.Submit(c.acting, p); err == nil {
			// It may have started already. If the chain has ended meanwhile, it is cancelled with the others.
			if s := c.noteAnyway(ctx, func(s *turns.State) {
				if s.Holder.Job != id {
					s.Queue(id)
				}
			}); s.Phase == "" {
				c.mu.Lock()
				c.unrecorded = append(c.unrecorded, id)
				c.mu.Unlock()
			}
			c.say("submitted Slurm job " + id + " to take over")
		}
	}
	if err != nil && c.acting.Err() == nil {
		c.say("no more successors could be submitted, and this job will be requeued at its stop: " + err.Error())
	}
}

// takeBack ends an heir that has not resumed the job. The turn comes back first, or that one would take its signal for the end of the chain.
func (c *chain) takeBack(ctx context.Context, heir string) {
	ofChain := false
	c.noteAnyway(ctx, func(s *turns.State) {
		if s.Holder.Allocation == heir || s.Heir == heir {
			ofChain = true
			s.Take(c.own.Member)
			s.Phase = turns.Calling
		}
	})
	if ofChain {
		c.cancel(ctx, []string{slurm.JobOf(heir)})
	}
}

// heedSignals records a cancel at once, since Slurm may kill this process before its last drain has ended.
func (c *chain) heedSignals(ctx context.Context) {
	for heeded := 0; rpc.Sleep(c.acting, waits.LookEvery); {
		f := ending.Facts{Job: ending.Chain, Outcome: Stopped, Cause: ending.Signal, Signals: c.runner.signalsSoFar(), Advanced: true}
		if last := c.runner.latest.Load(); facts.Donates(last, c.own.Allocation) && !facts.WithKeepers(last) {
			f.Place = ending.WithHeir // which is on trial
		}
		if slices.ContainsFunc(f.Signals[heeded:], isRequest) {
			var asked time.Time
			if f.Standing, asked = c.runner.ender.standing(c.acting, nil); ending.Decide(f).Fate == ending.ByPerson {
				c.close(ctx, c.own.Allocation+wasCancelled, asked)
				return
			}
		}
		heeded = len(f.Signals)
	}
}

func isRequest(s os.Signal) bool { return !ending.WarnsOfLimit(s) }

// close ends the chain, and takes its jobs out of the queue, even if the store takes no write. It does not wait for the other errands.
func (c *chain) close(ctx context.Context, why string, at time.Time) {
	c.enough()
	var dismissed []string
	read := false
	c.noteAnyway(ctx, func(s *turns.State) {
		if read = true; s.Holder.Allocation == c.own.Allocation {
			s.End(why, at)
			dismissed = slices.Clone(s.Ending.Dismissed)
		}
	})
	c.mu.Lock()
	if !read {
		dismissed = c.known
	}
	fresh := slices.DeleteFunc(slices.Concat(dismissed, c.unrecorded), func(id string) bool { return id == c.own.Job || slices.Contains(c.cancelled, id) })
	c.cancelled = append(c.cancelled, fresh...)
	c.mu.Unlock()
	if len(fresh) > 0 {
		c.cancel(ctx, fresh)
	}
}

// closeFor is close for a verdict, given when a signal has asked for the stop. A halt is dated by its command, since the
// user may submit the next chain's job while this one still stops.
func (c *chain) closeFor(ctx context.Context, f ending.Facts, v ending.Verdict, asked time.Time) {
	switch {
	case c == nil || !c.hasTurn:
	case v.Fate == ending.Done:
		c.close(ctx, "the job has finished in "+c.own.Allocation, time.Now())
	case f.Halted || f.Cause == ending.Halt:
		c.close(ctx, "the job was halted in "+c.own.Allocation, c.runner.halt().At(time.Now()))
	case v.Spent:
		c.close(ctx, gotNowhere+", the last being "+c.own.Allocation, time.Now())
	case f.Outcome == Stopped:
		c.close(ctx, c.own.Allocation+wasCancelled, asked)
	default:
		c.close(ctx, "the job has given up in "+c.own.Allocation, time.Now())
	}
}

// stopping is for when the model has ended, and its last drain begins.
func (c *chain) stopping(ctx context.Context, f ending.Facts) {
	if c == nil {
		return
	} else if f.Place == ending.Here {
		c.takeTurn(ctx)
		c.noteStop(ctx, f)
	}
	c.later(func() { c.dismissKeepers(ctx, f.Place) })
}

// noteStop tells the successors of a stop, unless the last drain may yet change what follows from it.
func (c *chain) noteStop(ctx context.Context, f ending.Facts) {
	f.Advanced = true
	v := ending.Decide(f)
	c.later(func() {
		if f.Outcome == Stopped && (f.Halted || f.Cause == ending.Halt) {
			c.closeFor(ctx, f, v, time.Time{})
		} else if v.Requeue {
			c.note(ctx, func(s *turns.State) {
				if s.Phase != turns.Over {
					s.Phase = turns.Stopping
				}
			})
		}
	})
}

// noteNodes comes before the others are given back, since a successor may start on those at once.
func (c *chain) noteNodes(ctx context.Context, kept []string) {
	if c != nil {
		c.note(ctx, func(s *turns.State) { s.Holder.Nodes = topology.Fold(kept) })
	}
}

// passOn is for when the agents have gone, and the verdict does not end the chain.
func (c *chain) passOn(ctx context.Context, result Result, v ending.Verdict) {
	if c == nil || !c.hasTurn || v.Turn == ending.Keep {
		return
	}
	s := c.note(ctx, func(s *turns.State) {
		if v.Turn == ending.Follow && s.Heir != result.Heir {
			s.End("the job has gone on outside the chain, in "+result.Heir, time.Now())
		} else if v.Turn == ending.Pass && s.Phase != turns.Over {
			s.Phase = turns.Free
		}
		if v.Requeue {
			s.Queue(c.own.Job)
		}
	})
	if v.Turn == ending.Pass && v.Pause == 0 { // or else they keep their own pauses
		c.Welcome(ctx, slices.DeleteFunc(s.Queued, func(id string) bool { return id == c.own.Job }))
	}
}

// isFollowed reports whether a queued job is known to go on with this one's work.
func (c *chain) isFollowed(ctx context.Context) bool {
	if c == nil || !c.hasTurn {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
	defer cancel()
	c.mu.Lock()
	others := slices.DeleteFunc(slices.Concat(c.known, c.unrecorded), func(id string) bool { return id == c.own.Job || slices.Contains(c.cancelled, id) })
	c.mu.Unlock()
	waiting, unknown := slurm.Waiting(ctx, slurm.Patience{}, others)
	return len(waiting) > 0 && unknown == nil
}

func (c *chain) cancel(ctx context.Context, ids []string) {
	ctx, cancel := context.WithTimeout(ctx, c.runner.NodeWait)
	defer cancel()
	if err := slurm.Cancel(ctx, patience(&c.runner.Config, nil), ids...); err != nil {
		c.say("Slurm job " + strings.Join(ids, ", ") + " could not be cancelled, and will exit as it starts: " + err.Error())
	} else {
		c.say("cancelled Slurm job " + strings.Join(ids, ", ") + ", which was to take over")
	}
}

func (c *chain) say(text string) { c.runner.emit(Event{Kind: "hand-over", Text: text}) }
