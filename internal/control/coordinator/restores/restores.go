// Package restores chooses one checkpoint for all of a run's ranks, and gives each restore its verdict.
package restores

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/attempts"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/inspect"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// Restores is the current run's rounds.
type Restores struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	copies    *copies.Copies
	confirmer *confirm.Confirmer
	runs      *runs.Runs
	tasks     *tasks.Tasks
	inspector *inspect.Inspector
	attempts  *attempts.Attempts

	rounds   map[uint64]*round
	restores term.Motion
	ahead    readAhead
	first    firstRestore
	reachState
}

// New returns the Restores of a new leader.
func New(
	tm *term.Term, fl *fleet.Fleet, cp *copies.Copies, wi *confirm.Confirmer,
	ru *runs.Runs, ts *tasks.Tasks, in *inspect.Inspector, at *attempts.Attempts,
) *Restores {
	rs := &Restores{
		cat: tm.Catalog(), term: tm, fleet: fl, copies: cp, confirmer: wi,
		runs: ru, tasks: ts, inspector: in, attempts: at,
	}
	rs.term.ForEachRun(func() { rs.rounds, rs.restores, rs.first = map[uint64]*round{}, term.Motion{}, firstRestore{} })
	return rs
}

// Progress returns that of the run's restores.
func (rs *Restores) Progress() term.Motion { return rs.restores }

// round is the leader's own knowledge of one choice and its restore.
type round struct {
	asked   time.Time
	chosen  time.Time
	broken  time.Time // since when the chosen checkpoint has not been whole
	waiting time.Time // since when a restored rank has waited for ranks that have not joined
	joined  bool      // every rank has asked for it
	cramped bool      // an event has said that a node lacks room
	owners  []int32   // rank to bundle, in the chosen checkpoint
	read    term.Motion
	coming  int64 // the bytes that its ranks did not have yet in the last step, and that were on the nodes
	trials  trials
	deaf    []*fleet.Node // readers that have failed a trial which another node passed

	resharding resharding
}

// tally is one round as the nodes report it now.
type tally struct {
	restored     uint32
	tiers        *pb.TierBytes
	arriving     int64
	failure      *pb.RoundReport
	failedOn     *fleet.Node
	allFailed    []suspect
	cramped      []cramped
	entered      int    // ranks on the nodes that are in it
	told, untold uint32 // see pb.RoundReport
	wished       bool   // some rank asks for other blocks than it saved
	stale        bool   // a node entered it under an earlier epoch's choice
}

// Step picks a checkpoint for each new round, and gives each restore its verdict.
func (rs *Restores) Step(room Room) {
	defer rs.stepReadAhead()
	run := rs.cat.Running()
	if run == nil {
		return
	}
	tallies := rs.tallyRounds(run)
	maps.DeleteFunc(rs.rounds, func(number uint64, _ *round) bool { return tallies[number] == nil })
	for _, number := range slices.Sorted(maps.Keys(tallies)) {
		r := rs.rounds[number]
		if r == nil {
			r = &round{asked: rs.term.Now(), chosen: rs.term.Now()}
			rs.rounds[number] = r
		}
		choice := rs.cat.Round(number).GetChoice()
		r.joined = r.joined || tallies[number].told+tallies[number].untold >= run.Size
		switch t := tallies[number]; {
		case choice.GetRestored() || choice.GetError() != "":
			r.owners = nil
		case t.stale || overtaken(run, number):
			rs.fail(&pb.Choice{Round: number}, errcode.New(errcode.Unreachable, "the cluster restarted during this restore; probe again"))
		case choice == nil:
			rs.choose(run, number, r)
		case choice.Id != 0:
			rs.stepReshard(run, choice, &r.resharding)
			rs.followRestore(r, t)
			rs.followFirst(number, r, t)
			rs.watchRestore(run, choice, r, t, room)
		}
	}
}

