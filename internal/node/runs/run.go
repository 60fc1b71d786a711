package runs

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
)

const (
	// rememberedAttempts is how many outcomes, and skips unknown to the leader, a run keeps.
	rememberedAttempts = 256
)

// run is this node's part of one launch of the job.
type run struct {
	host    *Host
	id, job string
	size    uint32
	number  uint64
	serial  uint64        // among this node's runs
	orders  *pb.RunOrders // the last
	refused error
	unsafe  error // why the leader will not let its checkpoints push out saved work
	// misdescribed is why the last checkpoint's blocks were refused, until a rank has been told.
	misdescribed error

	ranks    map[uint32]*rank // each that opened here, by its latest connection
	pids     map[uint32]int   // likewise
	attempts map[uint64]*attempt
	rounds   map[uint64]*round
	outcomes map[uint64]*pb.Outcome
	pins     map[uint64]int64 // the steps of its latest calls with KEDGE_PIN that are not saved, by seq
	status   snapshot.Status
	advice   advice
	label    string // the program's name for call labelSeq
	labelSeq uint64
	savedSeq uint64 // the newest call that this node has seen saved
	question uint64 // the number of the last that a rank asked

	openedAt, activeAt, lastCall, lastAdvice, lastCheckpoint time.Time
}

// Open implements snapshot.Host.
func (host *Host) Open(hello snapshot.Hello, publish func(snapshot.Status)) (snapshot.Rank, error) {
	host.held.Pool.NoteRank(hello.PID)
	lone := hello.Size == 1 && !strings.HasPrefix(hello.Run, rankenv.CommandPrefix) && rankenv.WasToStartRanks(hello.PID)
	launched := rankenv.WasLaunched(hello.PID)
	host.Lock()
	defer host.Unlock()
	if err := host.checkHello(hello, lone); err != nil {
		if launched {
			host.noteRefusal(hello, err)
		}
		return nil, err
	}
	r, known := host.runs[hello.Run]
	if !known {
		r = &run{
			host: host, id: hello.Run, job: hello.Job, size: hello.Size, orders: &pb.RunOrders{}, openedAt: time.Now(), lastCheckpoint: time.Now(),
			ranks: map[uint32]*rank{}, pids: map[uint32]int{},
			attempts: map[uint64]*attempt{}, rounds: map[uint64]*round{}, outcomes: map[uint64]*pb.Outcome{}, pins: map[uint64]int64{},
		}
		host.runs[r.id] = r
		go r.keepOffers()
	}
	r.noteOpening(hello)
	k := &rank{host: host, run: r, id: hello.Rank, connected: true, calls: hello.Calls, publish: publish, ticket: hello.Ticket, seat: host.Sched.Seat(hello.PID), replaces: map[uint64]uint64{}}
	k.numaNode, k.memos = k.seat.NumaNode(), host.memos.Seat(hello)
	if old := r.ranks[k.id]; old != nil {
		k.bytes, k.mode, k.replaces, k.unrestored = old.bytes, old.mode, old.replaces, old.unrestored
		k.calls = old.calls
		if hello.Calls == old.calls {
			k.restores = old.restores
		}
		k.advance(hello.Calls + 1)
	}
	k.behind = hello.Restores - min(hello.Restores, k.restores)
	r.ranks[k.id] = k
	r.number = cmp.Or(r.number, hello.RunNumber)
	r.called(hello.Calls > 0 || hello.RunNumber > 0)
	// The run's other ranks here may have come and gone. The leader sends only orders that have changed.
	if i := slices.IndexFunc(host.Orders.Runs, func(o *pb.RunOrders) bool { return o.Id == r.id }); !known && i >= 0 {
		r.obey(host.Orders.Runs[i])
	}
	host.claim()
	r.review()
	r.publish()
	host.Notify()
	return k, nil
}

