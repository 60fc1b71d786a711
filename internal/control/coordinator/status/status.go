// Package status describes the cluster and its checkpoints for operators.
package status

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/attempts"
	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/restores"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/storelog"
	"halyard.example/kedge/internal/control/coordinator/storework"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/coordinator/timekeeper"
	"halyard.example/kedge/internal/control/coordinator/triage"
	"halyard.example/kedge/internal/control/fitness"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// Reporter has no state of its own.
type Reporter struct {
	cat       catalog.Catalog
	term      *term.Term
	fleet     *fleet.Fleet
	roles     *roles.Roles
	copies    *copies.Copies
	confirmer *confirm.Confirmer
	runs      *runs.Runs
	work      *storework.Work
	attempts  *attempts.Attempts
	restores  *restores.Restores
	collector *collect.Collector
	clock     *timekeeper.Clock
	storeLog  *storelog.Writer
	triage    *triage.Triage
}

// New returns the Reporter of a new leader.
func New(
	tm *term.Term, fl *fleet.Fleet, ro *roles.Roles, cp *copies.Copies, wi *confirm.Confirmer,
	ru *runs.Runs, wk *storework.Work, at *attempts.Attempts, rs *restores.Restores, co *collect.Collector,
	tk *timekeeper.Clock, sl *storelog.Writer, tr *triage.Triage,
) *Reporter {
	return &Reporter{
		cat: tm.Catalog(), term: tm, fleet: fl, roles: ro, copies: cp, confirmer: wi,
		runs: ru, work: wk, attempts: at, restores: rs, collector: co, clock: tk, storeLog: sl, triage: tr,
	}
}

func (rp *Reporter) List() []*pb.CheckpointInfo {
	var infos []*pb.CheckpointInfo
	for _, k := range rp.cat.Checkpoints {
		if info := rp.Info(k); info != nil && rp.confirmer.Visible(k) && !rp.outlived(k, info) {
			infos = append(infos, info)
		}
	}
	// A pin that no record matches must be seen, because `kedge drain --wait` fails until it is unpinned.
	for _, id := range rp.cat.Next.Pins {
		if rp.cat.Recalled && rp.cat.Find(id) == nil {
			infos = append(infos, &pb.CheckpointInfo{Id: id, State: pb.StateLost, Pinned: true, PinNote: catalog.PinNote(rp.cat.Next, id)})
		}
	}
	slices.SortStableFunc(infos, func(a, b *pb.CheckpointInfo) int { return cmp.Compare(a.Id, b.Id) })
	return infos
}

// outlived reports whether k is only what is left of a checkpoint that the last saved ones have replaced. A node may bring its record
// back, and retention keeps that until the newer ones' records are in enough domains again. Nobody has lost anything with it.
func (rp *Reporter) outlived(k *pb.Checkpoint, info *pb.CheckpointInfo) bool {
	id, newer := k.Record.Id, 0
	if k.InStore() || !rp.cat.Inherited(id) || rp.copies.Whole(k) || rp.collector.BoundForStore(id) || info.Owed || rp.cat.History().AwaitsPin(k, rp.copies.Whole) {
		return false
	}
	for _, other := range rp.cat.Checkpoints {
		if catalog.Candidate(other, id+1) && !catalog.IsRollback(other) && rp.copies.Whole(other) {
			newer++
		}
	}
	return newer >= rp.cat.Policy().Saves(rp.fleet.Keep(), false)
}

// Info describes k, or returns nil if it is not reportable.
func (rp *Reporter) Info(k *pb.Checkpoint) *pb.CheckpointInfo {
	leave, ok := rp.confirmer.Reportable(k.Record.Id)
	if !ok {
		return nil
	}
	r, h := k.Record, rp.copies.HealthOf(k)
	info := &pb.CheckpointInfo{
		Id: r.Id, Step: r.Step, State: leave.State(rp.copies.SeemsLost(k)), Pinned: rp.cat.Pinned(r.Id), PassedOver: k.PassedOver, Parent: r.Parent,
		Label: r.Label, PinNote: catalog.PinNote(rp.cat.Next, r.Id), Job: r.Job, Size: r.Size, Bytes: h.Bytes(), StoredBytes: k.StoredBytes, TakenUnixMs: r.TakenUnixMs,
		Bundles: uint32(r.BundleCount()), BundlesUnreachable: uint32(h.Unreachable()), ClockMs: r.ClockMs, Versions: r.Versions, RunId: r.RunId,
	}
	info.Candidate, info.Whole = catalog.Candidate(k, rp.floor()) && info.State != pb.StateLost, rp.copies.Whole(k)
	if rp.copies.IsLocal(r.Id) {
		info.BundlesShort, info.BundlesUnsynced = uint32(copies.Short(rp.copies, k)), uint32(h.Unsynced())
	}
	rp.collector.Explain(k, info)
	return info
}

