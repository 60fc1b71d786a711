package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/ensemble"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/pbs"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/ops/stored"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// Ensemble makes a job one of several that share their allocation's nodes. Config.Spares then counts the spares of them all.
type Ensemble struct {
	Place string // where they keep their claims
	Nodes int    // that this one's ranks need; 0: as many as the launcher's arguments say
	Rate  int64  // for all their writes to the stores together; 0: no cap
}

var errFinished = errors.New("NOTHING WAS RUN: this member has already finished with this command. If you have changed its input to run it further, give --ensemble a new directory")

var errHalted = errors.New("this member was halted before the Slurm job was requeued, so it waits for a new job")

func (c *Config) checkEnsemble() error {
	place, unseen := os.Stat(c.Ensemble.Place)
	switch e := c.Ensemble; {
	case e.Place == "" && e != Ensemble{}:
		return errcode.New(errcode.Invalid, "--member-nodes and --ensemble-rate need --ensemble")
	case unseen == nil && !place.IsDir():
		return errcode.New(errcode.Invalid, "%s is a file; give --ensemble a directory", e.Place)
	case e.Nodes < 0:
		return errcode.New(errcode.Invalid, "--member-nodes cannot be negative")
	case e.Place != "" && !c.inSlurm() && len(c.Hosts) == 0:
		return errcode.New(errcode.Invalid, "an ensemble's members start their own agents, so run them in a Slurm or PBS job, or give --hosts; leave out --dir")
	}
	return nil
}

// membership is a job's place in an ensemble. It outlasts the site, which is opened again after an outage of the store.
type membership struct {
	*ensemble.Member
	place store.Store
}

// memberOfHosts joins an ensemble on a list of hosts, which names the allocation if PBS does not.
func (s *site) memberOfHosts(ctx context.Context) error {
	asked := 0 // of PBS, for each host
	if len(s.hostRanks) > 0 {
		if asked = slices.Min(s.hostRanks); asked != slices.Max(s.hostRanks) && s.shape.Ranks == 0 {
			return errcode.New(errcode.Invalid, "the PBS job's hosts have different numbers of ranks, and a member may get any of them; give --ranks")
		}
	}
	size, perHost := len(s.Hosts)-s.Spares, max(asked, 1)
	if s.shape.Ranks > 0 {
		size = min(size, (s.shape.Ranks+perHost-1)/perHost)
	}
	size = max(cmp.Or(s.Ensemble.Nodes, size), 1)
	s.shape.Ranks = cmp.Or(s.shape.Ranks, asked*size)
	s.reserve = &reserve{site: s, allocation: newAllocation(), start: s.shellAgents, probe: s.shellAgents}
	prefix := ensemble.HostsPrefix
	if pbs.JobID() != "" {
		prefix = "pbs-"
	}
	return s.join(ctx, prefix+ensemble.Digest(pbs.JobID(), slices.Sorted(slices.Values(s.Hosts))), s.Hosts, size)
}

// join claims size of the hosts, and starts agents on them.
func (s *site) join(ctx context.Context, allocation string, hosts []string, size int) error {
	if s.member == nil {
		place, err := store.Open(s.Ensemble.Place)
		if err != nil {
			return fmt.Errorf("--ensemble: %w", err)
		}
		m, err := ensemble.New(place, allocation, s.Store)
		if err == nil {
			err = m.CheckPlace(ctx)
		}
		if err != nil {
			return errors.Join(err, place.Close())
		}
		m.Errand, s.member = s.isErrand(), &membership{m, place}
	}
	limited, cancel := context.WithTimeout(ctx, reach.PlaceLimit)
	defer cancel()
	mark, err := s.mark(limited)
	if err != nil {
		return err
	}
	if finished, err := s.member.HasFinished(limited, mark); err != nil {
		return fmt.Errorf("--ensemble: %w", err)
	} else if finished {
		if whole, err := s.storeIsWhole(limited); err != nil || whole {
			return cmp.Or(err, errFinished)
		}
	}
	if halted, err := s.member.HaltedIn(limited); err != nil {
		return fmt.Errorf("--ensemble: %w", err)
	} else if slurm.IsRequeueOf(halted) && !s.isErrand() {
		return errHalted
	}
	if peek(ctx, s.Store) != nil {
		return errcode.New(errcode.Denied, "agents already serve this store, but a member of an ensemble starts its own; stop them, or give each member a store of its own")
	}
	if err := s.member.CheckRivals(limited, hosts, func(store string) bool { return peek(ctx, store) != nil }); err != nil {
		return err
	}
	terms := ensemble.Terms{Hosts: hosts, Spares: s.Spares, Rate: s.Ensemble.Rate}
	nodes, err := s.member.Join(limited, terms, size, func(ctx context.Context) map[string]string {
		return s.survey(ctx, s.reserve.start, hosts)
	})
	if err != nil {
		return err
	}
	if terms.Rate > 0 {
		s.AgentFlags = append(slices.Clip(s.AgentFlags), fmt.Sprintf("--drain-rate=%dB/s", terms.Share(size)))
	}
	s.reserve.size, s.reserve.all, s.reserve.ensemble = size, hosts, allocation
	return s.reserve.found(ctx, nodes)
}

