package health

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/timesheet"
)

// Runtime is where the whole job's time has gone, over all its leaders and allocations.
type Runtime struct {
	SinceUnixMs int64 `json:"since_unix_ms"`
	Partial     bool  `json:"partial"` // the job had run before that

	Ms      int64   `json:"ms"` // WorkMs and LostMs
	WorkMs  int64   `json:"work_ms"`
	LostMs  int64   `json:"lost_ms"`
	Lost    float64 `json:"lost"`     // as a share of Ms
	Losses  []Loss  `json:"losses"`   // the parts of LostMs
	QueueMs int64   `json:"queue_ms"` // no part of Ms

	// Spares and both sides of a hand-over count. They are 0 until a leader of this release has counted them.
	NodeHours          float64 `json:"node_hours"`
	WorkNodeHours      float64 `json:"work_node_hours"`      // what the same steps take with no loss and no spare
	NodeHoursLost      float64 `json:"node_hours_lost"`      // the rest, as a share of NodeHours
	NodeHoursEstimated bool    `json:"node_hours_estimated"` // they lack the spares of the time under an earlier release

	LastRecoveryMs int64  `json:"last_recovery_ms"` // from a failure until the job worked again; 0: it has had none
	LastRecovery   []Loss `json:"last_recovery"`    // its stages, in order

	Failures uint64 `json:"failures"`
	Unseen   string `json:"unseen"` // what is lost too, but counts as work
}

// Loss is one cause of lost runtime.
type Loss struct {
	Account string  `json:"account"`
	Text    string  `json:"text"`
	Ms      int64   `json:"ms"`
	Share   float64 `json:"share"`
}

var stages = [...]struct{ name, text string }{
	timesheet.Noticing:  {"noticing", "noticing"},
	timesheet.Replacing: {"replacing", "replacing"},
	timesheet.Starting:  {"starting", "launch and set-up"},
	timesheet.Choosing:  {"choosing", "choosing"},
	timesheet.Reading:   {"reading", "reading"},
}

// RuntimeOf digests a timesheet. It returns nil for a job that has none.
func RuntimeOf(t *pb.Timesheet) *Runtime {
	if t == nil {
		return nil
	}
	s := timesheet.Of(t)
	loss := func(a timesheet.Account, account, text string) Loss {
		return Loss{account, text, s.Spent(a), share(s, s.Spent(a))}
	}
	r := &Runtime{
		SinceUnixMs: s.SinceUnixMs, Partial: s.Partial, Failures: s.Failures,
		Ms: s.Runtime(), WorkMs: s.Spent(timesheet.Work), LostMs: s.Lost(), Lost: share(s, s.Lost()), QueueMs: s.Spent(timesheet.Queue),
		Losses: []Loss{
			loss(timesheet.Checkpoints, "checkpoints", "checkpoints"),
			loss(timesheet.Redone, "redone", "work redone"),
			loss(timesheet.Relaunches, "relaunches", "relaunches"),
			loss(timesheet.NodeWaits, "node_waits", "waits for nodes"),
			loss(timesheet.AllocationChanges, "allocation_changes", "changes of allocation"),
		},
		Unseen: "slowdown through memory or the network, and set-up after a restore",
	}
	if r.LastRecoveryMs = s.LastRecoveryMs; s.HeldNodeMs > 0 {
		hourMs := float64(time.Hour.Milliseconds())
		r.NodeHours, r.WorkNodeHours = float64(s.HeldNodeMs)/hourMs, float64(min(max(0, s.WorkNodeMs), s.HeldNodeMs))/hourMs
		r.NodeHoursLost, r.NodeHoursEstimated = 1-r.WorkNodeHours/r.NodeHours, s.HeldEstimated
	}
	for stage, ms := range s.LastStageMs[:min(len(s.LastStageMs), len(stages))] {
		r.LastRecovery = append(r.LastRecovery, Loss{stages[stage].name, stages[stage].text, ms, float64(ms) / float64(max(1, s.LastRecoveryMs))})
	}
	if s.Watched {
		r.Unseen = "the program's first start-up and its writing of restart files, and slowdown"
	}
	return r
}

func share(s timesheet.Sheet, ms int64) float64 { return float64(ms) / float64(max(1, s.Runtime())) }

func (m *Summary) addRuntime(t *pb.Timesheet) {
	s := timesheet.Of(t)
	m.Runtime, m.ElapsedMs, m.RuntimeLost = RuntimeOf(t), s.Runtime(), share(s, s.Lost())
	m.OwnCost, m.Redone = share(s, s.Spent(timesheet.Checkpoints)), share(s, s.Spent(timesheet.Redone))
}