func (host *Host) checkHello(h snapshot.Hello, lone bool) error {
	err := arrays.Fits(host.Orders, h.Job, h.Size)
	if strings.HasPrefix(h.Run, rankenv.UnplacedPrefix) {
		err = rankenv.ErrUnplaced
	} else if strings.HasPrefix(h.Run, rankenv.DoubtfulPrefix) {
		err = rankenv.ErrDoubtful
	} else if lone {
		err = rankenv.ErrLone
	}
	if err != nil {
		host.misfit = &pb.Misfit{Run: h.Run, Reason: err.Error()}
		host.Notify()
		return err
	}
	r := host.runs[h.Run]
	if r == nil {
		return nil
	}
	old := r.ranks[h.Rank]
	switch {
	case r.job != h.Job || r.size != h.Size:
		return errcode.New(errcode.Mismatch, "rank %d opened job %q with %d ranks, but others in its run opened %q with %d: pass the same on every rank", h.Rank, h.Job, h.Size, r.job, r.size)
	case old != nil && old.connected:
		return errcode.New(errcode.Invalid, "rank %d of run %q is already open on this node: give each process its own rank, and each launch its own run ID", h.Rank, h.Run)
	case old != nil && h.Calls < old.calls:
		return reusedRun(h.Run)
	}
	return nil
}

func reusedRun(id string) error {
	return errcode.New(errcode.Invalid, "run ID %q was used by an earlier launch: give each launch its own, or leave KEDGE_RUN unset", id)
}

// claim tells the tiers the sizes of the connected ranks.
func (host *Host) claim() {
	claims := map[uint32]tier.Claim{}
	for _, r := range host.runs {
		for _, k := range r.ranks {
			if k.connected {
				claims[k.id] = tier.Claim{Bytes: max(claims[k.id].Bytes, k.bytes), NumaNode: k.numaNode}
			}
		}
	}
	host.held.Claim(claims, int(host.keep()), int(host.saver.Copies()))
}

// called notes a call from a rank. A probe or a checkpoint makes the run active.
func (r *run) called(active bool) {
	r.lastCall = time.Now()
	if active && r.activeAt.IsZero() {
		r.activeAt = r.lastCall
	}
}

// refusing reports whether the run's next checkpoint call is likely to get an error.
func (r *run) refusing() bool { return r.refused != nil || r.unsafe != nil || r.misdescribed != nil }

// review seals or skips the attempts that a rank's coming or going has decided.
func (r *run) review() {
	for _, at := range r.attempts {
		at.Review()
	}
}

// retire forgets a run that has nothing more to say.
func (r *run) retire() {
	closed := 0
	for _, k := range r.ranks {
		if k.connected {
			return
		} else if !k.died {
			closed++
		}
	}
	if len(r.attempts) > 0 || r.host.runs[r.id] != r || closed < len(r.ranks) && time.Since(r.lastCall) < deathNotice {
		return
	}
	r.settleLastCall()
	r.noteEnding()
	r.host.retired = &pb.Retired{Run: r.id, Closed: uint32(closed)}
	delete(r.host.runs, r.id)
	r.host.Notify()
}

func (r *run) obey(orders *pb.RunOrders) {
	r.orders, r.status.RoomBeat = orders, max(r.status.RoomBeat, uint64(orders.RoomBeat))
	if orders.Number != 0 && orders.Number != r.number {
		r.number = orders.Number
		r.host.Notify()
	}
	for _, o := range orders.Outcomes {
		r.learn(o)
	}
	r.mournUnlisted()
	if orders.Refused != "" && r.refused == nil {
		r.refused = errcode.New(codeOr(orders.RefusedCode, errcode.Replaced), "%s", orders.Refused)
	}
	for _, seq := range slices.Sorted(maps.Keys(r.attempts)) {
		i, listed := slices.BinarySearchFunc(orders.Outcomes, seq, func(o *pb.Outcome, seq uint64) int { return cmp.Compare(o.Seq, seq) })
		switch at := r.attempts[seq]; {
		case listed && (orders.Outcomes[i].Id != 0 || orders.Outcomes[i].Skip != nil):
			at.settle(orders.Outcomes[i])
		case r.refused != nil:
			at.settle(&pb.Outcome{Seq: seq, Step: at.step, Skip: &pb.Skip{Cause: "replaced", Detail: orders.Refused}})
		case !listed && seq <= orders.SettledSeq:
			at.settle(r.outcome(seq))
		}
	}
	for _, rd := range r.rounds {
		rd.obey()
	}
	r.answerQuestions()
	r.wakeRestores()
	r.forget()
	r.retire()
}

