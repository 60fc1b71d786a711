package orders

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/attempts"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// sharedOrders is what is the same for every node.
type sharedOrders struct {
	down *pb.Down
	run  *pb.RunOrders // of the current run, if ranks may hear of it; its choices have no sources

	shelf func() shelf
}

func (s *sharedOrders) equal(other *sharedOrders) bool {
	return other != nil && proto.Equal(s.down, other.down) && proto.Equal(s.run, other.run)
}

func (se *Sender) shareOrders() *sharedOrders {
	orders := &pb.Orders{Copies: uint32(se.fleet.CopiesWanted()), IntervalMs: se.attempts.Interval().Milliseconds(), Keep: uint32(se.fleet.Keep())}
	s := &sharedOrders{down: &pb.Down{Term: se.term.Config().Term, Voters: se.roles.VoterAddresses(), Orders: orders, WindUp: se.fleet.Departures.Answer}}
	if !se.cat.Active {
		return s
	}
	s.shelf = sync.OnceValue(se.readShelf)
	saved := se.runs.SavedJob()
	orders.PastDisk, orders.RoomComes = se.collector.PastDisk(), se.collector.RoomComes()
	orders.Exam = se.exam
	orders.Memos = se.recaller.Orders()
	orders.Cached = se.collector.CachedCall()
	orders.StoreFails = se.term.StoreError() != ""
	if newest := se.runs.NewestSaved(); len(newest.GetBundles()) > 0 {
		orders.LargestBundle = newest.LargestBundleBytes()
	}
	orders.Job, orders.Size, orders.Undescribed = saved.Job, saved.Size, saved.Undescribed
	if se.fleet.Domains() > 1 || se.roles.OneDomain() {
		orders.Domains = uint32(se.fleet.Domains())
	}
	if se.confirmer.Polled() != 0 {
		s.down.Confirm = se.confirmer.Token(se.confirmer.Polled())
	}
	if se.cat.Run != nil {
		s.down.Fence = se.cat.Next.Run
	}
	if run := se.cat.Running(); run != nil {
		if s.run, s.down.Lineage = se.shareRun(run); !se.confirmer.RunConfirmed() {
			s.run = nil
		}
	}
	return s
}

func (se *Sender) shareRun(run *pb.Run) (*pb.RunOrders, *pb.Lineage) {
	unsaved := se.confirmer.FirstUnsavedSeq()
	orders := &pb.RunOrders{Id: run.Id, Number: run.Number, SettledSeq: min(run.SettledSeq, unsaved-1), Stop: run.Stop, RoomBeat: se.attempts.RoomBeat()}
	orders.OwedPins, orders.UnrecordedPins = se.attempts.OwedPins(attempts.DebtOnNodes, attempts.DebtStored), se.attempts.OwedPins(attempts.DebtOnNodes)
	lineage := &pb.Lineage{Origin: run.Origin, Restored: run.Verdict, SkippedSeq: run.SkippedSeq, Continues: run.Continues, Stop: run.Stop}
	for _, o := range run.Outcomes {
		if o.Id != 0 {
			leave, ok := se.confirmer.Reportable(o.Id)
			if !ok || o.Seq >= unsaved { // ranks hear of their calls in order
				continue
			}
			lineage.SavedSince = o.Seq > catalog.CallsBefore(run.Verdict.GetRound())
			k := se.cat.Find(o.Id)
			durable := catalog.Secure(k) && !se.cat.AwaitsMendingEntry(k) || k == nil && o.Id == se.cat.Stored.Floor
			o = leave.Outcome(o)
			o.Durable, o.Gone = durable, !durable && (k == nil || se.copies.Lost(k) || k.PassedOver)
		}
		orders.Outcomes = append(orders.Outcomes, o)
	}
	for _, r := range run.Rounds {
		if se.confirmer.MayTell(r.Choice) && r.Version <= se.confirmer.Confirmed() && se.cat.JobStored() {
			orders.Choices = append(orders.Choices, r.Choice)
		}
	}
	return orders, lineage
}

