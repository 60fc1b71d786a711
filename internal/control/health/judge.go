package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/floats"
	"halyard.example/kedge/internal/format/pb"
)

const (
	// overdueIntervals is how many intervals may pass without a checkpoint before that is a problem.
	overdueIntervals = 3
	// Once a save is overdue, this many skips in a row mean that saving has stopped, and so does this much time.
	hopelessSkips = 3
	hopelessMs    = int64(time.Hour / time.Millisecond)
	// unansweredMs is how long a leader vouches for nodes that owe it an answer. On a slow network it waits far longer for them.
	unansweredMs = 2000
	// stuckDrainMs is how long the store may get nothing while a checkpoint waits for it.
	stuckDrainMs = int64(2 * time.Minute / time.Millisecond)
)

// note records a problem if it applies. Critical ones are noted first.
func (m *Summary) note(level string, applies bool, format string, args ...any) {
	if applies {
		m.Problems = append(m.Problems, fmt.Sprintf(format, args...))
		if m.Level == OK {
			m.Level = level
		}
	}
}

func (m *Summary) judge(s *pb.Status, saved, redundant *pb.CheckpointInfo) {
	m.judgeJob(s)
	// A run that has outlived its epoch saves on while the cluster waits for other nodes.
	serving, whole := s.Waiting == "", m.State == jobstate.Running && s.Run.Connected == s.Run.Size
	m.note(Critical, !serving && !whole, "the cluster cannot serve yet: %s", s.Waiting)
	m.note(Critical, s.Fork != "", "%s", s.Fork)
	m.note(Critical, serving && !s.Gathering && s.Job != "" && !s.FirstSave && saved == nil, "no checkpoint can be restored; `kedge restore-plan` says why")
	m.note(Critical, s.Refusal != "", "the job's checkpoints are refused: %s", s.Refusal)
	needsStore := m.Domains < 2 && !s.Gathering || (s.Job == "" || s.FirstSave) && m.Running
	m.note(Critical, s.StoreError != "" && needsStore, "the store fails, so nothing can be saved: %s", s.StoreError)
	m.note(Critical, s.StoreError != "" && s.RollingBack, "a rollback waits for the store, so nothing can be restored")
	m.judgeSaving(s, saved)

	m.judgeLaunches(s)
	m.note(Warning, s.StartBarred != "", startBarred, s.StartBarred)
	m.note(Warning, s.StoreError == "" && s.RollingBack, "a rollback has yet to take effect, and no restore begins before then")
	m.note(Warning, !serving && whole, "the job goes on, but a restore would wait: the cluster is %s", s.Waiting)
	m.note(Warning, serving && s.Gathering && !whole && s.Run != nil, "the leader is new, and has yet to hear from all nodes")
	m.note(Warning, s.UnansweredMs > unansweredMs, "some nodes have been late to answer the leader for %s, so this may be out of date", Span(s.UnansweredMs))
	m.BlowUps = len(saved.GetBlowUps())
	for _, b := range saved.GetBlowUps() {
		m.note(Warning, true, "%s", floats.Explain(b))
	}
	m.note(Warning, s.StoreError != "" && !needsStore, "the store fails, so nothing becomes durable: %s", s.StoreError)
	m.note(Warning, s.StoreError == "" && s.Drain.GetSetback() != "", "the store refuses some of the drain's writes, which are sent again: %s", s.Drain.GetSetback())
	silent := s.StoreError == "" && s.StoreSilentMs > 0
	m.note(Warning, silent && m.DrainStalledMs > 0, "the store has not answered for %s, so the drain has stalled", Span(s.StoreSilentMs))
	m.note(Warning, silent && m.DrainStalledMs == 0, "the store has not answered for %s, so nothing becomes durable", Span(s.StoreSilentMs))
	still := drainStillMs(s, saved)
	m.note(Warning, s.StoreError == "" && s.PatrolWaitMs > stuckDrainMs, "a read of a kept file has hung for %s, so a part of the store may be down, and a purge would go unnoticed", Span(s.PatrolWaitMs))
	m.note(Warning, s.StoreError == "" && still > stuckDrainMs, "the drain has stood still for %s, so nothing becomes durable", Span(still))
	if newest := len(s.Checkpoints) - 1; saved != nil && s.Checkpoints[newest] != saved && !s.Checkpoints[newest].PassedOver {
		m.note(Warning, true, "checkpoint %d, the newest, is lost or out of reach", s.Checkpoints[newest].Id)
	}
	m.note(Warning, saved != redundant, "checkpoint %d has %s short of copies, until repair or the next checkpoint",
		saved.GetId(), Count(saved.GetBundlesShort(), "bundle"))
	m.note(Warning, m.Running && s.MemoryNote != "", "%s", s.MemoryNote)
	m.judgePins(s)
	m.judgeLosses(s)
	m.judgeRoom(s, saved)
	m.judgeNodes(s)
	m.note(Warning, s.StoreError != "" && !s.RollingBack && m.Running && saved != nil && s.Run.RestoredId == 0 && s.Run.LastId == 0,
		"the run has yet to restore, and may be waiting for the store")
	m.note(Warning, m.Running && !s.Run.Failed && s.Run.Connected < s.Run.Size, "only %d of %d ranks are connected", s.Run.GetConnected(), s.Run.GetSize())
	m.note(Warning, m.SkipsInARow > 0, "%s skipped since the last one that was saved", Count(m.SkipsInARow, "checkpoint"))
	m.note(Unknown, m.State == Unknown, "it is not known whether the job should be running: %s", s.Notice.GetReason())
}