// floor is the one that a restore on any nodes would keep to. This leader's own rises with a manifest, a moment before its checkpoint is durable.
func (rp *Reporter) floor() uint64 { return min(rp.cat.Next.Floor, rp.cat.Stored.Floor) }

func (rp *Reporter) Status(brief bool) *pb.Status {
	s := &pb.Status{
		Epoch: rp.cat.Epoch(), EpochNonce: rp.cat.Stored.Nonce, Leader: rp.term.Config().Hello.Name, NowUnixMs: rp.term.Now().UnixMilli(), Waiting: rp.fleet.Blocker(),
		StoreError: cmp.Or(rp.term.StoreError(), rp.work.DrainError()), PatrolWaitMs: rp.work.PatrolWait().Milliseconds(), Job: rp.cat.Next.Job, Checkpoints: rp.List(),
		Run: rp.runStatus(), Drain: rp.work.DrainStatus(), Totals: proto.CloneOf(rp.cat.Totals), Settings: rp.term.Settings(), IntervalMs: rp.attempts.Interval().Milliseconds(),
	}
	s.OnlyDrainFails = s.StoreError != rp.term.StoreError()
	s.Errand = rp.clock.ForErrand()
	s.Timesheet, s.StoreSilentMs = rp.clock.Sheet(), rp.storeLog.Silence().Milliseconds()
	s.TooFewNodes, s.Regrouping = rp.fleet.Blocker() != "", rp.triage.Regrouping()
	if s.Waiting == "" && !rp.cat.Recalled {
		s.Waiting = "giving " + rp.fleet.AwaitedNames() + " time to return with their checkpoints"
	}
	s.Gathering, s.FirstSave, s.RollingBack = !rp.fleet.Gathered(), s.Job != "" && !rp.cat.JobStored(), rp.cat.RollingBack()
	if s.Waiting == "" && rp.fleet.Behind() {
		s.Waiting = "starting again, since the nodes know of later epochs than the store does"
	}
	mode, note := rp.attempts.MemoryNews()
	s.Fork, s.MemoryNote = rp.restores.Fork(), note
	if rp.attempts.MemoryJudged() {
		s.MemoryMode = new(uint32(mode))
	}
	s.UnansweredMs = rp.term.Since(cmp.Or(rp.fleet.Unanswered(), rp.term.Now())).Milliseconds()
	s.Choice = rp.restores.Choice().GetRecord().GetId()
	s.Floor, s.EventsAfter, s.Refusal = rp.floor(), rp.cat.EventsAfter, rp.refusedRun()
	for _, n := range rp.fleet.Live() {
		for _, r := range n.Up().GetReport().GetRuns() {
			if r.Active && r.Id != rp.cat.Run.GetId() && !rp.cat.Ended(r.Id) {
				s.RanksWaiting += r.Connected
			}
		}
	}
	s.Outputs = rp.runs.NewestSaved().GetAtlas().GetOutputs()
	if k, _ := rp.cat.Choose(rp.copies.Whole); k != nil && rp.confirmer.Visible(k) {
		s.Survival = copies.Survival(rp.copies, k)
	}
	if saved := rp.runs.SavedJob(); saved.Job != "" {
		s.BoundSize, s.Undescribed = saved.Size, saved.Undescribed
	}
	s.MissedPins, s.FencedRuns = rp.attempts.MissedPins(), rp.runs.FencedRuns()
	if !brief {
		s.Events = slices.Clone(rp.cat.Events)
	}
	for i, n := range slices.Concat(rp.fleet.All(), rp.fleet.Departed()) {
		if !rp.cat.HasDonors() || !n.Outsider() {
			node := rp.nodeStatus(n)
			node.Forgotten = i >= len(rp.fleet.All())
			s.Nodes = append(s.Nodes, node)
		}
	}
	return s
}

// refusedRun says why ranks that are connected can save nothing. Those of a
// replaced run do not matter while the current one goes on.
func (rp *Reporter) refusedRun() string {
	if rp.cat.Running() != nil && rp.runs.ConnectedRanks() > 0 {
		return ""
	}
	leaving := rp.justReplaced()
	for _, n := range rp.fleet.Live() {
		for _, r := range n.Up().GetReport().GetRuns() {
			if r.Connected == 0 {
				continue
			}
			if err := rp.runs.Refusal(r.Id, r.Job, r.Size); err != nil && (errcode.CodeOf(err) != errcode.Replaced || !leaving) {
				return err.Error()
			}
		}
	}
	return ""
}

