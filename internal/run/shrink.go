package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ensemble"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
)

// Shrink says whether the last drain is left to a few keepers. Its value is one of the words below, or the number of keepers.
type Shrink string

const (
	// shrinkAuto, which is the default, does so where it pays, if nothing in the job can want the nodes afterwards.
	shrinkAuto Shrink = "auto"
	// shrinkAlways does so where it pays.
	shrinkAlways Shrink = "always"
	shrinkNever  Shrink = "never"
)

// leastGain is the time of the whole allocation for which shrinking is worth its calls to the scheduler.
const leastGain = 20 * time.Second

func (s Shrink) String() string { return string(cmp.Or(s, shrinkAuto)) }

// Type lists the values, for a command's help.
func (Shrink) Type() string { return "auto|always|never|N" }

// Set takes a flag's value.
func (s *Shrink) Set(word string) error {
	if wish := Shrink(word); wish != shrinkAuto && wish != shrinkAlways && wish != shrinkNever && wish.keepers() < 2 {
		return errors.New("give auto, always, never, or a number of keepers from 2 up")
	}
	*s = Shrink(word)
	return nil
}

// keepers is 0 unless the user has chosen a number.
func (s Shrink) keepers() uint32 {
	if count, err := strconv.ParseUint(string(s), 10, 32); err == nil {
		return uint32(count)
	}
	return 0
}

func (s Shrink) asked() bool { return s == shrinkAlways || s.keepers() > 0 }

// whyNoShrinking names what rules it out from the start, or is empty.
func whyNoShrinking(c *Config) string {
	switch {
	case c.SameNodes:
		return "--same-nodes"
	case c.Ensemble.Place != "":
		return "--ensemble"
	case c.inSlurm() && len(c.Hosts) > 0:
		return "--hosts in a Slurm job"
	case !c.inSlurm() && len(c.Hosts) == 0:
		return "a job that has neither Slurm nor --hosts"
	}
	return ""
}

func wishesToShrink(c *Config) bool {
	return c.Shrink.asked() || c.Shrink != shrinkNever && c.inSlurm() && slurm.IsTheScript() && !c.Rehearsal
}

func checkShrink(c *Config) error {
	if why := whyNoShrinking(c); c.Shrink.asked() && why != "" && !c.isErrand() {
		return errcode.New(errcode.Invalid, "--shrink %v does not work with %s; leave it out", c.Shrink, why)
	}
	return nil
}

// shrinker gives most nodes back during the last drain. A nil one keeps them.
type shrinker struct {
	runner           *runner
	ctx              context.Context
	slurm            *slurm.Shrinker // nil on plain hosts, whose agents just end
	made             time.Time
	begun, explained bool
	work             sync.WaitGroup
	left             atomic.Int64 // the nodes, once the others have gone
}

// newShrinker returns the one for a job's last drain, which lasts until ctx ends.
func newShrinker(ctx context.Context, r *runner, result *Result) *shrinker {
	// Only the nodes themselves can free their disks, or say what became of a call that is still open.
	needsNodes := r.Clean && result.Outcome == Finished || result.Undecided
	if needsNodes && r.Shrink.asked() {
		r.emit(Event{Kind: "drain", Text: "the allocation keeps all of its nodes, since they have yet to be cleaned, or to end the last save"})
	}
	if !wishesToShrink(&r.Config) || needsNodes || whyNoShrinking(&r.Config) != "" || r.site.agents == nil {
		return nil
	}
	return &shrinker{runner: r, ctx: ctx, made: time.Now(), slurm: r.site.slurm.Shrinker(patience(&r.Config, r.emit))}
}

// consider is given each status during the drain, by the goroutine that asks for them.
func (s *shrinker) consider(status *pb.Status) {
	if s == nil {
		return
	}
	s.runner.nodes = cmp.Or(int(s.left.Load()), s.runner.nodes)
	price, chosen := status.GetShrinkPrice(), s.runner.Shrink.keepers()
	pays := price.GetGainMs() >= leastGain.Milliseconds() || chosen > 0
	if s.begun || price == nil || !facts.HeldBy(status, s.runner.site.allocation) {
		return
	} else if price.Obstacle != "" {
		s.explain(price.Obstacle)
		return
	} else if !pays {
		return
	}
	s.begun = true
	wanted := cmp.Or(chosen, price.Keepers)
	s.work.Go(func() {
		if err := s.shrink(&pb.Shrink{Wanted: wanted, Most: max(wanted, price.Nodes*3/4), Grows: chosen == 0}); err != nil && s.ctx.Err() == nil {
			s.runner.emit(Event{Kind: "drain", Text: err.Error()})
		}
	})
}

// explain says once why the nodes stay, if the drain has lasted long enough for that to matter. The obstacle may yet pass.
func (s *shrinker) explain(obstacle string) {
	patience := leastGain
	if s.runner.Shrink.keepers() > 0 {
		patience = waits.LookEvery
	}
	if !s.explained && time.Since(s.made) > patience {
		s.explained = true
		s.runner.emit(Event{Kind: "drain", Text: "the allocation keeps all of its nodes for now, since " + obstacle})
	}
}

// nextLook returns the time until the next status of a drain. All nodes idle until the first that has a price.
func (s *shrinker) nextLook(drainBegan time.Time) time.Duration {
	if s != nil && !s.begun && time.Since(drainBegan) < waits.LookEvery {
		return waits.PollEvery
	}
	return waits.LookEvery
}

// wait is called once the context has ended.
func (s *shrinker) wait() {
	if s != nil {
		s.work.Wait()
	}
}

func (s *shrinker) shrink(wish *pb.Shrink) error {
	r := s.runner
	if s.slurm != nil {
		if err := s.slurm.Check(s.ctx); err != nil {
			return fmt.Errorf("the allocation keeps all of its nodes, since it cannot shrink: %w", err)
		}
		wish.Stay = s.slurm.Stays()
	}
	began := time.Now()
	r.emit(Event{Kind: "drain", Text: fmt.Sprintf("gathering what the store lacks on %d keepers", wish.Wanted)})
	answer, err := reach.AnswerTo(s.ctx, r.Store, &pb.Command{Verb: pb.Command_SHRINK, Shrink: wish})
	if err != nil {
		return err
	}
	keepers := answer.Status.GetKeepers().GetNodes()
	if len(keepers) == 0 {
		return errors.New("the allocation keeps all of its nodes, since the leader has named no keeper")
	}
	leavers := ensemble.Without(r.site.hosts(), append(wish.Stay, keepers...))
	r.site.agents.remove(leavers)
	if s.slurm != nil {
		r.chain.noteNodes(s.ctx, ensemble.Without(r.site.hosts(), leavers))
		if err := s.slurm.Keep(s.ctx, keepers); err != nil {
			return fmt.Errorf("the keepers drain alone, but Slurm has not taken the other nodes back: %w", err)
		}
	}
	s.left.Store(int64(len(r.site.hosts()) - len(leavers)))
	r.emit(Event{Kind: "shrink", Nodes: leavers, Text: fmt.Sprintf("let %s go after %v; the keepers are %s",
		topology.Fold(leavers), time.Since(began).Round(100*time.Millisecond), topology.Fold(keepers))})
	return nil
}
