// Package orders works out what each node is told.
package orders

import (
	"cmp"
	"hash/maphash"
	"reflect"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/attempts"
	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/recall"
	"halyard.example/kedge/internal/control/coordinator/restores"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
)

// Down is a message for one session.
type Down struct {
	Session uint64
	Message *pb.Down
}

// Sender works out the orders. A node's follow from its own affairs, which touch it, and from what all nodes
// share. That is worked out at each step, and compared with the step before.
type Sender struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	roles     *roles.Roles
	copies    *copies.Copies
	confirmer *confirm.Confirmer
	runs      *runs.Runs
	tasks     *tasks.Tasks
	attempts  *attempts.Attempts
	restores  *restores.Restores
	collector *collect.Collector
	recaller  *recall.Recaller

	shared  *sharedOrders
	grounds grounds
	next    int  // the first node that was left for the next step, counted from 1
	spared  bool // the last step had heavy work, and so few orders
	judged  int
	seed    maphash.Seed
	buffer  []byte
	exam    uint64 // as in pb.Launcher
}

// New returns the Sender of a new leader.
func New(
	tm *term.Term, fl *fleet.Fleet, ro *roles.Roles, cp *copies.Copies, wi *confirm.Confirmer,
	ru *runs.Runs, ts *tasks.Tasks, at *attempts.Attempts, rs *restores.Restores, co *collect.Collector, re *recall.Recaller,
) *Sender {
	return &Sender{
		cat: tm.Catalog(), term: tm, fleet: fl, roles: ro, copies: cp, confirmer: wi,
		runs: ru, tasks: ts, attempts: at, restores: rs, collector: co, recaller: re, seed: maphash.MakeSeed(),
	}
}

// mail is what a node was last sent in its session.
type mail struct {
	sent   *pb.Down
	digest uint64 // of that; 0 until it is needed
}

func mailOf(n *fleet.Node) *mail { return fleet.Notes[mail](n) }

// StartAfresh takes in that n has a new session.
func (se *Sender) StartAfresh(n *fleet.Node) { *mailOf(n) = mail{} }

// NoteReport takes in that n has reported.
func (se *Sender) NoteReport(n *fleet.Node, now time.Time) {
	if se.roles.HoldsRecords(n) || mailOf(n).sent == nil || !midSave(n.Up().Report) {
		n.Touch()
	} else {
		n.TouchBy(now.Add(se.fleet.Pace().Lag))
	}
}

// grounds is what orders depend on, beyond sharedOrders. A commit that is not yet saved must
// change neither: it frees nothing, and at scale a round of orders would delay its save.
type grounds struct {
	active bool
	placed time.Time // of partners and record holders

	// For sources in the store.
	dirs map[string]bool // whether each has yet to be searched

	// For keeping records.
	lone int // commits whose records no node may have

	// For refusals.
	endedRuns []string

	// For notices.
	storedNotices, unstoredNotices int
	noticesDue, gapsWait           bool

	// For dropping copies and records.
	dropping collect.Grounds
}

func (se *Sender) findGrounds() grounds {
	g := grounds{
		active: se.cat.Active, placed: se.roles.Placed(), endedRuns: append([]string(nil), se.cat.EndedRuns...),
		storedNotices: len(se.cat.Stored.Gaps) + len(se.cat.Stored.PinnedCalls) + len(se.cat.Stored.MissedPins), unstoredNotices: se.cat.Unstored.Len(), noticesDue: !se.cat.Unwitnessed || se.confirmer.AskingNodes(), gapsWait: se.confirmer.GapsWait(),
		dropping: se.collector.Review(),
	}
	g.dirs = map[string]bool{}
	for _, k := range se.cat.Checkpoints {
		if k.Dir != "" {
			g.dirs[k.Dir] = k.Health.Unsearched
		}
		if se.confirmer.Unkept(k) {
			g.lone++
		}
	}
	return g
}

// Examine passes on the exam that `kedge run` asks for, if any.
func (se *Sender) Examine(serial uint64) { se.exam = cmp.Or(serial, se.exam) }

// turnsPerStep bounds the nodes and their tasks in one step's orders. The other nodes' turn comes in the next, which follows at once.
const turnsPerStep = 2048

// Send sends each node whose orders may have changed its new ones, if they have.
func (se *Sender) Send() (downs []Down) {
	se.copies.Survey() // marks the nodes that have a surplus copy
	shared, grounds := se.shareOrders(), se.findGrounds()
	all := !shared.equal(se.shared) || !reflect.DeepEqual(grounds, se.grounds)
	heard, first, turns := se.fleet.Heard(), max(0, se.next-1), turnsPerStep
	if se.next, se.spared = 0, se.term.Laden() && !se.spared; se.spared {
		turns /= 8
	}
	for i := range heard {
		i = (first + i) % len(heard)
		n := heard[i]
		if !all && !n.Touched(se.term.Now()) && !se.copies.SourceMoved(mailOf(n).sent) {
			continue
		}
		if turns <= 0 && !se.roles.HoldsRecords(n) { // a save waits for those
			se.next = cmp.Or(se.next, i+1)
			se.term.StepAgain()
			n.Touch()
			continue
		}
		turns -= 1 + len(se.tasks.Of(n))
		n.Untouch()
		if down := se.down(n, shared, se.judgeTouched); se.replace(mailOf(n), down) {
			downs = append(downs, Down{n.Session(), down})
		}
	}
	se.shared, se.grounds = shared, grounds
	se.copies.ForgetMoves()
	return downs
}

// replace makes down what was last sent, and reports false if that is no change.
func (se *Sender) replace(m *mail, down *pb.Down) bool {
	if m.sent == nil || settled(down) != settled(m.sent) {
		*m = mail{sent: down}
		return true
	}
	if m.digest == 0 {
		m.digest = se.digest(m.sent)
	}
	digest := se.digest(down)
	if digest == m.digest && (digest != 0 || proto.Equal(down, m.sent)) {
		return false
	}
	*m = mail{down, digest}
	return true
}

// digest takes a fifth of the time of proto.Equal. It is 0 for orders with records, which are large, or with text that is not UTF-8.
func (se *Sender) digest(down *pb.Down) uint64 {
	if len(down.Keep) > 0 {
		return 0
	}
	var err error
	if se.buffer, err = (proto.MarshalOptions{Deterministic: true}).MarshalAppend(se.buffer[:0], down); err != nil {
		return 0
	}
	return maphash.Bytes(se.seed, se.buffer)
}

// settled is what a save changes in every node's orders. To compare the whole of them takes as long as to work them out.
func settled(down *pb.Down) (seq uint64) {
	for _, run := range down.GetOrders().GetRuns() {
		seq = max(seq, run.SettledSeq)
	}
	return seq
}

// Untold returns a node whose orders are out of date for no reason, with what it should have. It is for
// tests, and costs as much as telling every node.
func (se *Sender) Untold() (name string, sent, due *pb.Down) {
	if se.shared == nil || se.attempts.StoreBusy() {
		return "", nil, nil
	}
	for _, n := range se.fleet.Heard() {
		if down := se.down(n, se.shared, se.judgeAll); !n.PutOff() && !proto.Equal(down, mailOf(n).sent) {
			return n.Name(), mailOf(n).sent, down
		}
	}
	return "", nil, nil
}

// midSave reports whether a node waits for nothing but an attempt's outcome, which all
// nodes will be told. Working out its orders at once would only delay that outcome.
func midSave(report *pb.Report) bool {
	runs := report.GetRuns()
	return len(runs) == 1 && runs[0].Number != 0 && len(runs[0].Attempts) > 0 && len(runs[0].Rounds) == 0
}