func (se *Sender) down(n *fleet.Node, shared *sharedOrders, judgeCopies func(*fleet.Node, *pb.Down)) *pb.Down {
	all, each := shared.down, shared.down.Orders
	orders := &pb.Orders{
		Copies: each.Copies, IntervalMs: each.IntervalMs, Keep: each.Keep, Job: each.Job, Size: each.Size, Undescribed: each.Undescribed, Domains: each.Domains, PastDisk: each.PastDisk, RoomComes: each.RoomComes,
		DamageSeen: se.copies.DamageSeen(n), StoreGranted: se.tasks.IsGranted(n), StoreReads: se.tasks.StoreReads(n), Neighbors: se.roles.Neighbors(n),
	}
	if n.Hello().Diskless && n.StateBytes() == 0 && !n.Keeper() {
		orders.LargestBundle, orders.StoreFails = each.LargestBundle, each.StoreFails
	}
	orders.Lossy, orders.Home, orders.Exam = se.roles.AnyLossy(), fleet.Receiver(n), each.Exam
	orders.Cached, orders.Keeper = each.Cached, n.Keeper()
	orders.Memos, orders.MemoFetches = each.Memos, se.recaller.Fetches(n)
	down := &pb.Down{Term: all.Term, Voters: all.Voters, Fence: all.Fence, Lineage: all.Lineage, Confirm: all.Confirm, WindUp: all.WindUp, Orders: orders}
	for _, p := range se.roles.Partners(n) {
		if p.Live() {
			orders.Partners = append(orders.Partners, fleet.Receiver(p))
		}
	}
	for _, p := range se.roles.Sounded(n) {
		orders.Sounded = append(orders.Sounded, &pb.Peer{Name: p.Name(), DataAddress: p.Hello().DataAddress})
	}
	if !se.cat.Active {
		return down
	}
	down.Notices = se.confirmer.NoticesFor(n)
	for _, r := range n.Up().Report.GetRuns() {
		if o := se.runOrders(n, r, shared); o != nil {
			orders.Runs = append(orders.Runs, o)
		}
	}
	judgeCopies(n, down)
	for _, t := range se.tasks.Of(n) {
		orders.Tasks = append(orders.Tasks, se.tasks.Order(t))
	}
	se.recordOrders(n, shared.shelf(), down)
	return down
}

func (se *Sender) runOrders(n *fleet.Node, r *pb.RunReport, shared *sharedOrders) *pb.RunOrders {
	run := se.cat.Running()
	var refusal error
	if !n.MayRun() {
		refusal = errcode.New(errcode.Replaced, "the job has gone on in allocation %q; exit", se.cat.Stored.Allocation)
	} else if run.GetId() != r.Id {
		refusal = se.runs.Refusal(r.Id, r.Job, r.Size)
	} else if se.runs.ReusesID(r) {
		refusal = errcode.New(errcode.Invalid, "run ID %q has saved in an earlier launch: give each launch its own", r.Id)
	}
	if refusal != nil {
		return &pb.RunOrders{Id: r.Id, Refused: refusal.Error(), RefusedCode: int32(errcode.CodeOf(refusal))}
	}
	if shared.run.GetId() != r.Id {
		return nil
	}
	o := &pb.RunOrders{Id: r.Id, Number: run.Number, Outcomes: shared.run.Outcomes, SettledSeq: shared.run.SettledSeq, Stop: run.Stop, RoomBeat: shared.run.RoomBeat}
	o.Vouched, o.VouchedByStore = se.runs.VouchedFor(n)
	o.OwedPins, o.UnrecordedPins = shared.run.OwedPins, shared.run.UnrecordedPins
	for _, round := range r.Rounds {
		if choice := se.restores.ChoiceFor(n, shared.run.Choices, round.Round, r.Ranks); choice != nil {
			o.Choices = append(o.Choices, choice)
		} else if r.Number != 0 && r.Number != run.Number {
			return nil // the new number must come with the end of the rounds begun under the old one
		}
	}
	return o
}