// overtaken reports whether other ranks have left a round that an earlier epoch
// failed. Those still in it would wait for them in vain.
func overtaken(run *pb.Run, number uint64) bool {
	return run.Origin != run.Number && slices.ContainsFunc(run.Rounds, func(r *pb.Round) bool {
		return r.Choice.Round > number && catalog.CallsBefore(r.Choice.Round) == catalog.CallsBefore(number)
	})
}

func (rs *Restores) tallyRounds(run *pb.Run) map[uint64]*tally {
	tallies := map[uint64]*tally{}
	for _, p := range rs.runs.Parts() {
		for _, r := range p.Rounds {
			t := tallies[r.Round]
			if t == nil {
				t = &tally{tiers: &pb.TierBytes{}}
				tallies[r.Round] = t
			}
			t.restored += r.Restored
			t.told, t.untold, t.wished = t.told+r.Told, t.untold+r.Untold, t.wished || r.Wish != nil
			t.entered += ranks.Count(p.Ranks)
			t.stale = t.stale || p.Number != 0 && p.Number != run.Number
			t.tiers.AddOrigins(r)
			t.arriving += r.Arriving
			if r.NoRoom != "" {
				t.cramped = append(t.cramped, cramped{p.Node, r.NoRoom})
			}
			if r.Error != "" {
				t.allFailed = append(t.allFailed, suspect{p.Node, r.UnreachedBundle})
			}
			if r.Error != "" && (t.failure == nil || r.CorruptBundle != 0) {
				t.failure, t.failedOn = r, p.Node
			}
		}
	}
	return tallies
}

// choose makes a round's choice, unless it is right to wait.
func (rs *Restores) choose(run *pb.Run, number uint64, r *round) {
	choice := &pb.Choice{Round: number}
	if len(run.Rounds) > 0 && number < run.Rounds[0].Choice.Round {
		rs.fail(choice, errcode.New(errcode.Invalid, "this rank is several restores behind the others; every rank must make the same calls"))
		return
	}
	// The run's own earlier calls come first, so that it can restore what it has just taken.
	calls := catalog.CallsBefore(number)
	unsaved := slices.ContainsFunc(rs.cat.Checkpoints, func(k *pb.Checkpoint) bool { return !k.Saved() })
	if unsaved && rs.term.Still(rs.attempts.Progress(), r.asked) < rs.term.RestoreWait() || len(rs.attempts.Open()) > 0 && rs.attempts.Open()[0].Seq() <= calls {
		return
	}
	if !rs.cat.Recalled || rs.fleet.BehindNodes() || rs.cat.RollingBack() || rs.inspector.Reconsidering(r.asked) {
		return
	}
	if run.Branches {
		rs.chooseAgain(run, choice, r)
		return
	}
	whole := rs.inReach(run, r)
	if whole == nil {
		if err := rs.deafReaders(r); err != nil {
			rs.fail(choice, err)
		}
		return
	}
	chosen, passed := rs.cat.Choose(whole)
	probed := r.asked
	if number == 0 {
		probed = term.Earliest(probed, rs.runs.Active()) // it may have waited for the same nodes already, in order to begin
	}
	_, foreign := rs.cat.History().Fork(rs.copies.Whole)
	passed = append(passed, foreign...)
	if len(passed) > 0 && rs.fleet.WorthWaiting(passed[0], chosen, probed) {
		return
	}
	if rs.awaitsHolders(chosen) {
		return
	}
	// Absent nodes may keep the only records of an earlier epoch's last checkpoints.
	inherited := rs.cat.JobHasSaved() && rs.cat.Inherited(chosen.GetRecord().GetId())
	began := rs.runs.Active()
	if run.Origin != run.Number {
		began = rs.term.RunBegun()
	}
	if inherited && (rs.fleet.RecordHoldersAlive(began) || rs.fleet.AwaitsNodes() && !rs.fleet.Recovering() && rs.term.Since(began) < rs.term.RestoreWait()) {
		return
	}
	if err := rs.cat.History().Undecided(rs.copies.Whole); err != nil {
		rs.fail(choice, err)
		return
	}
	if chosen == nil && rs.cat.JobHasSaved() {
		rs.fail(choice, rs.NothingToRestore(passed))
		return
	}
	if chosen != nil {
		if err := fitsRun(chosen.Record, run); err != nil {
			rs.fail(choice, err)
			return
		}
		choice.Id, choice.Step = chosen.Record.Id, chosen.Record.Step
		choice.Note = strings.Join(append(rs.explainLost(chosen), rs.explainPassed(passed)...), "; ")
		if len(passed) > 0 { // the read may be long
			rs.term.Event(&pb.Event{Kind: "fall-back", Id: choice.Id, Step: choice.Step, Detail: choice.Note})
		}
	}
	r.chosen = rs.term.Now()
	rs.noteChoice(number, r)
	rs.term.Log(&pb.Entry{Op: &pb.Entry_Choose{Choose: choice}})
	rs.confirmer.NeedConfirmation()
}

