package coordinator

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// sendOrders sends each node its orders if they differ from the last it was sent.
func (c *Coordinator) sendOrders() {
	c.survey() // marks the nodes that have a copy to spare
	var shared *sharedOrders
	// Sources follow the copies, which any node's report can change.
	restoring := c.copiesMoved && c.restoring()
	for _, n := range c.live {
		due := !n.review.IsZero() && c.now.After(n.review)
		if !n.dirty && !due && !c.tellAll && !restoring && (!c.copiesMoved || len(n.tasks) == 0) {
			continue
		}
		if shared == nil {
			shared = c.shareOrders()
		}
		n.dirty, n.review = false, time.Time{}
		if down := c.down(n, shared); !proto.Equal(down, n.sent) {
			n.sent = down
			c.out.Downs = append(c.out.Downs, Down{n.session, down})
		}
	}
	c.tellAll, c.copiesMoved = false, false
}

// sharedOrders is what is the same for every node.
type sharedOrders struct {
	voters      []string
	interval    time.Duration
	outcomes    []*pb.Outcome
	settled     uint64
	lineage     *pb.Lineage
	dispensable map[call]bool
}

func (c *Coordinator) shareOrders() *sharedOrders {
	s := &sharedOrders{voters: c.voterAddresses(), interval: c.interval(), dispensable: c.dispensable()}
	run := c.cat.Running()
	if run == nil {
		return s
	}
	s.lineage = &pb.Lineage{Origin: run.Origin, Restored: run.Verdict, SkippedSeq: run.SkippedSeq, Continues: run.Continues}
	unsaved := c.firstUnsavedSeq()
	s.settled = min(run.SettledSeq, unsaved-1)
	for _, o := range run.Outcomes {
		if o.Id != 0 {
			if o.Seq >= unsaved {
				continue
			}
			s.lineage.SavedSince = o.Seq > catalog.CallsBefore(run.Verdict.GetRound())
			k := c.cat.Find(o.Id)
			durable := k.GetDurable() || k == nil && o.Id == c.newestDurable()
			o = &pb.Outcome{Seq: o.Seq, Step: o.Step, Id: o.Id, Durable: durable, Gone: !durable && (k == nil || c.lost(k) || k.PassedOver)}
		}
		s.outcomes = append(s.outcomes, o)
	}
	return s
}

// call is how a node's copies name their checkpoint. A rollback has its source's.
type call struct {
	run string
	seq uint64
}

// dispensable returns the checkpoints that the store has, or has a newer one in place of.
func (c *Coordinator) dispensable() map[call]bool {
	found := map[call]bool{}
	for _, k := range c.cat.Checkpoints {
		id, of := k.Record.Id, call{k.Record.RunId, k.Record.Seq}
		soFar, seen := found[of]
		found[of] = (soFar || !seen) && (k.Durable && !k.Lost || !k.Durable && !c.cat.Pinned(id) && id < c.newestDurable())
	}
	return found
}

func (c *Coordinator) down(n *node, shared *sharedOrders) *pb.Down {
	orders := &pb.Orders{Copies: uint32(c.copiesWanted()), IntervalMs: shared.interval.Milliseconds(), Keep: uint32(c.keep), DamageSeen: n.damageSeen}
	down := &pb.Down{Term: c.config.Term, Voters: shared.voters, Orders: orders}
	for _, p := range n.partners {
		if p.live() {
			orders.Partners = append(orders.Partners, peer(p))
		}
	}
	if !c.cat.Active {
		return down
	}
	saved := c.savedJob()
	orders.Job, orders.Size, orders.Undescribed, orders.StoreGranted = saved.Job, saved.Size, saved.Undescribed, n.granted
	if c.domains > 1 || c.oneDomain() {
		orders.Domains = uint32(c.domains)
	}
	if c.cat.Run != nil {
		down.Fence, down.Lineage = c.cat.Next.Run, shared.lineage
	}
	down.Gaps = c.gapsFor(n)
	if c.polled != 0 {
		down.Confirm = c.token(c.polled)
	}
	for _, r := range n.up.Report.GetRuns() {
		if o := c.runOrders(n, r, shared); o != nil {
			orders.Runs = append(orders.Runs, o)
		}
	}
	for _, h := range n.up.Report.GetHoldings() {
		if c.garbage(h) || c.spare[place{h.Bundle, n.name()}] {
			orders.Drop = append(orders.Drop, h.Bundle)
		} else if shared.dispensable[call{h.Run, h.Seq}] && !c.isDamaged(h.Bundle, "") {
			orders.Dispensable = append(orders.Dispensable, h.Bundle)
		}
	}
	for _, t := range n.tasks {
		orders.Tasks = append(orders.Tasks, c.taskOrder(t))
	}
	orders.Pack = c.packOrders(n)
	c.recordOrders(n, down)
	return down
}

func (c *Coordinator) runOrders(n *node, r *pb.RunReport, shared *sharedOrders) *pb.RunOrders {
	run := c.cat.Running()
	var refusal error
	if run.GetId() != r.Id {
		refusal = c.refusal(r.Id, r.Job, r.Size)
	} else if c.reusesID(r) {
		refusal = fault.New(fault.Invalid, "run ID %q has saved in an earlier launch: give each launch its own", r.Id)
	}
	if refusal != nil {
		return &pb.RunOrders{Id: r.Id, Refused: refusal.Error(), RefusedCode: int32(fault.CodeOf(refusal))}
	}
	if run.GetId() != r.Id || run.Version > c.confirmed {
		return nil
	}
	o := &pb.RunOrders{Id: r.Id, Number: run.Number, Outcomes: shared.outcomes, SettledSeq: shared.settled, Stop: run.Stop}
	for _, round := range r.Rounds {
		if choice := c.choiceFor(n, round.Round, r.Ranks); choice != nil {
			o.Choices = append(o.Choices, choice)
		} else if r.Number != 0 && r.Number != run.Number {
			return nil // the new number must come with the end of the rounds begun under the old one
		}
	}
	return o
}

// recordOrders has keepers hold the records of the checkpoints that are on the nodes.
func (c *Coordinator) recordOrders(n *node, down *pb.Down) {
	if c.local == nil {
		return
	}
	for _, id := range n.up.Records {
		if k := c.cat.Find(id); k == nil || k.Saved && !c.local[id] {
			down.Forget = append(down.Forget, id)
		}
	}
	if !n.keeper {
		return
	}
	for _, k := range c.cat.Checkpoints {
		wanted := k.Saved && c.local[k.Record.Id] || !k.Saved && k.Version <= c.confirmed
		if wanted && !k.Lone && !slices.Contains(n.up.Records, k.Record.Id) {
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
