package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
)

// run is one launch of the job, with one rank a node. Nothing stops a run that
// has been replaced but a refusal from its leader.
type run struct {
	id         string
	allocation *allocation // in a chain
	launched   time.Time
	parts      []*part
	broken     bool
	stuck      bool // a probe failed for good
	asked      bool // one asked the operator to choose
	calls      []*call
	nextCall   time.Time
	// fenced is when a later run first had an answer.
	fenced   time.Time
	restored map[uint64]uint64 // by round
	base     uint64            // what it resumed from
	branch   *fact             // its first checkpoint that counts as saved
	buried   bool              // it has passed over what came after that
}

// call is one checkpoint call of all ranks.
type call struct {
	run     *run
	seq     uint64
	at      time.Time
	pin     bool
	owed    bool // a leader has let it return as a pin
	bundles []uint64
}

// part is one rank.
type part struct {
	run      *run
	rank     uint32
	number   uint64
	round    *pb.RoundReport // nil once it has resumed
	probed   time.Time
	choice   *pb.Choice
	got      uint64
	seq      uint64
	attempts []*pb.AttemptReport
	exited   bool
}

func (w *world) launch() {
	w.serial++
	r := &run{id: fmt.Sprint("run", w.serial), launched: w.now, restored: map[uint64]uint64{}}
	var free []*node
	side := w.nodes[w.rand.IntN(len(w.nodes))].side
	for _, i := range w.rand.Perm(len(w.nodes)) {
		if n := w.nodes[i]; n.up && !n.frozen && n.side == side && (w.chain == nil || n.allocation.stage == running && n.allocation.name == w.allocation && !n.hello.Keeper) {
			free, r.allocation = append(free, n), n.allocation
		}
	}
	if len(free) < w.size || w.noLaunch {
		return
	}
	for rank, n := range free[:w.size] {
		p := &part{run: r, rank: uint32(rank), round: &pb.RoundReport{}, probed: w.now}
		r.parts, n.parts = append(r.parts, p), append(n.parts, p)
	}
	if w.readsAhead {
		w.readAhead(r, free[:w.size])
	}
	w.runs = append(w.runs, r)
	w.logf("launch %s", r.id)
}

func (p *part) spans() []*pb.Span { return []*pb.Span{{First: p.rank, Count: 1, Stride: 1}} }

func (p *part) report() *pb.RunReport {
	r := &pb.RunReport{
		Id: p.run.id, Job: "job", Size: uint32(len(p.run.parts)), Number: p.number, Ranks: p.spans(), Connected: 1, Active: true,
		Attempts: slices.Clone(p.attempts), LowSeq: p.seq + 1,
	}
	if p.exited {
		r.Connected, r.LowSeq = 0, 1<<63
	} else if p.round != nil {
		r.Rounds = []*pb.RoundReport{proto.CloneOf(p.round)}
		p.sayWhetherTold(r.Rounds[0])
	}
	return r
}

// withAges adds the fields that change with time alone.
func (w *world) withAges(n *node, up *pb.Up) *pb.Up {
	up = proto.CloneOf(up)
	for i, r := range up.Report.Runs {
		run := n.parts[i].run
		r.ActiveForMs = w.now.Sub(run.launched).Milliseconds()
		for _, a := range r.Attempts {
			a.AgeMs = w.now.Sub(run.calls[a.Seq-1].at).Milliseconds()
		}
	}
	return up
}

// stepPart reports whether the node still has to list the rank.
func (w *world) stepPart(n *node, p *part) bool {
	r := p.run
	p.exited = p.exited || r.broken && w.rand.IntN(10) == 0
	if p.round != nil && p.choice.GetId() != 0 && p.round.Restored == 0 && p.round.Error == "" && w.rand.IntN(3) == 0 && admitsRestore(w, n, p) {
		source := p.choice.Sources[0]
		if c, answered := w.read(n, source); c != nil {
			p.round.Restored, p.got = 1, c.bundle.Id
		} else if answered {
			p.round.Error, p.round.CorruptBundle = "no good copy", source.Bundle.Id
		}
	}
	inStep := !slices.ContainsFunc(r.parts, func(p *part) bool { return p.round != nil || p.exited || int(p.seq) < len(r.calls) })
	if inStep && w.now.After(r.nextCall) {
		r.calls = append(r.calls, &call{run: r, seq: p.seq + 1, at: w.now, pin: w.rand.IntN(25) == 0, bundles: make([]uint64, len(r.parts))})
		r.nextCall = w.now.Add(time.Duration(w.rand.IntN(1500)) * time.Millisecond)
	}
	if int(p.seq) < len(r.calls) && !p.exited {
		w.snapshot(n, p, r.calls[p.seq])
	}
	for _, a := range p.attempts {
		w.replicate(n, a.Bundle)
	}
	return !p.exited || len(p.attempts) > 0
}