func codeOr(code int32, otherwise errcode.Code) errcode.Code {
	return cmp.Or(errcode.Code(code), otherwise)
}

// learn records an outcome. Once saved, an attempt stays saved.
func (r *run) learn(o *pb.Outcome) {
	known := r.outcomes[o.Seq]
	info := snapshot.Info{ID: o.Id, Step: o.Step}
	if at := r.attempts[o.Seq]; at != nil && at.pin && o.Skip != nil {
		o = &pb.Outcome{Seq: o.Seq, Step: o.Step, Skip: o.Skip.Of(true)}
	}
	switch {
	case o.Id != 0:
		r.outcomes[o.Seq] = o
		delete(r.pins, o.Seq)
		r.status.SavedSeq = max(r.status.SavedSeq, o.Seq)
		if o.Id > r.status.Saved.ID {
			r.status.Saved, r.unsafe = info, nil
			r.advice.noteSaved(o.Seq)
		}
		if o.Durable && o.Id > r.status.Durable.ID {
			r.status.Durable = info
		} else if !o.Durable && o.Id == r.status.Durable.ID { // the store has lost a file of it
			r.status.Durable = r.newestDurable()
		}
	case o.Skip != nil && known == nil:
		r.outcomes[o.Seq] = o
		r.status.Skips++
		r.status.SkippedSeq = max(r.status.SkippedSeq, o.Seq)
		r.status.SkipReason = o.Skip.Detail
		switch o.Skip.Cause {
		case "unrestored":
			r.unsafe = errcode.New(errcode.Unsafe, "%s", o.Skip.Reason())
		case "layout":
			r.misdescribed = errcode.New(errcode.Invalid, "%s", o.Skip.Reason())
		}
	}
}

// newestDurable goes by the latest orders alone.
func (r *run) newestDurable() (newest snapshot.Info) {
	for _, o := range r.orders.Outcomes {
		if o.Durable {
			newest = snapshot.Info{ID: o.Id, Step: o.Step}
		}
	}
	return newest
}

// mournUnlisted ends the wait for the drain of a rank's last checkpoint, if the leader has
// settled it without listing it: a new epoch found no record of it, or it was collected.
func (r *run) mournUnlisted() {
	for _, k := range r.ranks {
		o := r.outcomes[k.calls]
		if o.GetId() == 0 || o.Durable || o.Gone || o.Seq > r.orders.SettledSeq {
			continue
		}
		if !slices.ContainsFunc(r.orders.Outcomes, func(listed *pb.Outcome) bool { return listed.Seq == o.Seq && listed.Id != 0 }) {
			r.outcomes[o.Seq] = &pb.Outcome{Seq: o.Seq, Step: o.Step, Id: o.Id, Gone: true}
		}
	}
}

// outcome returns what became of an attempt, or nil while that is open.
func (r *run) outcome(seq uint64) *pb.Outcome {
	if o := r.outcomes[seq]; o != nil || seq > r.orders.SettledSeq {
		return o
	}
	if slices.ContainsFunc(r.orders.Outcomes, func(o *pb.Outcome) bool { return o.Seq == seq }) {
		return nil
	}
	return &pb.Outcome{Seq: seq, Skip: &pb.Skip{Cause: "deadline", Detail: "the checkpoint was skipped; `kedge status` lists the recent causes"}}
}

// forget drops old outcomes that no rank can ask for, and the leader no longer repeats.
func (r *run) forget() {
	if len(r.outcomes) < 2*rememberedAttempts {
		return
	}
	floor := r.lowSeq() - 1
	if len(r.orders.Outcomes) > 0 {
		floor = min(floor, r.orders.Outcomes[0].Seq)
	}
	maps.DeleteFunc(r.outcomes, func(seq uint64, _ *pb.Outcome) bool { return seq < floor })
}

