// Package commands carries out operators' requests.
package commands

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/attempts"
	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/handover"
	"halyard.example/kedge/internal/control/coordinator/inspect"
	"halyard.example/kedge/internal/control/coordinator/keepers"
	"halyard.example/kedge/internal/control/coordinator/restores"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/status"
	"halyard.example/kedge/internal/control/coordinator/storework"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
)

// describedPerStep bounds a step in which many ask for the status. The rest wait for the next, but `kedge run` goes before them.
const describedPerStep = 8192

// poll returns a command's answer, or nil while it is not finished.
type poll func() *pb.Answer

type request struct {
	id               uint64
	command          *pb.Command
	poll             poll
	version          uint64 // must be confirmed before the answer goes out
	asked            time.Time
	turn             term.Turn
	draining         uint64
	verification     *inspect.Verification
	records          []uint64 // the checkpoints whose bundles it needs
	pinsFound        uint32   // in the store
	bytes, bytesDone int64    // that it verifies, apart from the verification in hand
}

// Desk has the requests that wait for their answers.
type Desk struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	copies    *copies.Copies
	confirmer *confirm.Confirmer
	runs      *runs.Runs
	tasks     *tasks.Tasks
	inspector *inspect.Inspector
	work      *storework.Work
	attempts  *attempts.Attempts
	restores  *restores.Restores
	collector *collect.Collector
	keepers   *keepers.Keepers
	handover  *handover.Handover
	reporter  *status.Reporter

	requests        []*request
	described       int         // nodes and checkpoints, in this step's statuses
	supervised      time.Time   // when a `kedge run` last asked for the status
	failuresInARow  uint32      // as that one has said
	blames          []*pb.Blame // likewise
	haltUnixMs      int64
	heardHaltUnixMs int64
	relaunchUnixMs  int64
	requeuer        string // the `kedge run` that has had its last look for a halt, until another comes
	ending          bool   // the last drain is over, and no run has begun since
	windUp          windUp
}

// New returns the Desk of a new leader.
func New(
	tm *term.Term, fl *fleet.Fleet, cp *copies.Copies, wi *confirm.Confirmer, ru *runs.Runs, ts *tasks.Tasks,
	in *inspect.Inspector, wk *storework.Work, at *attempts.Attempts, rs *restores.Restores, co *collect.Collector, ke *keepers.Keepers, ha *handover.Handover, rp *status.Reporter,
) *Desk {
	d := &Desk{
		cat: tm.Catalog(), term: tm, fleet: fl, copies: cp, confirmer: wi, runs: ru, tasks: ts,
		inspector: in, work: wk, attempts: at, restores: rs, collector: co, keepers: ke, handover: ha, reporter: rp,
	}
	for _, e := range d.cat.Events {
		d.heedHalt(e)
		d.heedRequeue(e)
		d.heedRelaunch(e)
		d.heedEnding(e)
	}
	tm.Watch(func(entry *pb.Entry) { d.heedEnding(entry.GetEvent()) })
	return d
}

// Take starts a request.
func (d *Desk) Take(id uint64, command *pb.Command) {
	d.requests = append(d.requests, &request{id: id, command: command})
}

// Cancel forgets a request.
func (d *Desk) Cancel(id uint64) { d.dismiss(func(r *request) bool { return r.id == id }) }

func (d *Desk) dismiss(over func(*request) bool) {
	var open []*request
	for _, r := range d.requests {
		if over(r) {
			d.inspector.Close(r.verification)
		} else {
			open = append(open, r)
		}
	}
	d.requests = open
}

// Step moves the requests on, and returns the answers that are ready.
func (d *Desk) Step() map[uint64]*pb.Answer {
	answers := map[uint64]*pb.Answer{}
	d.described = 0
	d.dismiss(func(r *request) bool {
		answer := d.stepRequest(r)
		if answer != nil {
			answers[r.id] = answer
		}
		return answer != nil
	})
	d.stepWindUp(len(answers) > 0)
	return answers
}

