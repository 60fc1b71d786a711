package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

func (c *Coordinator) list() []*pb.CheckpointInfo {
	var infos []*pb.CheckpointInfo
	for _, k := range c.cat.Checkpoints {
		if c.visible(k) {
			infos = append(infos, c.info(k))
		}
	}
	// A pin that no record matches must be seen, because `kedge drain --wait` fails until it is unpinned.
	for _, id := range c.cat.Next.Pins {
		if c.cat.Recalled && c.cat.Find(id) == nil {
			infos = append(infos, &pb.CheckpointInfo{Id: id, State: "lost", Pinned: true, PinNote: catalog.PinNote(c.cat.Next, id)})
		}
	}
	slices.SortStableFunc(infos, func(a, b *pb.CheckpointInfo) int { return cmp.Compare(a.Id, b.Id) })
	return infos
}

func (c *Coordinator) info(k *pb.Checkpoint) *pb.CheckpointInfo {
	r, h := k.Record, c.healthOf(k)
	info := &pb.CheckpointInfo{
		Id: r.Id, Step: r.Step, State: "saved", Pinned: c.cat.Pinned(r.Id), PassedOver: k.PassedOver, Parent: r.Parent,
		Label: r.Label, PinNote: catalog.PinNote(c.cat.Next, r.Id), Job: r.Job, Size: r.Size, Bytes: h.bytes, StoredBytes: k.StoredBytes, TakenUnixMs: r.TakenUnixMs,
		Bundles: uint32(len(r.Bundles)), BundlesUnreachable: uint32(h.unreachable), ClockMs: r.ClockMs, Versions: r.Versions,
	}
	if c.local[r.Id] {
		info.BundlesShort = uint32(len(h.short))
	}
	if c.lost(k) {
		info.State = "lost"
	} else if catalog.Secure(k) {
		info.State = "durable"
	}
	c.explain(k, info)
	return info
}

func (c *Coordinator) status(brief bool) *pb.Status {
	s := &pb.Status{
		Epoch: c.cat.Epoch(), EpochNonce: c.cat.Stored.Nonce, Leader: c.config.Hello.Name, NowUnixMs: c.now.UnixMilli(), Waiting: c.blocker(),
		StoreError: cmp.Or(c.storeError, c.drainError), PatrolWaitMs: c.patrol.Waited(c.now).Milliseconds(), Job: c.cat.Next.Job, Checkpoints: c.list(),
		Run: c.runStatus(), Drain: c.drainStatus(), Totals: proto.CloneOf(c.cat.Totals), Settings: c.settings(), IntervalMs: c.interval().Milliseconds(),
	}
	s.TooFewNodes = c.blocker() != ""
	if s.Waiting == "" && !c.cat.Recalled {
		awaited := "the other nodes"
		if c.anyAbsentWith(expected) {
			awaited = names(slices.DeleteFunc(c.absentNodes(), func(n *node) bool { return n.prospect != expected }))
		}
		s.Waiting = "giving " + awaited + " time to return with their checkpoints"
	}
	s.Gathering, s.FirstSave, s.RollingBack = !c.gathered(), s.Job != "" && !c.cat.JobStored(), c.cat.RollingBack()
	if s.Waiting == "" && c.behind {
		s.Waiting = "starting again, since the nodes know of later epochs than the store does"
	}
	s.Fork, s.MemoryNote, s.MemoryMode = c.fork(), c.route.Note(), uint32(c.route.Mode())
	s.UnansweredMs = c.since(cmp.Or(c.unanswered, c.now)).Milliseconds()
	// The floor rises with a manifest, a moment before its checkpoint is durable.
	s.Floor, s.EventsAfter, s.Refusal = min(c.cat.Next.Floor, c.cat.Stored.Floor), c.cat.EventsAfter, c.refusedRun()
	for _, n := range c.live {
		for _, r := range n.up.GetReport().GetRuns() {
			if r.Active && r.Id != c.cat.Run.GetId() && !c.cat.Ended(r.Id) {
				s.RanksWaiting += r.Connected
			}
		}
	}
	s.Outputs = c.newestSaved().GetAtlas().GetOutputs()
	s.MissedPins, s.FencedRuns, s.HaltUnixMs = c.missedPins(), c.fencedRuns(), c.haltUnixMs
	for _, r := range c.requests {
		if v := r.verification; v != nil {
			s.VerifyBytes, s.VerifyBytesDone = s.VerifyBytes+v.bytes, s.VerifyBytesDone+v.bytesDone
		}
	}
	if !brief {
		s.Events = slices.Clone(c.cat.Events)
	}
	for _, n := range slices.Concat(c.all, c.departed) {
		s.Nodes = append(s.Nodes, c.nodeStatus(n))
	}
	return s
}