// Fork returns what the operator must choose before any restore.
func (rs *Restores) Fork() string {
	if err := rs.cat.History().Undecided(rs.copies.Whole); err != nil && rs.cat.Recalled && !rs.cat.RollingBack() {
		return err.Error()
	}
	return ""
}

// chooseAgain answers a run that has restored, and has committed nothing since. A program may
// restore its state in several steps, so it gets the same checkpoint or none.
func (rs *Restores) chooseAgain(run *pb.Run, choice *pb.Choice, r *round) {
	const next = "another could mix with what this run has restored; launch the job again"
	switch k := rs.cat.Find(run.Restored); {
	case run.Restored < rs.cat.Next.Floor:
		rs.fail(choice, errcode.New(errcode.Unreachable, "a newer checkpoint than %d has come back, but %s", run.Restored, next))
	case k != nil && rs.copies.Whole(k):
		choice.Id, choice.Step, choice.Note, r.chosen = run.Restored, k.Record.Step, run.Verdict.Note, rs.term.Now()
		rs.term.Log(&pb.Entry{Op: &pb.Entry_Choose{Choose: choice}})
		rs.confirmer.NeedConfirmation()
	case k.Lost() || rs.fleet.WaitedSince(r.asked):
		rs.fail(choice, errcode.New(errcode.Unreachable, "checkpoint %d can no longer be read, and %s", run.Restored, next))
	}
}

// explainLost tells of the newer checkpoints that were no candidates.
func (rs *Restores) explainLost(chosen *pb.Checkpoint) (notes []string) {
	for _, k := range slices.Backward(rs.cat.Checkpoints) {
		if k.Record.Id > chosen.Record.Id && k.Saved() && k.Lost() && !k.PassedOver {
			notes = append(notes, fmt.Sprintf("checkpoint %d (step %d) is lost", k.Record.Id, k.Record.Step))
		}
	}
	return notes
}

func (rs *Restores) explainPassed(passed []*pb.Checkpoint) []string {
	var notes []string
	for _, k := range passed {
		notes = append(notes, explainMissing(k, cmp.Or(rs.copies.HealthOf(k).Unreachable(), rs.cutOff[k.Record.Id])))
	}
	return notes
}

// NothingToRestore explains why a job that has saved cannot resume.
func (rs *Restores) NothingToRestore(passed []*pb.Checkpoint) error {
	why := strings.Join(rs.explainPassed(passed), "; ")
	if floor := rs.cat.Next.Floor; floor != 0 && !slices.Contains(passed, rs.cat.Find(floor)) {
		why = strings.TrimPrefix(fmt.Sprintf("%s; checkpoint %d, the newest that was durable, is lost or was passed over, and nothing older is taken unasked", why, floor), "; ")
		if rs.cat.Find(floor).Lost() {
			why += "; it is found again if its files, or the nodes that saved it, come back"
		}
	}
	why = cmp.Or(why, "its checkpoints were lost before one became durable")
	const next = "go back with `kedge rollback ID` (see `kedge list`), or start over with `kedge reset`"
	if absent := rs.fleet.Absent(); len(absent) > 0 {
		return errcode.New(errcode.Unreachable, "job %q has saved, but cannot be restored now: %s. Bring back %s, %s", rs.cat.Next.Job, why, fleet.Names(absent), next)
	}
	// Not errcode.Lost, after which programs try again.
	return errcode.New(errcode.Unreachable, "job %q has saved, but cannot be restored: %s. You can %s", rs.cat.Next.Job, why, next)
}