// justReplaced reports whether the ranks of a run that was ended may still be on their way out.
func (rp *Reporter) justReplaced() bool {
	return slices.ContainsFunc(rp.cat.Events, func(e *pb.Event) bool {
		return rp.term.Since(time.UnixMilli(e.UnixMs)) < timing.Handover && slices.Contains([]string{"epoch", "run", "rollback", "reset"}, e.Kind)
	})
}

func (rp *Reporter) nodeStatus(n *fleet.Node) *pb.NodeStatus {
	s := &pb.NodeStatus{
		Hello: n.Hello(), Up: n.Live(), Usage: n.Up().GetReport().GetUsage(), Late: n.Lateness(), Misfit: n.Up().GetReport().GetMisfit(),
		LastCall: n.Up().GetReport().GetLastCall(), DiskTrouble: n.Up().GetReport().GetDiskTrouble(), Signals: n.Up().GetReport().GetSignals(),
		Endings: n.Up().GetReport().GetEndings(), Exam: n.Up().GetReport().GetExam(),
		Voter: slices.ContainsFunc(rp.roles.Voters(), func(v *pb.Voter) bool { return v.Name == n.Name() && v.Incarnation == n.Hello().Incarnation }),
	}
	standing := rp.fleet.Standing(n)
	s.Sick, s.SickDomain, s.Troubles = fitness.Explain(standing.Sick), standing.Sick.GetDomain(), standing.Troubles
	if !n.Live() {
		s.DownForMs, s.Verdict = rp.triage.DownFor(n).Milliseconds(), rp.triage.Verdict(n)
	}
	if r := n.Run(rp.cat.Run.GetId()); r != nil {
		s.Ranks, s.Connected, s.Died, s.Modes, s.StateBytes = r.Ranks, r.Connected, r.Died, r.Modes, r.StateBytes
		s.IdleMs, s.AdvisingMs = r.IdleMs+rp.term.Since(n.Reported()).Milliseconds(), r.AdvisingMs
	}
	for _, p := range rp.roles.Partners(n)[:min(len(rp.roles.Partners(n)), rp.fleet.CopiesWanted()-1)] {
		s.Partners = append(s.Partners, p.Name())
	}
	return s
}

func (rp *Reporter) runStatus() *pb.RunStatus {
	run := rp.cat.Run
	if run == nil {
		return nil
	}
	s := &pb.RunStatus{
		Id: run.Id, Number: run.Number, Size: run.Size, Connected: rp.runs.ConnectedRanks(), Stop: run.Stop, Ended: run.Ended,
		StartedUnixMs: run.StartedUnixMs, RestoredId: run.Restored, OpenAttempts: uint32(len(rp.attempts.Open())), Failed: rp.runs.Failed(),
		Waiting: rp.awaited(), Progress: rp.attempts.Progress().Bytes() + rp.restores.Progress().Bytes(), SavesSinceStop: rp.runs.SavesSinceStop(),
	}
	s.Newer, s.SaveMs = rp.restores.Newer(), attempts.TimeAtWork(rp.attempts).Milliseconds()
	if k, done := rp.restores.First(); k != nil {
		bytes := rp.Info(k).GetBytes()
		s.Restoring = &pb.Restoring{Step: k.Record.Step, BytesDone: min(done, bytes), Bytes: bytes}
	}
	for _, e := range rp.cat.Events {
		if e.Kind == "restore" && e.UnixMs >= run.StartedUnixMs && s.RestoredUnixMs == 0 { // later ones only read again
			s.RestoredUnixMs = e.UnixMs
		}
	}
	for _, e := range slices.Backward(rp.cat.Events) {
		if e.Kind == "saved" || e.Kind == "run" {
			break
		} else if e.Kind == "skipped" {
			s.Skipped, s.SkipDetail = s.Skipped+1, cmp.Or(s.SkipDetail, e.Detail)
		}
	}
	for _, k := range rp.cat.Checkpoints {
		if k.Record.Run == run.Origin && !rp.confirmer.Visible(k) && !k.SingleCopy() && !rp.cat.Relic(k) {
			s.OpenAttempts++
		}
	}
	for _, o := range run.Outcomes {
		s.LastId = max(s.LastId, o.Id)
	}
	if len(rp.attempts.Open()) > 0 {
		waiting := rp.attempts.WaitingFor(rp.attempts.Open()[0])
		for _, n := range waiting[:min(len(waiting), 32)] {
			s.WaitingFor = append(s.WaitingFor, n.Name())
		}
	}
	return s
}

// awaited reports whether the run's ranks wait for Kedge.
func (rp *Reporter) awaited() bool {
	return rp.cat.Running() != nil && (rp.restores.Awaited() || rp.attempts.Awaited())
}