// ownSpares counts the nodes that the job starts with, and keeps free.
func (c *Config) ownSpares() int {
	if c.Ensemble.Place != "" {
		return 0
	}
	return c.Spares
}

// mark names the job's command and how far its store has come. Any later run, rollback or reset gives another.
func (c *Config) mark(ctx context.Context) (mark string, err error) {
	err = reach.WithStore(ctx, c.Store, reach.PlaceLimit, func(ctx context.Context, st store.Store) error {
		entry, err := ledger.Read(ctx, st)
		command := c.Command
		if c.Leg.IsSet() {
			command = append([]string{c.Leg.String()}, command...)
		}
		mark = ensemble.Digest(command, entry.GetIdentity(), entry.GetRun(), entry.GetFloor(), entry.GetResetAt())
		return err
	})
	return mark, err
}

// storeIsWhole reports whether the store still has the job's last checkpoint and every pin.
func (c *Config) storeIsWhole(ctx context.Context) (whole bool, err error) {
	err = reach.WithStore(ctx, c.Store, reach.PlaceLimit, func(ctx context.Context, st store.Store) error {
		all, err := stored.List(ctx, st)
		if err == nil {
			all, err = stored.Confirm(ctx, st, all)
		}
		last, pins := true, true
		for _, k := range all {
			durable := k.Info.State == pb.StateDurable
			if pins = pins && (durable || !k.Info.Pinned); !k.Info.PassedOver {
				last = durable
			}
		}
		whole = last && pins
		return err
	})
	return whole, err
}

// leave gives the nodes back, once the site is closed. It takes what the run came to, and returns what Run is to report.
func (e *ender) leave(ctx context.Context, result Result, err error) (Result, error) {
	r := e.r
	if r.member == nil {
		return result, err
	} else if errors.Is(err, errFinished) {
		return Result{Outcome: Finished, Reason: err.Error()}, nil
	} else if errors.Is(err, errHalted) {
		return Result{Outcome: Stopped, Cause: ending.Halt, Reason: err.Error()}, nil
	}
	var down []string
	for name, n := range facts.ByName(r.last) {
		if !n.Up {
			down = append(down, name)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, reach.PlaceLimit)
	defer cancel()
	tell := func() error {
		if err == nil && result.Outcome == Finished && !r.isErrand() && !result.WentBack() {
			mark, err := r.mark(ctx)
			if err == nil {
				err = r.member.Finish(ctx, mark)
			}
			if err != nil {
				return err
			}
		} else if r.halt().Heard() || result.Cause == ending.Halt {
			if err := r.member.Halt(ctx); err != nil {
				return err
			}
		}
		return r.member.Leave(ctx, down)
	}
	for told := false; r.member.Ticket() != 0 && ctx.Err() == nil; told = true {
		failure := tell()
		if failure != nil && !told {
			r.emit(Event{Kind: "wait", Text: "the ensemble has not been told that this member has ended: " + failure.Error()})
		}
		if !reach.IsOutage(failure) {
			break
		}
		rpc.Sleep(ctx, waits.PostRetry)
	}
	return result, err
}

// mayRequeue waits until no other member works, and reports whether the requeue falls to this one.
// It also does once Slurm has begun to end the allocation, when there is nothing left to cut short.
func (e *ender) mayRequeue(ctx context.Context, reason string) bool {
	r := e.r
	for told := false; r.member != nil; told = true {
		limited, cancel := context.WithTimeout(ctx, waits.JoinWait)
		granted, working, err := r.member.AskToRequeue(limited)
		cancel()
		end := r.slurmJob.Load().Tracker().End()
		switch {
		case err == nil && working == 0:
			return granted
		case !end.IsZero() && time.Now().After(end) && e.hasTerm():
			return true
		case !told:
			r.emit(Event{Kind: "wait", Text: "waiting for the other members to end before the Slurm job is requeued: " + reason})
		}
		if !rpc.Sleep(ctx, waits.LookEvery) {
			return false
		}
	}
	return true
}

func (r *runner) closePlace() {
	if r.member != nil {
		r.member.place.Close()
	}
}