// refusedRun says why ranks that are connected can save nothing. Those of a
// replaced run do not matter while the current one goes on.
func (c *Coordinator) refusedRun() string {
	if c.cat.Running() != nil && c.connectedRanks() > 0 {
		return ""
	}
	leaving := c.justReplaced()
	for _, n := range c.live {
		for _, r := range n.up.GetReport().GetRuns() {
			if r.Connected == 0 {
				continue
			}
			if err := c.refusal(r.Id, r.Job, r.Size); err != nil && (errcode.CodeOf(err) != errcode.Replaced || !leaving) {
				return err.Error()
			}
		}
	}
	return ""
}

// justReplaced reports whether the ranks of a run that was ended may still be on their way out.
func (c *Coordinator) justReplaced() bool {
	return slices.ContainsFunc(c.cat.Events, func(e *pb.Event) bool {
		return c.since(time.UnixMilli(e.UnixMs)) < timing.Handover && slices.Contains([]string{"epoch", "run", "rollback", "reset"}, e.Kind)
	})
}

func (c *Coordinator) nodeStatus(n *node) *pb.NodeStatus {
	s := &pb.NodeStatus{
		Hello: n.hello, Up: n.live(), Usage: n.up.GetReport().GetUsage(), Late: n.late, Misfit: n.up.GetReport().GetMisfit(),
		LastCall: n.up.GetReport().GetLastCall(), DiskTrouble: n.up.GetReport().GetDiskTrouble(), Signals: n.up.GetReport().GetSignals(),
		Voter: slices.ContainsFunc(c.voters, func(v *pb.Voter) bool { return v.Name == n.name() && v.Incarnation == n.hello.Incarnation }),
	}
	if !n.live() {
		s.DownForMs = c.since(cmp.Or(n.downSince, n.changed)).Milliseconds()
	}
	if r := n.run(c.cat.Run.GetId()); r != nil {
		s.Ranks, s.Connected, s.Died, s.Modes, s.StateBytes = r.Ranks, r.Connected, r.Died, r.Modes, r.StateBytes
		s.IdleMs = r.IdleMs + c.since(n.reported).Milliseconds()
	}
	for _, p := range n.partners[:min(len(n.partners), c.copiesWanted()-1)] {
		s.Partners = append(s.Partners, p.name())
	}
	return s
}

func (c *Coordinator) runStatus() *pb.RunStatus {
	run := c.cat.Run
	if run == nil {
		return nil
	}
	s := &pb.RunStatus{
		Id: run.Id, Number: run.Number, Size: run.Size, Connected: c.connectedRanks(), Stop: run.Stop, Ended: run.Ended,
		StartedUnixMs: run.StartedUnixMs, RestoredId: run.Restored, OpenAttempts: uint32(len(c.attempts)), Failed: c.failed(),
		Waiting: c.awaited(), Progress: c.saves.bytes + c.restores.bytes,
	}
	for _, e := range slices.Backward(c.cat.Events) {
		if e.Kind == "saved" || e.Kind == "run" {
			break
		} else if e.Kind == "skipped" {
			s.Skipped, s.SkipDetail = s.Skipped+1, cmp.Or(s.SkipDetail, e.Detail)
		}
	}
	for _, k := range c.cat.Checkpoints {
		if k.Record.Run == run.Origin && !c.visible(k) && !k.Thinned() && !c.cat.Relic(k) {
			s.OpenAttempts++
		}
	}
	for _, o := range run.Outcomes {
		s.LastId = max(s.LastId, o.Id)
	}
	if len(c.attempts) > 0 {
		waiting := c.waitingFor(c.attempts[0])
		for _, n := range waiting[:min(len(waiting), 32)] {
			s.WaitingFor = append(s.WaitingFor, n.name())
		}
	}
	return s
}

