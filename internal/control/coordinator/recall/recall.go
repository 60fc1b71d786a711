// Package recall is the leader's part in remembered set-ups. All ranks recall theirs from one set, or none does.
//
// The catalog knows nothing of them. All that the leader says follows from the nodes' reports, so a new leader says the same.
// The one exception is in votes.go.
package recall

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
)

// Recaller works out the orders about memos.
type Recaller struct {
	term  *term.Term
	fleet *fleet.Fleet
	roles *roles.Roles

	floor, launch uint64 // the highest that any node has reported
	stages        map[string][]*pb.Span
	orders        *pb.MemoOrders // nil while no node has had anything to do with memos

	voted, moved bool // since the last step: any report has changed, and in more than its votes
	placed       time.Time
	sets         []*wholeSet
	announced    []pb.MemoKey // as being in two domains
	ballots      map[pb.MemoKey]*ballot
	launched     time.Time     // when the latest launch began to set up
	took         time.Duration // from then until a launch that computed had its first set whole
	timed        uint64        // that launch
}

// notes is what is kept about one node.
type notes struct {
	report  *pb.MemoReport // its last, even while it is down
	heard   bool           // by this leader, if only that it has nothing to report
	fetches []*pb.MemoFetch
	partner *fleet.Node
}

func notesOf(n *fleet.Node) *notes { return fleet.Notes[notes](n) }

// New returns the Recaller of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, ro *roles.Roles) *Recaller {
	return &Recaller{term: tm, fleet: fl, roles: ro, ballots: map[pb.MemoKey]*ballot{}}
}

// Take takes in a node's report.
func (re *Recaller) Take(n *fleet.Node, report *pb.MemoReport) {
	old, heard := notesOf(n).report, notesOf(n).heard
	if notesOf(n).heard = true; proto.Equal(old, report) {
		return
	}
	if report.GetLaunch() > re.launch {
		re.launched = re.term.Now()
	}
	re.noteVotes(old, report, heard)
	notesOf(n).report, re.voted = report, true
	re.moved = re.moved || !sameLists(old.GetHoldings(), report.GetHoldings()) || !sameLists(old.GetWanted(), report.GetWanted())
	re.launch = max(re.launch, report.GetLaunch())
	re.raiseFloor(report.GetFloor())
}

func sameLists[M proto.Message](a, b []M) bool {
	return slices.EqualFunc(a, b, func(x, y M) bool { return proto.Equal(x, y) })
}

func (re *Recaller) raiseFloor(floor uint64) {
	if floor > re.floor {
		re.floor, re.moved = floor, true
	}
}

// NoteSession takes in that a node has come or gone.
func (re *Recaller) NoteSession() { re.moved = true }

// Hear takes in a command. Whoever takes the job back, or has it launched anew, may have changed its inputs.
func (re *Recaller) Hear(command *pb.Command) {
	switch command.Verb {
	case pb.Command_ROLLBACK, pb.Command_RESET, pb.Command_RECOVER, pb.Command_RELAUNCH, pb.Command_CLEAN:
		if re.launch != 0 {
			re.raiseFloor(re.launch + 1)
		}
	case pb.Command_STAGE:
		re.stages, re.moved = map[string][]*pb.Span{}, true
		for _, stage := range command.Stages {
			re.stages[stage.Node] = stage.Ranks
		}
	default:
	}
}

// Step brings the orders up to date.
func (re *Recaller) Step() {
	if re.floor == 0 {
		return
	}
	partial := !re.fleet.Gathered()
	re.moved = re.moved || re.placed != re.roles.Placed() || partial != re.orders.GetPartial()
	if re.closeStillVotes(); !re.moved && !re.voted {
		return
	}
	re.checkOneRun()
	if re.moved {
		re.sets = re.wholeSets()
		re.timeSetUp()
		re.planFetches()
		re.announce()
	}
	re.orders = &pb.MemoOrders{Floor: re.floor, Partial: partial, Verdicts: re.verdicts()}
	for _, set := range re.sets {
		re.orders.Whole = append(re.orders.Whole, set.key.Set())
	}
	re.voted, re.moved, re.placed = false, false, re.roles.Placed()
}

// announce tells the operator of each set that has come to be in two domains, as it does again after a node is lost.
func (re *Recaller) announce() {
	before := re.announced
	re.announced = nil
	for _, set := range re.sets {
		if !re.term.Catalog().Active || slices.Contains(set.spread, false) {
			continue
		}
		if re.announced = append(re.announced, set.key); !slices.Contains(before, set.key) {
			re.term.Event(&pb.Event{Kind: "remembered", Detail: fmt.Sprintf("set-up %d of the job is held in two domains", set.key.Ordinal+1)})
		}
	}
}

// Orders returns what all nodes are told, or nil.
func (re *Recaller) Orders() *pb.MemoOrders { return re.orders }

// Fetches returns the memos that n is to read from others.
func (re *Recaller) Fetches(n *fleet.Node) []*pb.MemoFetch { return notesOf(n).fetches }

// checkOneRun drops the memos of a launch whose programs have set up on different nodes. A node sees for itself when it has had two.
func (re *Recaller) checkOneRun() {
	var first uint64
	for _, n := range re.fleet.All() {
		if r := notesOf(n).report; r.GetLaunch() == re.launch && re.launch != 0 {
			if first != 0 && r.Run != first {
				re.raiseFloor(re.launch + 1)
			}
			first = r.Run
		}
	}
}