func (rs *Restores) watchRestore(run *pb.Run, choice *pb.Choice, r *round, t *tally, room Room) {
	k := rs.cat.Find(choice.Id)
	switch barred, verdict := rs.overtake(run, r, t); {
	case barred && t.failure == nil:
		if verdict != nil {
			rs.fail(choice, verdict)
		}
		return
	case t.failure != nil:
		code := errcode.Code(t.failure.ErrorCode)
		if code == errcode.Unreachable {
			rs.doubtsReach, rs.suspects = true, append(rs.suspects, t.allFailed...)
		}
		if code == errcode.NoRoom {
			room.NoteFailedRestore(t.failedOn)
		}
		if t.failure.CorruptBundle != 0 {
			// A reader that blames no file in the store has had old orders, which named none.
			if i := copies.PositionOf(k, t.failure.CorruptBundle); i < 0 || !copies.Written(k, i) || catalog.IsBad(k, i) {
				rs.copies.NoteRotten(k, t.failure.CorruptBundle, r.chosen)
			}
			code = errcode.Lost
		}
		rs.fail(choice, errcode.New(cmp.Or(code, errcode.System), "%s (on %s)", t.failure.Error, t.failedOn.Name()))
		return
	case t.restored >= run.Size:
		verdict := proto.CloneOf(choice)
		verdict.Restored, verdict.Dropped = true, rs.droppedBlock(choice.Round)
		rs.noteResharded(run, verdict)
		rs.term.Log(&pb.Entry{Op: &pb.Entry_Choose{Choose: verdict}})
		rs.term.Event(&pb.Event{Kind: "restore", Id: choice.Id, Step: choice.Step, Detail: verdict.Note, TookMs: rs.term.Since(r.asked).Milliseconds(), Tiers: t.tiers})
		return
	case k == nil || k.Lost():
		rs.fail(choice, errcode.New(errcode.Lost, "checkpoint %d was lost or collected after the probe; probe again", choice.Id))
		return
	}
	// A reader that has found a bad file in the store is about to say so itself, with the error after which programs try again.
	if rs.copies.Whole(k) {
		r.broken = time.Time{}
	} else if r.broken = term.Earliest(r.broken, rs.term.Now()); rs.copies.Lost(k) && len(k.Health.Bad) == 0 || rs.term.Since(r.broken) > rs.term.RestoreWait() && !rs.fleet.AwaitsLossy(r.broken) {
		rs.fail(choice, errcode.New(errcode.Unreachable, "%s any more; probe again", rs.explainPassed([]*pb.Checkpoint{k})[0]))
		return
	}
	if err := rs.awaitRoom(choice, r, t.cramped, room); err != nil {
		rs.fail(choice, err)
	} else if t.restored > 0 {
		if err := rs.missingRanks(run, choice.Round, r, t); err != nil {
			rs.fail(choice, err)
		}
	}
}

// droppedBlock reports whether a rank lacks a saved block of an array that some rank has restored in this round.
// An array that no rank has may be left for a later restore.
func (rs *Restores) droppedBlock(round uint64) bool {
	seen := map[uint64]bool{}
	for _, p := range rs.runs.Parts() {
		for _, r := range p.Rounds {
			if r.Round != round {
				continue
			}
			for _, array := range r.Arrays {
				if seen[array] = true; seen[array^1] {
					return true
				}
			}
		}
	}
	return false
}