// lastTookMs returns the time of the last drain that has one, or 0, and how much of that was a stall.
func (c *Coordinator) lastTookMs() (took, stall int64) {
	for _, e := range slices.Backward(c.cat.Events) {
		if e.Kind == "durable" && e.TookMs > 0 {
			return e.TookMs, e.StallMs
		}
	}
	return 0, 0
}

func (c *Coordinator) drainStatus() *pb.DrainStatus {
	s := &pb.DrainStatus{Slots: uint32(c.slots.total()), SlotsBusy: uint32(c.busy)}
	s.LastTookMs, s.LastStallMs = c.lastTookMs()
	k := c.cat.Find(c.cat.Drain.Id)
	if k == nil {
		return s
	}
	s.Id, s.StillMs = k.Record.Id, c.since(c.drainMoved).Milliseconds()
	s.BytesDone, s.Bytes = c.drainedBytes(k)
	s.BytesPerS = int64(float64(s.BytesDone) / max(c.since(time.UnixMilli(c.cat.Drain.StartedUnixMs)), time.Millisecond).Seconds())
	return s
}

// planRestore says what a restore would do if the named nodes or domains were gone.
func (c *Coordinator) planRestore(assumeDead []string) (*pb.RestorePlan, error) {
	for _, name := range assumeDead {
		if !slices.ContainsFunc(c.all, func(n *node) bool { return n.name() == name || n.domain() == name }) {
			return nil, errcode.New(errcode.Invalid, "no node or domain is called %q; `kedge status` lists them", name)
		}
	}
	dead := func(h held) bool {
		return slices.Contains(assumeDead, h.node.name()) || slices.Contains(assumeDead, h.node.domain())
	}
	if fork := c.fork(); fork != "" {
		return &pb.RestorePlan{Error: true, Reason: fork}, nil
	}
	plan := &pb.RestorePlan{}
	for _, k := range c.cat.Candidates() {
		tiers, missing := &pb.TierBytes{}, 0
		for position, b := range k.Record.Bundles {
			holders := slices.DeleteFunc(slices.Clone(c.holders(b)), dead)
			own := slices.IndexFunc(holders, func(h held) bool { return h.node.name() == b.Holders[0] })
			switch {
			case c.isRotten(k, position) || len(holders) == 0 && (!inStore(k, position) || catalog.IsBad(k, position)):
				missing++
			case own >= 0 && holders[own].InMemory:
				tiers.Memory += b.Bytes
			case own >= 0:
				tiers.Disk += b.Bytes
			case len(holders) > 0:
				tiers.Peer += b.Bytes
			default:
				tiers.Store += b.Bytes
			}
		}
		if missing == 0 {
			plan.Id, plan.Step, plan.Tiers, plan.Reason = k.Record.Id, k.Record.Step, tiers, "it is the newest checkpoint that is whole"
			return plan, nil
		}
		plan.Passed = append(plan.Passed, explainMissing(k, missing))
	}
	plan.Reason = "the job has not saved a checkpoint, and would start from the beginning"
	if plan.Error = c.cat.Next.Job != ""; plan.Error {
		plan.Reason = strings.Join(append(plan.Passed[:len(plan.Passed):len(plan.Passed)], "no checkpoint that a restore may take would be whole"), "; ")
	}
	return plan, nil
}

func explainMissing(k *pb.Checkpoint, missing int) string {
	return fmt.Sprintf("checkpoint %d (step %d) has no good copy in reach of %d of its %d bundles", k.Record.Id, k.Record.Step, missing, len(k.Record.Bundles))
}