// AnyRequest reports whether any request is open.
func (d *Desk) AnyRequest() bool { return len(d.requests) > 0 }

// DrainWishes returns the drains that requests wait for.
func (d *Desk) DrainWishes() (wishes []storework.Wish) {
	for _, r := range d.requests {
		if r.draining != 0 {
			wishes = append(wishes, storework.Wish{ID: r.draining, Wait: r.command.Wait})
		}
	}
	return wishes
}

// RecordWishes returns the checkpoints whose bundles requests need.
func (d *Desk) RecordWishes() (ids []uint64) {
	for _, r := range d.requests {
		ids = append(ids, r.records...)
	}
	return ids
}

// awaitsRecord has k's record at hand for r, and reports whether that has yet to be read. k may be nil.
func (d *Desk) awaitsRecord(r *request, k *pb.Checkpoint) bool {
	if k != nil && !slices.Contains(r.records, k.Record.Id) {
		r.records = []uint64{k.Record.Id}
		d.term.StepAgain()
	}
	return k.Summarized() && !k.Lost()
}

// fullStatus adds what only the requests know.
func (d *Desk) fullStatus(brief bool) *pb.Status {
	s := d.reporter.Status(brief)
	s.HaltUnixMs, s.HeardHaltUnixMs, s.Halts = d.haltUnixMs, d.heardHaltUnixMs, d.cat.Next.Halts
	s.RelaunchUnixMs, s.StoreUpkeepBytes = d.relaunchUnixMs, d.tasks.Upkeep().Bytes()
	if n := len(s.Checkpoints); n > 0 && s.Checkpoints[n-1].State != pb.StateLost {
		r := d.cat.Find(s.Checkpoints[n-1].Id).GetRecord()
		s.NewestCall = &pb.LastCall{Run: r.GetRunId(), Seq: r.GetSeq()}
	}
	if s.Supervised = d.term.Since(d.supervised) < supervisedFor; s.Supervised {
		s.FailuresInARow, s.Blames = d.failuresInARow, d.blames
	}
	s.UnsupervisedMs = d.unsupervised().Milliseconds()
	d.handover.Describe(s, d.supervised)
	s.Keepers, s.ShrinkPrice = d.keepers.Status(), d.keepers.Price()
	for _, r := range d.requests {
		s.PinsFound = max(s.PinsFound, r.pinsFound)
		s.VerifyBytes, s.VerifyBytesDone = s.VerifyBytes+r.bytes, s.VerifyBytesDone+r.bytesDone
		if v := r.verification; v != nil {
			s.VerifyBytes, s.VerifyBytesDone = s.VerifyBytes+v.Bytes(), s.VerifyBytesDone+v.BytesDone()
		}
	}
	return s
}

