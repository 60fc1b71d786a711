package run

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/launch/ensemble"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
)

// reserve gets a member of an ensemble the nodes that its supervisor lacks. A job that is no member has a nil one.
type reserve struct {
	site         *site
	allocation   string       // begins the names of its agents' allocations
	start, probe agentStarter // probe is for one host, from any goroutine
	size         int
	ensemble     string   // the name of its allocation
	all          []string // and its hosts
	provisions

	nodes atomic.Pointer[[]string] // those with agents, in the allocation's order
	holdings
	awaited   map[string]time.Time // agents that have yet to join, and when they were started
	recruits  []string             // spares claimed since the last founding, which have never joined
	foundings int

	leaderless time.Time     // since when
	walledIn   bool          // perhaps: the job stands still for lack of nodes, and a spare has failed to join
	rested     time.Time     // when the next errand may begin
	errand     chan delivery // nil unless one is under way
	renewed    time.Time     // when an errand last saw the lease move while most nodes ran no command
	lastPulse  pulse         // as errands last saw it
	stillSince time.Time     // and since when
	trouble    string        // as last reported
}

// holdings are the nodes that an errand must know of, besides those with agents.
type holdings struct {
	spent     []string // claimed, and given up for dead
	returning []string // those of the spent that are to go back to the ensemble
	borrowed  []string // those with agents that the ensemble's log does not give to this member
	refused   []string // borrowed in vain
	unfit     []string // as in ensemble.Need
}

// delivery is what an errand to the ensemble's place has brought.
type delivery struct {
	nodes             []string // that should have agents; nil if nothing changes
	anew              bool     // too few of the old ones are left to form a cluster, or too few reach it
	silent            []string // spares that turned out to be dead
	borrowed, settled []string // that it has newly borrowed, and that the log now gives it
	returned          []string
	err               error
}

// hosts returns the nodes on which the job has agents.
func (s *site) hosts() []string {
	if s.reserve != nil {
		return *s.reserve.nodes.Load()
	}
	return s.shape.Names
}

// found starts agents under a new allocation's name, so that they wait for no node that the member had before.
func (r *reserve) found(ctx context.Context, nodes []string) error {
	r.foundings++
	r.awaited, r.recruits, r.leaderless = map[string]time.Time{}, nil, time.Time{}
	r.expect(nodes, nodes)
	name := fmt.Sprintf("%s.%d.%d%s", r.allocation, r.site.member.Ticket(), r.foundings, rankenv.MemberSuffix)
	return r.site.startAgents(ctx, nodes, name, r.start, r.site.emit)
}

func (r *reserve) expect(nodes, fresh []string) {
	r.nodes.Store(&nodes)
	for _, node := range fresh {
		r.awaited[node] = time.Now()
	}
}

// deliver starts agents on what an errand has brought, and completes the observation.
func (r *reserve) deliver(ctx context.Context, o *supervisor.Observation) (err error) {
	if r == nil {
		return nil
	}
	select {
	case d := <-r.errand:
		r.errand, r.rested, r.spent = nil, o.Now.Add(waits.RetryEvery), append(r.spent, d.silent...)
		r.borrowed = ensemble.Without(slices.Concat(r.borrowed, d.borrowed), d.settled)
		r.noteReturned(d.returned)
		err = r.use(ctx, d, o)
	default:
	}
	o.Nodes = r.site.hosts()
	return err
}