func (w *world) snapshot(n *node, p *part, c *call) {
	p.seq++
	a := &pb.AttemptReport{Seq: p.seq, Step: w.stepOf(p.run.base) + int64(p.seq), Pin: c.pin}
	if len(p.attempts) >= 2 || w.rand.IntN(60) == 0 || !admitsSnapshot(w, n) {
		a.Skip = &pb.Skip{Cause: "memory", Shortage: pb.Skip_MEMORY}
	} else {
		a.Bundle = &pb.Bundle{Id: w.rand.Uint64(), Root: fmt.Append(nil, p.run.id, p.seq, p.rank), Ranks: p.spans(), Bytes: 1 << 20}
		c.bundles[p.rank] = a.Bundle.Id
		w.made[a.Bundle.Id], w.callOf[a.Bundle.Id] = bundleCopy{bundle: a.Bundle, run: p.run.id, seq: p.seq}, c
		n.copies[a.Bundle.Id] = w.made[a.Bundle.Id]
	}
	p.attempts = append(p.attempts, a)
}

func (w *world) stepOf(id uint64) int64 {
	if f := w.fact(id); f != nil {
		return f.record.Step
	}
	return 0
}

// replicate sends a bundle to the first partners in reach that make enough domains.
func (w *world) replicate(n *node, b *pb.Bundle) {
	if _, has := n.copies[b.GetId()]; !has || w.rand.IntN(2) == 0 {
		return
	}
	cover := placement.NewCover(int(n.down.Orders.GetCopies()), placement.Place{Rack: n.domain, Zone: n.down.Orders.GetHome().GetZone()})
	for _, p := range n.down.Orders.GetPartners() {
		if partner, at := w.node(p.Name), (placement.Place{Rack: p.Domain, Zone: p.Zone}); w.linked(n, partner) && !cover.Suffices() && cover.Helps(at) {
			cover.Add(at)
			if _, has := partner.copies[b.Id]; !has && partner.admitsCopy(w.made[b.Id]) {
				partner.copies[b.Id] = w.made[b.Id]
			}
		}
	}
}

func (w *world) obeyRun(p *part, o *pb.RunOrders) {
	if o.Refused != "" {
		p.run.broken, p.exited, p.attempts = true, true, nil
		return
	}
	p.number = o.Number
	w.noteOwed(p.run, o)
	for _, outcome := range o.Outcomes {
		if outcome.Id != 0 {
			checkSaved(w, p.run.calls[outcome.Seq-1], outcome)
		}
	}
	p.attempts = slices.DeleteFunc(p.attempts, func(a *pb.AttemptReport) bool {
		return a.Seq <= o.SettledSeq || slices.ContainsFunc(o.Outcomes, func(o *pb.Outcome) bool { return o.Seq == a.Seq })
	})
	for _, choice := range o.Choices {
		if p.round == nil || choice.Round != p.round.Round {
			continue
		}
		switch p.choice = choice; {
		case choice.Error != "":
			w.logf("%s rank %d: %s", p.run.id, p.rank, choice.Error)
			p.run.stuck = p.run.stuck || choice.Id == 0 && strings.Contains(choice.Error, "has saved, but cannot be restored: ") ||
				w.swapped && w.lastCalm.Equal(w.now.Add(-tick)) && strings.Contains(choice.Error, "has saved, but")
			checkOvertaken(w, p, choice)
			p.run.asked = p.run.asked || asksOperator(choice)
			p.run.broken = p.run.broken || p.round.Round > 2
			p.round, p.choice, p.probed = &pb.RoundReport{Round: p.round.Round + 1}, nil, w.now
		case choice.Id == 0 || choice.Restored:
			checkResumed(w, p, choice)
			p.round = nil
		}
	}
}
