// Package health works out from a leader's status whether a run is safe, what a
// fault would cost, and which nodes are to blame. The terminal, the dashboard
// and the metrics all show its one Summary.
package health

import (
	"cmp"
	"fmt"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// The levels of a Summary.
const (
	OK       = "ok"
	Warning  = "warning"  // checkpoints are late, less safe than they should be, or gaining NaNs
	Critical = "critical" // the job stands still when it should run, nothing can be saved, or nothing restored
)

// Summary is a status, digested.
type Summary struct {
	Level    string   `json:"level"`
	Problems []string `json:"problems"` // worst first
	Running  bool     `json:"running"`
	State    string   `json:"state"`    // one of States
	Told     string   `json:"told"`     // how `kedge run` has said that the job ended, if it has
	Handover string   `json:"handover"` // empty unless one is under way

	Saved   *Point `json:"newest_saved"` // what a restore would take now
	Durable *Point `json:"newest_durable"`
	// What it would cost, at worst, to lose any one domain, or every node with its disk.
	Domain Risk `json:"if_a_domain_dies"`
	All    Risk `json:"if_all_nodes_die"`

	Survival *Survival `json:"newest_survives"`

	BundlesShort   uint32 `json:"bundles_short"`
	Lost           int    `json:"lost_checkpoints"`
	PinsStranded   int    `json:"pins_stranded"`    // lost, or out of reach
	PinsNotDurable int    `json:"pins_not_durable"` // whole, but only on the nodes
	PinsMissed     int    `json:"pins_missed"`      // KEDGE_PIN calls that were skipped, and not made good
	BlowUps        int    `json:"blow_ups"`         // gains of NaNs or infinities that the newest checkpoint comes after
	DrainLeftMs    int64  `json:"drain_left_ms"`    // 0: idle or unknown
	DrainStalledMs int64  `json:"drain_stalled_ms"` // 0: it moves, or is idle

	Runtime *Runtime `json:"-"` // nil until a run has begun
	// These repeat its total, and three of its shares.
	ElapsedMs   int64   `json:"elapsed_ms"`
	OwnCost     float64 `json:"own_cost"` // checkpoints
	Redone      float64 `json:"redone"`
	RuntimeLost float64 `json:"runtime_lost"`

	NodesUp   int    `json:"nodes_up"`
	Nodes     int    `json:"nodes"`
	Spares    int    `json:"spares"` // up, and with no rank of the run
	Domains   int    `json:"domains_up"`
	SickDisks int    `json:"sick_disks"` // hung, failing or read-only, on nodes that are up
	Memory    Tier   `json:"memory"`
	Disk      Tier   `json:"disk"`
	Modes     []Mode `json:"modes"` // most ranks first

	SkipsInARow int       `json:"skips_in_a_row"`
	Skips       []Skip    `json:"skips"`    // latest first
	Suspects    []Suspect `json:"suspects"` // worst first

	Workplaces []Workplace `json:"workplaces"`
}

// Point is a checkpoint.
type Point struct {
	ID    uint64 `json:"id"`
	Step  int64  `json:"step"`
	AgeMs int64  `json:"age_ms"`
}

// Risk is where a fault would put the job.
type Risk struct {
	BackTo *Point `json:"back_to"` // null: no checkpoint is sure to be left
	WorkMs int64  `json:"work_ms"`
	Text   string `json:"text"`
}

// Summarize digests s.
func Summarize(s *pb.Status) *Summary {
	m := &Summary{Level: OK, Problems: []string{}, Running: s.Run.GetConnected() > 0 && !s.Run.GetEnded()}
	usable := candidates(s)
	saved := first(usable, func(*pb.CheckpointInfo) bool { return true })
	durable := first(usable, func(k *pb.CheckpointInfo) bool { return k.State == pb.StateDurable })
	redundant := first(usable, func(k *pb.CheckpointInfo) bool { return k.State == pb.StateDurable || k.BundlesShort == 0 })
	m.Saved, m.Durable = point(s, saved), point(s, durable)
	m.Domain, m.All = m.risk(s, saved, redundant), m.risk(s, saved, durable)
	for _, k := range s.Checkpoints {
		if k.State == pb.StateLost {
			m.Lost++
		} else if !k.PassedOver {
			m.BundlesShort += k.BundlesShort
		}
	}
	m.addDrain(s)
	m.addRuntime(s.Timesheet)
	m.Handover, m.Survival = handover(s), survival(s.Survival)
	m.addNodes(s)
	m.addSkips(s)
	m.Suspects, m.Workplaces = suspects(s), workplaces(s)
	m.judge(s, saved, redundant)
	return m
}

// candidates returns the checkpoints that a restore could take now, newest first.
func candidates(s *pb.Status) []*pb.CheckpointInfo {
	var found []*pb.CheckpointInfo
	for _, k := range slices.Backward(s.Checkpoints) {
		if k.Candidate && k.Whole {
			found = append(found, k)
		}
	}
	return found
}

func first(all []*pb.CheckpointInfo, test func(*pb.CheckpointInfo) bool) *pb.CheckpointInfo {
	if i := slices.IndexFunc(all, test); i >= 0 {
		return all[i]
	}
	return nil
}

func point(s *pb.Status, k *pb.CheckpointInfo) *Point {
	if k == nil {
		return nil
	}
	return &Point{k.Id, k.Step, max(0, s.NowUnixMs-WrittenUnixMs(s, k))}
}

// WrittenUnixMs returns when the job had a checkpoint's state, or 0 for none. A watched set is saved only once
// later ones are begun, so each is taken to be as much older than its call as the newest was.
func WrittenUnixMs(s *pb.Status, k *pb.CheckpointInfo) int64 {
	return max(0, k.GetTakenUnixMs()-s.Timesheet.GetSetLagMs())
}

// risk is the cost of going back to k. The time between runs, which can be days
// in a queue, is not work, and neither is a restore.
func (m *Summary) risk(s *pb.Status, newest, k *pb.CheckpointInfo) Risk {
	taken := cmp.Or(WrittenUnixMs(s, k), s.Totals.GetSinceUnixMs(), WrittenUnixMs(s, newest), s.NowUnixMs)
	work := max(0, WrittenUnixMs(s, newest)-taken)
	if m.Running && s.Run.Restoring == nil {
		restored := first(s.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.Id == s.Run.RestoredId })
		work = max(0, s.NowUnixMs-taken)
		if started := max(s.Run.StartedUnixMs, s.Run.RestoredUnixMs); taken < started {
			base := WrittenUnixMs(s, restored)
			if restored == nil && s.Run.RestoredId > k.GetId() {
				base = started // it has been collected, so this is the bound
			}
			work = max(0, s.NowUnixMs-started) + max(0, base-taken)
		}
	}
	r := Risk{BackTo: point(s, k), WorkMs: work}
	switch {
	case k == nil && s.Job == "" && !m.Running:
		r.Text = "nothing: the job has not saved yet"
	case k == nil:
		r.Text = "everything: no checkpoint is sure to be left"
	case !m.Running && (s.Waiting != "" || anyNewerOutOfReach(s, newest)):
		r.Text = fmt.Sprintf("unknown: step %d is safe, but absent nodes may hold newer ones", k.Step)
	case k == newest && (!m.Running || s.Run.Restoring != nil):
		r.Text = fmt.Sprintf("nothing that was saved: step %d is safe", k.Step)
	default:
		r.Text = fmt.Sprintf("%s of work, back to step %d", Span(work), k.Step)
	}
	return r
}

// anyNewerOutOfReach reports whether a restore would take a newer checkpoint than k if its nodes came back.
func anyNewerOutOfReach(s *pb.Status, k *pb.CheckpointInfo) bool {
	return slices.ContainsFunc(s.Checkpoints, func(o *pb.CheckpointInfo) bool { return o.Id > k.Id && o.Candidate && o.State == pb.StateSaved })
}

// addDrain gives no estimate for a drain that does not move.
func (m *Summary) addDrain(s *pb.Status) {
	d := s.Drain
	if d.GetId() != 0 && (s.StoreError != "" || d.StillMs > stuckDrainMs || s.StoreSilentMs > 0 && d.StillMs > unansweredMs) {
		m.DrainStalledMs = max(1, d.StillMs)
	} else {
		m.DrainLeftMs = LeftMs(d.GetBytes()-d.GetBytesDone(), d.GetBytesPerS())
	}
}