func (r *reserve) use(ctx context.Context, d delivery, o *supervisor.Observation) error {
	had := r.site.hosts()
	fresh, lost := ensemble.Without(d.nodes, had), ensemble.Without(had, d.nodes)
	if d.err != nil && d.err.Error() != r.trouble {
		r.trouble = d.err.Error()
		r.site.emit(Event{Kind: "spare", Text: "could not claim a spare: " + r.trouble})
	}
	leaderless := !r.leaderless.IsZero() && (o.Status == nil || o.Status.TooFewNodes)
	if d.nodes == nil || d.anew && !leaderless && !r.walledIn {
		r.leaderless = time.Time{} // which spaces the probes
		return nil
	}
	if len(fresh) > 0 {
		r.site.emit(Event{Kind: "spare", Text: "claimed " + facts.List(fresh) + " of the ensemble's spares"})
	}
	if !d.anew {
		r.expect(d.nodes, fresh)
		r.recruits = append(r.recruits, fresh...)
		return r.site.agents.add(fresh, r)
	}
	if r.walledIn {
		r.site.emit(Event{Kind: "agents", Text: "going on without " + facts.List(lost) + ", which the other nodes and the spares do not reach"})
	}
	r.site.agents.stop()
	if o.Status, r.spent = nil, append(r.spent, lost...); o.Exit == nil {
		o.Exit = &supervisor.Exit{Failure: "lost " + facts.List(lost), Code: -1}
	}
	return r.found(ctx, d.nodes)
}

// order begins an errand if the supervisor lacks something that is not on its way. The place may be slow, and the loop must not be.
func (r *reserve) order(ctx context.Context, o supervisor.Observation, short supervisor.Shortage, background *sync.WaitGroup) {
	if r == nil {
		return
	}
	status := facts.ByName(o.Status)
	maps.DeleteFunc(r.awaited, func(node string, began time.Time) bool {
		return status[node].GetUp() || slices.Contains(o.Removed, node) || o.Now.Sub(began) > waits.JoinWait
	})
	if !short.Leaderless {
		r.leaderless = time.Time{}
	} else if r.leaderless.IsZero() {
		r.leaderless = o.Now
	}
	lacking, stranded := short.Spares-len(r.awaited), short.Leaderless && o.Now.Sub(r.leaderless) > 2*waits.AskTimeout
	r.recruits = slices.DeleteFunc(r.recruits, func(node string) bool { return status[node].GetUp() })
	overdue := ensemble.Without(r.recruits, slices.Collect(maps.Keys(r.awaited)))
	if r.errand == nil && len(ensemble.Without(overdue, r.borrowed)) < len(overdue) {
		r.giveBack(overdue)
		return
	}
	walledIn := lacking > 0 && len(overdue) > 0 && o.Status.GetRun().GetConnected() == 0
	r.walledIn = walledIn
	unsettled := ensemble.Without(r.borrowed, r.recruits)
	chores := len(unsettled)+len(r.returning) > 0 && o.Status != nil && !facts.StoreIsDown(o.Status)
	needed := lacking > 0 || stranded || chores
	if r.errand != nil || o.Now.Before(r.rested) || !needed {
		return
	}
	errand, h := make(chan delivery, 1), r.holdings
	h.unfit = ensemble.Without(short.Unfit, slices.Collect(maps.Keys(r.awaited)))
	agents, allocation := r.site.agents, r.site.allocation
	r.errand = errand
	background.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, reach.PlaceLimit)
		defer cancel()
		var d delivery
		if stranded {
			d = r.rebuild(ctx, o, allocation, h)
		} else if walledIn {
			d = r.regroup(ctx, o, agents)
		}
		if !stranded && lacking <= 0 {
			d = r.settle(ctx, unsettled)
			d.returned = r.handBack(ctx, h.returning)
		} else if !stranded && !d.anew {
			d = r.claimOrBorrow(ctx, o.Nodes, lacking, h)
		}
		errand <- d
	})
}

// claim delivers at least n nodes besides the spent ones, or none.
func (r *reserve) claim(ctx context.Context, n int, h holdings) delivery {
	logged, err := r.site.member.Claim(ctx, ensemble.Need{Total: n + len(h.spent), Unfit: slices.Concat(h.spent, h.unfit), Borrowed: h.borrowed})
	held := ensemble.Without(r.inOrder(slices.Concat(logged, h.borrowed)), h.spent)
	if err != nil || len(held) < n {
		return delivery{err: err}
	}
	return delivery{nodes: held}
}