// lowSeq is the lowest seq that a rank here has yet to call.
func (r *run) lowSeq() uint64 {
	var low, high uint64
	for _, k := range r.ranks {
		high = max(high, k.calls+1)
		if k.connected && (low == 0 || k.calls+1 < low) {
			low = k.calls + 1
		}
	}
	return cmp.Or(low, high)
}

func (r *run) stateBytes() (n int64) {
	for _, k := range r.ranks {
		n += k.bytes
	}
	return n
}

// publish gives each rank the run's status, if that has changed.
func (r *run) publish() {
	s := r.status
	s.RunNumber, s.Stop, s.SettledSeq = r.number, r.orders.Stop, r.orders.SettledSeq
	if interval := cmp.Or(time.Duration(r.host.Orders.IntervalMs)*time.Millisecond, r.host.config.Interval); interval > 0 {
		s.Due = r.lastCheckpoint.Add(interval)
	}
	for _, k := range r.ranks {
		if k.connected && k.published != s {
			k.published = s
			k.publish(s)
		}
	}
	if s.Stop {
		r.advice.give(r.ranks)
	}
}

func (r *run) report() *pb.RunReport {
	report := &pb.RunReport{
		Id: r.id, Job: r.job, Size: r.size, Number: r.number, OpenForMs: time.Since(r.openedAt).Milliseconds(),
		Ranks:  ranks.Spans(slices.Collect(maps.Keys(r.ranks))),
		Active: !r.activeAt.IsZero(), LowSeq: r.lowSeq(), StateBytes: r.stateBytes(),
		IdleMs: time.Since(r.lastCall).Milliseconds(), MissedPins: r.missedPins(), Question: r.question, SavesSinceStop: r.advice.saves,
	}
	if report.Active {
		report.ActiveForMs = time.Since(r.activeAt).Milliseconds()
	}
	modes, now := map[mode]uint32{}, time.Now()
	var dead []uint32
	for _, k := range r.ranks {
		if k.connected {
			report.Connected++
		}
		if k.ticket.Advised() {
			r.lastAdvice = now
		}
		if k.died {
			dead = append(dead, k.id)
		}
		if k.mode.name != "" {
			modes[k.mode]++
		}
		report.DurableSeq = max(report.DurableSeq, k.durableSeq)
		report.Waiting = report.Waiting || !k.awaiting.IsZero() || k.waiting != 0
		report.WaitedMs = max(report.WaitedMs, (k.awaited + now.Sub(cmp.Or(k.awaiting, now))).Milliseconds())
	}
	report.AdvisingMs = max(r.lastAdvice.Sub(r.lastCall), 0).Milliseconds()
	report.Died, report.Dead = uint32(len(dead)), ranks.Spans(dead)
	for m, n := range modes {
		report.Modes = append(report.Modes, &pb.ModeCount{Mode: m.name, Reason: m.why, Ranks: n})
	}
	slices.SortFunc(report.Modes, func(x, y *pb.ModeCount) int {
		return cmp.Or(cmp.Compare(x.Mode, y.Mode), cmp.Compare(x.Reason, y.Reason))
	})
	for _, seq := range slices.Sorted(maps.Keys(r.attempts)) {
		report.Attempts = append(report.Attempts, r.attempts[seq].report()...)
	}
	for _, at := range report.Attempts {
		at.Replaces = r.replaces(at)
		if at.Seq == r.labelSeq {
			at.Label = r.label
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.rounds)) {
		report.Rounds = append(report.Rounds, r.rounds[id].report())
	}
	return report
}

// replaces returns up to which checkpoint every rank of a sealed bundle allows work to be pushed out.
func (r *run) replaces(at *pb.AttemptReport) (least uint64) {
	if at.Bundle == nil {
		return 0
	}
	least = math.MaxUint64
	for id := range ranks.All(at.Bundle.Ranks) {
		least = min(least, r.ranks[id].replaces[at.Seq])
	}
	return least
}