// missingRanks returns an error if the ranks that have their bytes wait in vain.
func (rs *Restores) missingRanks(run *pb.Run, number uint64, r *round, t *tally) error {
	for _, p := range rs.runs.Parts() {
		if int(p.Connected) < ranks.Count(p.Ranks) {
			return errcode.New(errcode.Unreachable, "a rank on %s left before the restore was complete; launch the job again", p.Node.Name())
		}
	}
	// Ranks come to their first restore after a set-up of any length. One that has gone on to a checkpoint will not come.
	settingUp := number == 0 && rs.runs.ConnectedRanks() >= run.Size && len(rs.attempts.Open()) == 0
	if t.entered >= int(run.Size) || settingUp {
		r.waiting = time.Time{}
		return nil
	}
	limit := rs.term.AttemptDeadline()
	if len(rs.runs.Absent()) > 0 {
		limit = rs.term.RestoreWait()
	}
	if r.waiting = term.Earliest(r.waiting, rs.term.Now()); rs.term.Still(r.read, r.waiting) > limit {
		return errcode.New(errcode.Timeout, "only %d of %d ranks have joined this restore in %v; check that all of them started with the same run ID, and make the same calls", t.entered, run.Size, limit)
	}
	return nil
}

func (rs *Restores) fail(choice *pb.Choice, err error) {
	verdict := proto.CloneOf(choice)
	verdict.Error, verdict.ErrorCode = err.Error(), int32(errcode.CodeOf(err))
	rs.term.Log(&pb.Entry{Op: &pb.Entry_Choose{Choose: verdict}})
	rs.confirmer.NeedConfirmation()
	kind := "restore-failed"
	if errcode.CodeOf(err) == errcode.Overtaken {
		kind = "overtaken"
	}
	rs.term.Event(&pb.Event{Kind: kind, Id: choice.Id, Step: choice.Step, Detail: verdict.Error})
}

// UnderWay reports whether ranks may be reading a chosen checkpoint.
func (rs *Restores) UnderWay() bool {
	for number, r := range rs.rounds {
		if rs.reading(rs.cat.Round(number).GetChoice(), r) && rs.runs.ConnectedRanks() > 0 {
			return true
		}
	}
	return false
}

// ChoiceFor returns a round's choice with the sources of one node's ranks, or
// nil if it is not among those that may be told.
func (rs *Restores) ChoiceFor(n *fleet.Node, told []*pb.Choice, number uint64, spans []*pb.Span) *pb.Choice {
	i := slices.IndexFunc(told, func(choice *pb.Choice) bool { return choice.Round == number })
	if i < 0 {
		return nil
	}
	choice, r := told[i], rs.rounds[number]
	k := rs.cat.Find(choice.Id)
	if k == nil || r == nil || choice.Restored || choice.Error != "" {
		return choice
	}
	choice = proto.CloneOf(choice)
	if choice.Route = rs.routeFor(n, k, &r.resharding); k.Record.Size != rs.cat.Run.Size {
		return choice
	}
	if r.owners == nil {
		r.owners, _ = ranks.Owners(k.Record.Bundles, k.Record.Size) // checked at the commit
	}
	for _, position := range PositionsOf(r.owners, spans) {
		choice.Sources = append(choice.Sources, rs.copies.Source(k, position))
	}
	return choice
}

// PositionsOf returns the bundles that hold the given ranks.
func PositionsOf(owners []int32, spans []*pb.Span) []int {
	var positions []int
	for rank := range ranks.All(spans) {
		if int(rank) < len(owners) && (len(positions) == 0 || positions[len(positions)-1] != int(owners[rank])) {
			positions = append(positions, int(owners[rank]))
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// Choosing reports whether ranks wait to hear which checkpoint to restore.
func (rs *Restores) Choosing() bool {
	for number := range rs.rounds {
		if rs.cat.Round(number) == nil {
			return true
		}
	}
	return false
}