func (d *Desk) stepRequest(r *request) *pb.Answer {
	r.asked = term.Earliest(r.asked, d.term.Now())
	switch verb := r.command.Verb; {
	case d.term.Config().Heir && !d.fleet.Gathered():
		return nil // a status would show them as down
	case verb == pb.Command_STATUS:
		if r.command.Supervising {
			d.hearLauncher(r.command.Launcher)
		} else if d.described >= describedPerStep {
			d.term.StepAgain()
			return nil
		}
		if r.turn.Waits(d.term) {
			return nil
		}
		d.described += len(d.fleet.All()) + len(d.cat.Checkpoints)
		return &pb.Answer{Status: d.fullStatus(r.command.Brief)}
	case verb == pb.Command_GIVE_UP:
		d.fleet.GiveUpNodes(r.command)
		return &pb.Answer{}
	case verb == pb.Command_TAKE_OVER:
		return verdict(d.handover.Offer(r.command))
	case verb == pb.Command_FORGO || verb == pb.Command_GIVE_BACK:
		d.handover.NoteLeaving(r.command)
		return verdict(nil)
	case d.cat.Cession != nil && r.poll == nil && verb != pb.Command_HAND_OVER:
		return nil // it is for the next epoch
	case !d.cat.Recalled && (verb == pb.Command_RECOVER || d.haltsLeftOvers(r.command)):
		d.fleet.StartRecovery()
		d.term.StepAgain()
		return nil
	case !d.cat.Active && d.term.Since(d.term.Started()) > d.term.RestoreWait():
		return failure(errcode.New(errcode.Unreachable, "the cluster cannot serve yet: %s", d.fleet.Blocker()))
	case !d.cat.Recalled, d.fleet.Behind(), !d.fleet.Gathered() && needsAllNodes(verb):
		return nil
	case r.poll == nil && (d.runs.AwaitsJudgement(r.command.RunId) || verb == pb.Command_ROLLBACK && d.attempts.SavingPin(r.asked)):
		return nil
	case r.poll == nil && d.mayMeanUnread(r.command) && d.inspector.Rereading():
		return nil
	}
	if r.poll == nil && r.command.Verb == pb.Command_ROLLBACK {
		if source, _ := d.cat.Named(r.command, d.reach()); d.awaitsRecord(r, source) {
			return nil
		}
	}
	if r.poll == nil {
		// The barrier proves that this is still the leader, and the confirmation that its epoch stands.
		d.term.Log(&pb.Entry{Op: &pb.Entry_Barrier{Barrier: true}})
		var err error
		if r.poll, err = d.start(r); err != nil {
			r.poll = answer(failure(err))
		}
		d.confirmer.NeedConfirmation()
		r.version = d.cat.Version
		d.term.StepAgain()
	}
	if r.version > d.confirmer.Confirmed() {
		return nil
	}
	return r.poll()
}

// mayMeanUnread reports whether a command's answer could change once an unread manifest is read. An unpin by ID needs none.
func (d *Desk) mayMeanUnread(command *pb.Command) bool {
	switch command.Verb {
	case pb.Command_LIST:
		return command.Wait
	case pb.Command_PIN, pb.Command_ROLLBACK:
		k := d.cat.Find(command.Id)
		return command.Step != nil || k != nil && catalog.Unread(k)
	}
	return false
}

func needsAllNodes(verb pb.Command_Verb) bool {
	return verb != pb.Command_STAGE && verb != pb.Command_HALT && verb != pb.Command_REQUEUE
}

func failure(err error) *pb.Answer {
	return &pb.Answer{Error: err.Error(), ErrorCode: int32(errcode.CodeOf(err))}
}

func verdict(err error) *pb.Answer {
	if err != nil {
		return failure(err)
	}
	return &pb.Answer{}
}

func answer(a *pb.Answer) poll { return func() *pb.Answer { return a } }

// list can hold ranks back while another of them takes the job back, so that their own limit on that wait need not cover a drain.
func (d *Desk) list(r *request) poll {
	return func() *pb.Answer {
		draining := d.work.DrainError() == "" && d.term.Since(d.work.DrainMoved()) < d.term.AttemptDeadline()
		if r.command.AfterRollback && d.cat.RollingBack() && draining {
			return nil
		}
		return &pb.Answer{Checkpoints: d.reporter.List()}
	}
}

