package run

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/rpc"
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
	hasTurn  bool          // it has had it, even if that has passed on since
	stocked  bool          // --successors have been submitted
	gotOn    bool          // it has saved a later step
	followed bool          // some are known to wait, at the end
	deferral time.Duration // for which it is to stay in the queue
	behind   turns.Member  // whose turn it was then
	keepers  string        // the small job that it has submitted
	offered  bool          // the job to keepers
	acting   context.Context
	enough   context.CancelFunc // ends acting, and so the tries to submit and the watch for signals

	mu        sync.Mutex
	told      chan struct{} // closed once all errands so far are done
	cancelled []string
}

const wasCancelled = " was cancelled, or stopped by a signal"

// maxSuccessors keeps a slip of the finger from flooding the queue.
const maxSuccessors = 100

// mostBarren allocations in a row with no later step end a chain. One may have had a start that hung.
const mostBarren = 2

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

// isFollowed reports whether a queued job will go on with this one's work.
func (c *chain) isFollowed() bool { return c != nil && c.followed }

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

// wait returns once Slurm and the store have been told all.
func (c *chain) wait() {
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

// enter takes the turn, once the job has been handed over.
func (c *chain) enter(ctx context.Context) {
	if c.follows() {
		c.heir, c.hasTurn = false, true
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

// heed carries out the chain's part of a decision. A job that cannot get on submits no successor until the supervisor calls for one.
func (c *chain) heed(ctx context.Context, d supervisor.Decision, h supervisor.History) {
	if c == nil {
		return
	}
	if d.Dismiss {
		c.later(func() { c.takeBack(ctx) })
	}
	c.gotOn = c.gotOn || h.Launches > 0 && facts.Advanced(h.Before, h.Last)
	if d.Summon {
		end, gotOn := c.runner.site.limit.End(), c.gotOn
		c.stocked = true
		c.later(func() {
			isLast := func(s *turns.State) bool { return !gotOn && s.Barren+1 >= mostBarren }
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
		c.noteStop(ctx, *h.Parting)
	}
	if !c.stocked && c.runner.Successors > 0 && c.gotOn {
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
			c.noteAnyway(ctx, func(s *turns.State) {
				if s.Holder.Job != id {
					s.Queue(id)
				}
			})
			c.say("submitted Slurm job " + id + " to take over")
		}
	}
	if err != nil && c.acting.Err() == nil {
		c.say("no more successors could be submitted, and this job will be requeued at its stop: " + err.Error())
	}
}

// takeBack ends an heir that has not resumed the job. The turn comes back first, or that one would take its signal for the end of the chain.
func (c *chain) takeBack(ctx context.Context) {
	var heir string
	c.noteAnyway(ctx, func(s *turns.State) {
		if other := slices.DeleteFunc([]string{s.Holder.Allocation, s.Heir}, func(a string) bool { return a == c.own.Allocation || a == "" }); len(other) > 0 {
			heir = slurm.JobOf(other[0])
			s.Take(c.own.Member)
			s.Phase = turns.Calling
		}
	})
	if heir != "" {
		c.cancel(ctx, []string{heir})
	}
}

// heedSignals records a cancel at once, since Slurm may kill this process before its last drain has ended.
func (c *chain) heedSignals(ctx context.Context) {
	for heeded := 0; rpc.Sleep(c.acting, waits.LookEvery); {
		signals := c.runner.signalsSoFar()
		if slices.ContainsFunc(signals[heeded:], isRequest) {
			if at, asked := slurm.EndedByPerson(c.acting, patience(&c.runner.Config, nil), signals, *c.runner.signalled.Load()); asked {
				c.close(ctx, c.own.Allocation+wasCancelled, at)
				return
			}
		}
		heeded = len(signals)
	}
}

func isRequest(s os.Signal) bool { return !supervisor.WarnsOfLimit(s) }

// close ends the chain, and takes its jobs out of the queue. It does not wait for the other errands.
func (c *chain) close(ctx context.Context, why string, at time.Time) {
	c.enough()
	s := c.note(ctx, func(s *turns.State) { s.End(why, at) })
	if s.Phase != turns.Over || s.Holder.Allocation != c.own.Allocation {
		return
	}
	c.mu.Lock()
	fresh := slices.DeleteFunc(slices.Clone(s.Ending.Dismissed), func(id string) bool { return id == c.own.Job || slices.Contains(c.cancelled, id) })
	c.cancelled = append(c.cancelled, fresh...)
	c.mu.Unlock()
	if len(fresh) > 0 {
		c.cancel(ctx, fresh)
	}
}

// closeForHalt dates the end by the command, since the user may submit the next chain's job while this one still stops.
func (c *chain) closeForHalt(ctx context.Context) {
	at := time.Now()
	if unixMs := c.runner.halt.Load(); unixMs != 0 {
		at = time.UnixMilli(unixMs)
	}
	c.close(ctx, "the job was halted in "+c.own.Allocation, at)
}

// stopping is for when the model has ended, and its last drain begins.
func (c *chain) stopping(ctx context.Context, result Result) {
	if c == nil {
		return
	} else if !result.Elsewhere && !result.Ousted {
		c.noteStop(ctx, result)
	}
	c.later(func() { c.dismissKeepers(ctx, result) })
}

func (c *chain) noteStop(ctx context.Context, result Result) {
	c.later(func() {
		if result.Halted {
			c.closeForHalt(ctx)
		} else if result.Outcome == Stopped && result.Requeue {
			c.note(ctx, func(s *turns.State) {
				if s.Phase != turns.Over {
					s.Phase = turns.Stopping
				}
			})
		}
	})
}

// end is for when the agents have gone. It passes the turn on, or ends the chain.
func (c *chain) end(ctx context.Context, result Result, err error) {
	if c == nil || !c.hasTurn {
		return
	}
	c.enough()
	c.wait()
	r := c.runner
	failed := err != nil && r.launched && result.Outcome != Stopped
	at, asked := time.Now(), false
	if slices.ContainsFunc(r.signalsSoFar(), isRequest) && !result.Requeue && !r.stray {
		at, asked = slurm.EndedByPerson(ctx, patience(&r.Config, r.emit), r.signalsSoFar(), *r.signalled.Load())
	}
	barren := c.countBarren(ctx, result)
	switch {
	case result.Heir != "":
		c.note(ctx, func(s *turns.State) {
			if s.Heir != result.Heir {
				s.End("the job has gone on outside the chain, in "+result.Heir, time.Now())
			}
		})
	case result.Keepers == "" && (result.Elsewhere || result.Ousted):
	case result.Halted:
		c.closeForHalt(ctx)
	case asked:
		c.close(ctx, c.own.Allocation+wasCancelled, at)
	case err == nil && result.Outcome == Finished:
		c.close(ctx, "the job has finished in "+c.own.Allocation, time.Now())
	case err == nil && result.Outcome == GaveUp, failed && len(r.signalsSoFar()) == 0:
		c.close(ctx, "the job has given up in "+c.own.Allocation, time.Now())
	case barren >= mostBarren:
		c.close(ctx, fmt.Sprint(barren, " allocations in a row have saved no later step, the last being ", c.own.Allocation), time.Now())
	default: // the next may have better nodes, or more time
		s := c.note(ctx, func(s *turns.State) {
			if s.Phase != turns.Over {
				s.Phase = turns.Free
			}
			if result.Requeue {
				s.Queue(c.own.Job)
			}
		})
		others := slices.DeleteFunc(s.Queued, func(id string) bool { return id == c.own.Job })
		c.Welcome(ctx, others)
		if !result.Requeue {
			limited, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
			defer cancel()
			waiting, unknown := slurm.Waiting(limited, slurm.Patience{}, others)
			c.followed = len(waiting) > 0 && unknown == nil
		}
	}
}

// countBarren returns how many allocations in a row have now saved no later step. An heir may have the turn already.
func (c *chain) countBarren(ctx context.Context, result Result) int {
	barren := result.IsBarren() || result.Heir != "" && !c.gotOn
	if !barren && !c.gotOn && !result.Requeue {
		return 0
	}
	count := -1 // a change may be tried again after it has taken effect
	c.noteAnyway(ctx, func(s *turns.State) {
		if count < 0 {
			if count = 0; barren {
				count = s.Barren + 1
			}
		}
		if s.Phase != turns.Over {
			s.Barren = count
		}
	})
	return count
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