func (m *Summary) judgeSaving(s *pb.Status, saved *pb.CheckpointInfo) {
	since := s.NowUnixMs - max(saved.GetTakenUnixMs(), s.Run.GetStartedUnixMs())
	if !m.Running || s.IntervalMs == 0 || since <= overdueIntervals*s.IntervalMs {
		return
	}
	level := Warning
	if m.SkipsInARow >= hopelessSkips || since > max(hopelessMs, overdueIntervals*ownIntervalMs(s.Events)) {
		level = Critical
	}
	m.note(level, true, "nothing was saved for %s, and the interval is %s", Span(since), Span(s.IntervalMs))
}

// ownIntervalMs is the time between the last two saves. A job need not follow the advised interval.
func ownIntervalMs(events []*pb.Event) int64 {
	var before, last int64
	for _, e := range events {
		if e.Kind == "saved" {
			before, last = last, e.UnixMs
		}
	}
	return last - cmp.Or(before, last)
}

// drainStillMs is how long the store has got nothing while it had something to get.
func drainStillMs(s *pb.Status, saved *pb.CheckpointInfo) int64 {
	if s.Drain.GetId() != 0 || s.Drain.GetRestsMs() > 0 || saved.GetState() != pb.StateSaved {
		return s.Drain.GetStillMs()
	}
	since := s.NowUnixMs
	for _, e := range slices.Backward(s.Events) {
		if e.Kind == "drain" || e.Kind == "durable" {
			break
		} else if e.Kind == "saved" {
			since = e.UnixMs
		}
	}
	return s.NowUnixMs - since
}

// judgeRoom notes a store with room for less than two more checkpoints. One is written before an old one goes.
func (m *Summary) judgeRoom(s *pb.Status, saved *pb.CheckpointInfo) {
	need := saved.GetBytes()
	for _, k := range s.Checkpoints {
		if k.State == pb.StateDurable && k.StoredBytes > 0 {
			need = k.StoredBytes
		}
	}
	var written float64 // of the one that is draining
	if s.Drain.GetBytes() > 0 {
		written = float64(s.Drain.BytesDone) / float64(s.Drain.Bytes)
	}
	m.note(Warning, s.StoreFreeBytes != nil && float64(*s.StoreFreeBytes) < (2-written)*float64(need),
		"the store is nearly full: it has %v free, and a checkpoint takes %v", units.Size(s.GetStoreFreeBytes()), units.Size(need))
}

// judgeNodes notes sick disks, the loss of the last spare, and ranks that no run accounts for, as after a loss of quorum.
func (m *Summary) judgeNodes(s *pb.Status) {
	sick := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *pb.NodeStatus) bool { return !n.Up || n.DiskTrouble == "" })
	if m.SickDisks = len(sick); len(sick) > 0 {
		m.note(Warning, true, "%s out of use, as on %s: %s", Count(len(sick), "disk"), sick[0].Hello.GetName(), sick[0].DiskTrouble)
	}
	pooled := slices.ContainsFunc(s.Nodes, func(n *pb.NodeStatus) bool { return strings.HasSuffix(n.Hello.GetAllocation(), rankenv.MemberSuffix) })
	m.note(Warning, m.State == jobstate.Running && !s.Gathering && m.Spares == 0 && !pooled && m.NodesUp < m.Nodes,
		"no spare is left: %d of %d nodes are up, so the job would have to wait if another failed", m.NodesUp, m.Nodes)
	m.note(Warning, m.Disk.FullestShare > fullDisk, "the disk of %s is %.0f%% full", m.Disk.Fullest, 100*m.Disk.FullestShare)
	m.note(Warning, (m.State == Idle || m.State == jobstate.Starting) && s.Run == nil && s.RanksWaiting > 0, "the cluster has not taken up the run of %s that it can see", Count(s.RanksWaiting, "rank"))
}

// judgePins notes pins that were skipped, or that the store lacks and may never get.
func (m *Summary) judgePins(s *pb.Status) {
	var gone, short []uint64
	for _, k := range s.Checkpoints {
		switch {
		case !k.Pinned:
		case k.State == pb.StateLost || k.BundlesUnreachable > 0:
			gone = append(gone, k.Id)
		case k.State != pb.StateDurable:
			if m.PinsNotDurable++; k.BundlesShort > 0 {
				short = append(short, k.Id)
			}
		}
	}
	var missed *pb.MissedPin
	if m.PinsMissed = len(s.MissedPins); m.PinsMissed > 0 {
		missed = s.MissedPins[m.PinsMissed-1]
	}
	m.PinsStranded = len(gone)
	m.note(Warning, missed != nil, "%s skipped, the last at step %d: %s; `kedge unpin --missed` gives that up", Count(m.PinsMissed, "pinned checkpoint"), missed.GetStep(), missed.GetDetail())
	m.note(Warning, len(gone) > 0, "%s lost or out of reach: %s", Count(len(gone), "pinned checkpoint"), some(gone))
	m.note(Warning, len(short) > 0, "%s short of copies, and not yet durable: %s", Count(len(short), "pinned checkpoint"), some(short))
}

// judgeLosses notes kept checkpoints that are lost, other than pins. A purge takes the oldest first.
func (m *Summary) judgeLosses(s *pb.Status) {
	var lost []uint64
	for _, k := range s.Checkpoints {
		if k.State == pb.StateLost && !k.Pinned {
			lost = append(lost, k.Id)
		}
	}
	m.note(Warning, len(lost) > 0, "%s", losses(lost))
}

func losses(ids []uint64) string {
	return fmt.Sprintf("%s lost: %s", Count(len(ids), "kept checkpoint"), some(ids))
}

// some names the first of ids.
func some(ids []uint64) string {
	switch len(ids) {
	case 0:
		return ""
	case 1:
		return fmt.Sprint(ids[0])
	}
	return fmt.Sprintf("%d, and more that `kedge list` shows", ids[0])
}