func (d *Desk) start(r *request) (poll, error) {
	command := r.command
	switch command.Verb {
	case pb.Command_LIST:
		return d.list(r), nil
	case pb.Command_RECOVER:
		return d.listOnceLookedAt(), nil
	case pb.Command_PLAN_RESTORE:
		return d.plan(command.AssumeDead), nil
	case pb.Command_MARK:
		return d.mark(), nil
	case pb.Command_PIN, pb.Command_UNPIN, pb.Command_ROLLBACK, pb.Command_RESET, pb.Command_KEEP:
		return d.change(command)
	case pb.Command_DRAIN:
		return d.thenEnd(r, d.drain(r)), nil
	case pb.Command_CLEAN:
		return d.clean(r), nil
	case pb.Command_VERIFY:
		return d.verify(r)
	case pb.Command_RELAUNCH:
		return d.relaunch()
	case pb.Command_HALT:
		return d.halt(command.Supervising)
	case pb.Command_REQUEUE:
		return d.requeue(command.From), nil
	case pb.Command_ABANDON:
		d.restores.Abandon(command)
		return answer(&pb.Answer{}), nil
	case pb.Command_STAGE:
		return answer(&pb.Answer{}), d.restores.ReadAhead(command)
	case pb.Command_SHRINK:
		return d.shrink(command.Shrink), nil
	case pb.Command_HAND_OVER:
		step := d.handover.Cede(command)
		return func() *pb.Answer {
			if done, err := step(); done {
				return verdict(err)
			}
			return nil
		}, nil
	}
	return nil, errcode.New(errcode.Invalid, "the leader does not know command %v; use the same release of kedge everywhere", command.Verb)
}

// onceStored answers, with checkpoint id if there is one, when the store log has everything so far. It gives the nodes a moment to hear of its pin.
func (d *Desk) onceStored(id uint64) poll {
	version, stored := d.cat.Version, time.Time{}
	return func() *pb.Answer {
		if !d.cat.Flushed(version) {
			return nil
		} else if stored = term.Earliest(stored, d.term.Now()); !d.confirmer.PinRecorded(id) && d.term.Since(stored) < d.fleet.ReconnectTime() {
			return nil
		}
		return d.describeOne(id)
	}
}

// describeOne answers with checkpoint id, if there is one. It returns nil until that is reportable.
func (d *Desk) describeOne(id uint64) *pb.Answer {
	k := d.cat.Find(id)
	if k == nil {
		return &pb.Answer{}
	}
	if info := d.reporter.Info(k); info != nil {
		return &pb.Answer{Checkpoints: []*pb.CheckpointInfo{info}}
	}
	if catalog.AwaitsLedger(k) && !d.copies.Whole(k) { // it may never be, but it can be unpinned
		return &pb.Answer{}
	}
	return nil
}

func (d *Desk) reach() catalog.Reach {
	return catalog.Reach{Visible: d.confirmer.Visible, Whole: d.copies.Whole, Lost: d.copies.Lost, Asked: d.fleet.AskedRule(), Leads: true, Saving: d.attempts.SavingPins()}
}

// change carries out a pin, an unpin, a rollback, a reset or a change of the rule.
func (d *Desk) change(command *pb.Command) (poll, error) {
	if command.RunId != "" && d.cat.Ended(command.RunId) && d.cat.RollbackOf(command) == 0 {
		return nil, d.runs.Refusal(command.RunId, "", 0)
	}
	if err := d.cat.History().Undecided(d.copies.Whole); err != nil && command.RunId != "" && command.Verb == pb.Command_ROLLBACK {
		return nil, err // a program cannot choose for the operator
	}
	change, err := d.cat.Decide(command, d.reach())
	if err != nil {
		return nil, err
	}
	if err := d.refuseLatePins(change); err != nil {
		return nil, err
	}
	if change.EndsRun {
		d.runs.EndCurrent()
	}
	d.term.Apply(change)
	if command.Verb == pb.Command_ROLLBACK {
		return d.onceRolledBack(change.ID), nil
	}
	return d.onceStored(change.ID), nil
}

// listOnceLookedAt answers with the checkpoints, when the files of those that are durable so far have been looked for.
func (d *Desk) listOnceLookedAt() poll {
	asked, newest := d.term.Now(), d.cat.LastId
	return func() *pb.Answer {
		looked := true
		for _, k := range d.cat.Checkpoints {
			if k.Record.Id <= newest && catalog.Secure(k) && !d.work.LookedAt(k, asked) {
				looked = false
			}
		}
		if !looked && d.term.StoreError() == "" {
			return nil
		}
		return &pb.Answer{Checkpoints: d.reporter.List()}
	}
}
