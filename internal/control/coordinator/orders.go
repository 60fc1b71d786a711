package coordinator

import (
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// sharedOrders is what is the same for every node.
type sharedOrders struct {
	down        *pb.Down
	run         *pb.RunOrders // of the current run, if ranks may hear of it; its choices have no sources
	dispensable map[call]bool
	lasting     []call
}

func (s *sharedOrders) equal(other *sharedOrders) bool {
	return other != nil && proto.Equal(s.down, other.down) && proto.Equal(s.run, other.run) && maps.Equal(s.dispensable, other.dispensable) && slices.Equal(s.lasting, other.lasting)
}

func (c *Coordinator) shareOrders() *sharedOrders {
	orders := &pb.Orders{Copies: uint32(c.copiesWanted()), IntervalMs: c.interval().Milliseconds(), Keep: uint32(c.keep)}
	s := &sharedOrders{down: &pb.Down{Term: c.config.Term, Voters: c.voterAddresses(), Orders: orders}}
	if !c.cat.Active {
		return s
	}
	saved := c.savedJob()
	orders.Job, orders.Size, orders.Undescribed, s.dispensable = saved.Job, saved.Size, saved.Undescribed, c.dispensable()
	for _, k := range c.cat.Lasting(c.kept) {
		s.lasting = append(s.lasting, callOf(k))
	}
	if c.domains > 1 || c.oneDomain() {
		orders.Domains = uint32(c.domains)
	}
	if c.polled != 0 {
		s.down.Confirm = c.token(c.polled)
	}
	if c.cat.Run != nil {
		s.down.Fence = c.cat.Next.Run
	}
	if run := c.cat.Running(); run != nil {
		if s.run, s.down.Lineage = c.shareRun(run); !c.runConfirmed() {
			s.run = nil
		}
	}
	return s
}

func (c *Coordinator) shareRun(run *pb.Run) (*pb.RunOrders, *pb.Lineage) {
	unsaved := c.firstUnsavedSeq()
	orders := &pb.RunOrders{Id: run.Id, Number: run.Number, SettledSeq: min(run.SettledSeq, unsaved-1), Stop: run.Stop}
	orders.OwedPins, orders.UnrecordedPins = c.owedPins(debtOnNodes, debtStored), c.owedPins(debtOnNodes)
	lineage := &pb.Lineage{Origin: run.Origin, Restored: run.Verdict, SkippedSeq: run.SkippedSeq, Continues: run.Continues, Stop: run.Stop}
	for _, o := range run.Outcomes {
		if o.Id != 0 {
			if o.Seq >= unsaved {
				continue
			}
			lineage.SavedSince = o.Seq > catalog.CallsBefore(run.Verdict.GetRound())
			k := c.cat.Find(o.Id)
			durable := catalog.Secure(k) && !c.cat.AwaitsMendingEntry(k) || k == nil && o.Id == c.newestDurable()
			o = &pb.Outcome{Seq: o.Seq, Step: o.Step, Id: o.Id, Durable: durable, Gone: !durable && (k == nil || c.lost(k) || k.PassedOver)}
		}
		orders.Outcomes = append(orders.Outcomes, o)
	}
	for _, r := range run.Rounds {
		if r.Version <= c.confirmed && c.cat.JobStored() && c.mayTell(r.Choice) {
			orders.Choices = append(orders.Choices, r.Choice)
		}
	}
	return orders, lineage
}

// call is how a node's copies name their checkpoint. A rollback has its source's.
type call struct {
	run string
	seq uint64
}

func callOf(k *pb.Checkpoint) call { return call{k.Record.RunId, k.Record.Seq} }

// dispensable returns the checkpoints that the store has. What retention has released is dropped by then.
func (c *Coordinator) dispensable() map[call]bool {
	found := map[call]bool{}
	for _, k := range c.cat.Checkpoints {
		of := callOf(k)
		soFar, seen := found[of]
		found[of] = (soFar || !seen) && catalog.Secure(k)
	}
	maps.DeleteFunc(found, func(_ call, dispensable bool) bool { return !dispensable })
	return found
}

func (c *Coordinator) down(n *node, shared *sharedOrders) *pb.Down {
	all, each := shared.down, shared.down.Orders
	orders := &pb.Orders{
		Copies: each.Copies, IntervalMs: each.IntervalMs, Keep: each.Keep, Job: each.Job, Size: each.Size, Undescribed: each.Undescribed, Domains: each.Domains,
		DamageSeen: n.damageSeen, StoreGranted: n.granted, Neighbors: c.neighbors(n),
	}
	down := &pb.Down{Term: all.Term, Voters: all.Voters, Fence: all.Fence, Lineage: all.Lineage, Confirm: all.Confirm, Orders: orders}
	for _, p := range n.partners {
		if p.live() {
			orders.Partners = append(orders.Partners, receiver(p))
		}
	}
	if !c.cat.Active {
		return down
	}
	down.Notices = c.noticesFor(n)
	for _, r := range n.up.Report.GetRuns() {
		if o := c.runOrders(n, r, shared); o != nil {
			orders.Runs = append(orders.Runs, o)
		}
	}
	for _, h := range n.up.Report.GetHoldings() {
		if c.garbage(h) || c.crowdsOut(n, h) || c.surplusAt[place{h.Bundle, n.name()}] {
			orders.Drop = append(orders.Drop, h.Bundle)
		} else if shared.dispensable[call{h.Run, h.Seq}] {
			orders.Dispensable = append(orders.Dispensable, h.Bundle)
		} else if n.hello.Diskless && slices.Contains(shared.lasting, call{h.Run, h.Seq}) {
			orders.Lasting = append(orders.Lasting, h.Bundle)
		}
	}
	for _, t := range n.tasks {
		orders.Tasks = append(orders.Tasks, c.taskOrder(t))
	}
	c.recordOrders(n, down)
	return down
}

func (c *Coordinator) runOrders(n *node, r *pb.RunReport, shared *sharedOrders) *pb.RunOrders {
	run := c.cat.Running()
	var refusal error
	if run.GetId() != r.Id {
		refusal = c.refusal(r.Id, r.Job, r.Size)
	} else if c.reusesID(r) {
		refusal = errcode.New(errcode.Invalid, "run ID %q has saved in an earlier launch: give each launch its own", r.Id)
	}
	if refusal != nil {
		return &pb.RunOrders{Id: r.Id, Refused: refusal.Error(), RefusedCode: int32(errcode.CodeOf(refusal))}
	}
	if shared.run.GetId() != r.Id {
		return nil
	}
	o := &pb.RunOrders{Id: r.Id, Number: run.Number, Outcomes: shared.run.Outcomes, SettledSeq: shared.run.SettledSeq, Stop: run.Stop, Vouched: c.vouched[n], VouchedByStore: c.vouchedByStore[n]}
	o.OwedPins, o.UnrecordedPins = shared.run.OwedPins, shared.run.UnrecordedPins
	for _, round := range r.Rounds {
		if choice := c.choiceFor(n, shared.run.Choices, round.Round, r.Ranks); choice != nil {
			o.Choices = append(o.Choices, choice)
		} else if r.Number != 0 && r.Number != run.Number {
			return nil // the new number must come with the end of the rounds begun under the old one
		}
	}
	return o
}

// recordOrders has keepers hold the records of the checkpoints that are on the nodes.
func (c *Coordinator) recordOrders(n *node, down *pb.Down) {
	if c.behind {
		return
	}
	for _, id := range n.up.Records {
		unjudged := func(record *pb.Record) bool { return record.Id == id }
		if k := c.cat.Find(id); c.local != nil && (k == nil && !slices.ContainsFunc(n.inherited, unjudged) || k.Saved() && !c.local[id] || k.Thinned() || n.brought.mistakes(k)) {
			down.Forget = append(down.Forget, id)
		}
	}
	for _, k := range c.cat.Checkpoints {
		if c.shouldKeep(n, k) && !slices.Contains(n.up.Records, k.Record.Id) {
			down.Keep = append(down.Keep, k.Record)
		}
	}
}

// interval is the time between checkpoints that the job is advised to keep. Left
// to Kedge it is Young's sqrt(2 * cost * MTBF), but no less than a save takes.
func (c *Coordinator) interval() time.Duration {
	if ms := c.settings().IntervalMs; ms > 0 {
		return time.Duration(ms) * time.Millisecond
	}
	const (
		first = time.Minute // until a checkpoint has been measured
		// The failure rate starts from one failure in this time, and follows the record from there.
		priorMTBF = 3 * time.Hour
		// A copy made on other cores still takes memory bandwidth from the ranks.
		copyBytesPerS = 20e9
	)
	saved, totals := c.lastSave(), c.cat.Totals
	if saved == nil {
		return first
	}
	cost := max(float64(totals.PauseUs+totals.SlowdownUs)/float64(totals.Saved)/1e6, float64(saved.Bytes)/float64(max(1, len(c.parts)))/copyBytesPerS)
	mtbf := (priorMTBF + time.Duration(max(0, saved.UnixMs-totals.SinceUnixMs))*time.Millisecond).Seconds() / float64(totals.Failures+1)
	seconds := max(math.Sqrt(2*cost*mtbf), 1.5*c.saveTime().Seconds(), 1)
	return time.Duration(seconds) * time.Second
}