// rebuild delivers a whole set of nodes, if most of the member's run no command. All
// of the new set must, which tells dead nodes from a scheduler or a network that is away.
func (r *reserve) rebuild(ctx context.Context, o supervisor.Observation, allocation string, h holdings) delivery {
	nodes, before, began := o.Nodes, readPulse(ctx, r.site.Store, waits.JoinWait), time.Now()
	dead := r.silentOf(ctx, nodes)
	if 2*len(dead) <= len(nodes) {
		return delivery{}
	}
	// The survivors' agents may have copies that no disk has, so they stay, and spares join them as after any loss.
	if len(dead) < len(nodes) && o.Status.GetTooFewNodes() && facts.HeldBy(o.Status, allocation) {
		return delivery{err: r.site.goOnWithSurvivors(ctx, o.Status)}
	}
	// Agents that cannot be stopped, and still renew their lease, would keep new ones out of the store.
	rpc.Sleep(ctx, timing.CalmRenewal+waits.LookEvery-time.Since(began))
	after := readPulse(ctx, r.site.Store, waits.JoinWait)
	if before == nil || after == nil || !takesRenewals(ctx, r.site.Store, waits.JoinWait) {
		r.stillSince = time.Now()
		return delivery{err: errStoreSilent}
	}
	if *after != *before {
		r.renewed = time.Now()
	}
	if *after != r.lastPulse {
		r.lastPulse, r.stillSince = *after, time.Now()
	}
	if time.Since(r.renewed) < waits.JoinWait {
		return delivery{err: errCutOff}
	} else if len(dead) < len(nodes) && time.Since(r.stillSince) < waits.JoinWait { // a survivor that has an agent claims the lease sooner
		return delivery{}
	}
	d := r.claim(ctx, r.size, holdings{spent: slices.Concat(h.spent, dead), borrowed: h.borrowed})
	if silent := r.silentOf(ctx, d.nodes); len(silent) > 0 {
		return delivery{silent: ensemble.Without(silent, nodes)}
	}
	d.anew = true
	return d
}

var errCutOff = errors.New("most of the member's nodes run no command, but still hold its store, so it waits for them")

// regroup delivers the nodes whose agents run, and that the leader does not hear, if the member should go on with them alone.
func (r *reserve) regroup(ctx context.Context, o supervisor.Observation, a *agents) delivery {
	unheard := ensemble.Without(o.Nodes, facts.NamesUp(o.Status))
	outside := a.runningOf(unheard)
	if a.anyRevived(outside) && facts.Undrained(o.Status) { // it may have come back with an empty disk
		return delivery{}
	}
	if !ensemble.ShouldRegroup(o.Status, len(outside), len(unheard)) { // a probe can take long
		return delivery{}
	}
	silent := r.silentOf(ctx, o.Nodes)
	outside = ensemble.Without(outside, silent)
	unstoppable := ensemble.Without(silent, unheard) // they would keep the store
	if len(unstoppable) > 0 || !ensemble.ShouldRegroup(o.Status, len(outside), len(unheard)) {
		return delivery{}
	}
	return delivery{nodes: outside, anew: true}
}

func (r *reserve) silentOf(ctx context.Context, nodes []string) []string {
	domains := r.site.survey(ctx, r.probe, slices.Collect(slices.Chunk(nodes, 1))...)
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return domains[node] != "" })
}

// add starts agents on more hosts. Each gets a command of its own, since any may be dead.
func (a *agents) add(hosts []string, from *reserve) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, host := range hosts {
		a.revivals[host], a.spares[host] = revival{time.Now().Add(waits.JoinWait), waits.FirstRevival}, from
		if err := a.start([]string{host}); err != nil {
			return err
		}
	}
	return nil
}

// runningOf returns those of the hosts whose agent's command has not ended.
func (a *agents) runningOf(hosts []string) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	ended := hosts
	for _, t := range a.running {
		ended = ensemble.Without(ended, t.hosts)
	}
	return ensemble.Without(hosts, ended)
}

// anyRevived reports whether one of the hosts has had its agent started again since a leader last heard it.
func (a *agents) anyRevived(hosts []string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(hosts, func(host string) bool { return a.revivals[host].wait > waits.FirstRevival })
}
