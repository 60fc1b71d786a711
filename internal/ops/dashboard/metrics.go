package dashboard

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/timesheet"
)

// skipCauses start at zero, or increase() would miss the first skip of each.
var skipCauses = []string{"memory", "disk", "stalled", "void", "step", "rank", "partner", "node", "store", "unrestored", "deadline", "replaced", "layout"}

// metrics collects from one look at the job.
type metrics struct {
	status *pb.Status
	err    error
}

// Describe sends nothing, which makes the collector unchecked: its series depend on the status.
func (metrics) Describe(chan<- *prometheus.Desc) {}

type sink chan<- prometheus.Metric

// add takes labels as pairs of name and value.
func (out sink) add(kind prometheus.ValueType, name, help string, value float64, labels ...string) {
	set := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		set[labels[i]] = labels[i+1]
	}
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("kedge_"+name, help, nil, set), kind, value)
}

func (out sink) gauge(name, help string, value float64, labels ...string) {
	out.add(prometheus.GaugeValue, name, help, value, labels...)
}

func (out sink) counter(name, help string, value float64, labels ...string) {
	out.add(prometheus.CounterValue, name+"_total", help, value, labels...)
}

func is(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func seconds(ms int64) float64 { return float64(ms) / 1000 }

func (m metrics) Collect(to chan<- prometheus.Metric) {
	out, s := sink(to), m.status
	out.gauge("up", "Whether a leader answers.", is(m.err == nil))
	if m.err != nil {
		outage := health.OutageOf(m.err)
		out.verdict(outage.Level, outage.State)
		if outage.Lost > 0 {
			out.lost(outage.Lost)
		}
		if outage.Timesheet != nil {
			out.runtime(outage.Timesheet)
		}
		return
	}
	h := health.Summarize(s)
	out.verdict(h.Level, h.State)
	out.gauge("epoch", "The cluster's epoch. Counters of checkpoints restart with it.", float64(s.Epoch))
	out.gauge("running", "Whether a run has ranks connected.", is(h.Running))
	out.gauge("store_up", "Whether the store works.", is(s.StoreError == "" && s.StoreSilentMs == 0))
	out.gauge("interval_seconds", "The advised time between checkpoints.", seconds(s.IntervalMs))
	out.checkpoints(s, h)
	out.totals(s.Totals, h)
	out.runtime(cmp.Or(s.Timesheet, &pb.Timesheet{}))
	out.nodes(s, h)
}

func (out sink) verdict(level, state string) {
	for _, l := range []string{health.OK, health.Warning, health.Critical} {
		out.gauge("health", "1 for the level that kedge status shows.", is(l == level), "level", l)
	}
	for _, s := range health.States {
		out.gauge("job_state", "1 for the job's state.", is(s == state), "state", s)
	}
}

func (out sink) lost(count int) {
	out.gauge("lost_checkpoints", "Listed checkpoints that are lost.", float64(count))
}

func (out sink) checkpoints(s *pb.Status, h *health.Summary) {
	for state, p := range map[string]*health.Point{"saved": h.Saved, "durable": h.Durable} {
		if p != nil {
			out.gauge("checkpoint_age_seconds", "Time since the newest checkpoint was taken.", seconds(p.AgeMs), "state", state)
			out.gauge("checkpoint_step", "The newest checkpoint's step.", float64(p.Step), "state", state)
		}
	}
	for loss, risk := range map[string]health.Risk{"domain": h.Domain, "all": h.All} {
		out.gauge("work_at_risk_seconds", "Work to redo if one domain, or all nodes, died now.", seconds(risk.WorkMs), "loss", loss)
	}
	out.lost(h.Lost)
	out.gauge("pins_stranded", "Pinned checkpoints that are lost or out of reach.", float64(h.PinsStranded))
	out.gauge("pins_missed", "KEDGE_PIN checkpoints that were skipped, and not made good.", float64(h.PinsMissed))
	out.gauge("pins_not_durable", "Pinned checkpoints that only the nodes hold.", float64(h.PinsNotDurable))
	out.gauge("blow_ups", "Gains of NaNs or infinities, for which the last clean checkpoint is pinned.", float64(h.BlowUps))
	out.gauge("bundles_short", "Bundles with copies in too few domains.", float64(h.BundlesShort))
	out.gauge("skips_in_a_row", "Checkpoints skipped since the last saved one.", float64(h.SkipsInARow))
	out.gauge("drain_left_bytes", "What the drain in hand has yet to copy.", float64(s.Drain.GetBytes()-s.Drain.GetBytesDone()))
	out.gauge("drain_bytes_per_second", "Its rate, before compression.", float64(s.Drain.GetBytesPerS()))
	last := map[string]*pb.Event{}
	for _, e := range s.Events {
		if e.Kind != "durable" || e.TookMs > 0 { // a rollback is no drain
			last[e.Kind] = e
		}
	}
	if e := last["saved"]; e != nil {
		out.gauge("last_pause_seconds", "The slowest rank's pause in the last saved checkpoint.", float64(e.PauseUs)/1e6)
	}
	for kind, phase := range map[string]string{"saved": "save", "durable": "drain", "restore": "restore"} {
		if e := last[kind]; e != nil {
			out.gauge("last_duration_seconds", "How long the last save, drain or restore took.", seconds(e.TookMs), "phase", phase)
		}
	}
}

// runtime is of the whole job. The accounts are gauges, since time moves between them, as when work is undone.
func (out sink) runtime(t *pb.Timesheet) {
	r, sheet := health.RuntimeOf(t), timesheet.Of(t)
	out.gauge("runtime_seconds", "The whole job's wall time, without that in the queue.", seconds(r.Ms))
	out.gauge("runtime_since_timestamp_seconds", "From when that is counted.", seconds(r.SinceUnixMs))
	out.gauge("queue_seconds", "Time in which nothing tried to run the job.", seconds(r.QueueMs))
	for _, loss := range r.Losses {
		out.gauge("runtime_lost_seconds", "The whole job's runtime that has not moved it on.", seconds(loss.Ms), "account", loss.Account)
	}
	out.gauge("runtime_lost_ratio", "All of that, as a share of the runtime.", r.Lost)
	out.gauge("own_cost_ratio", "The share of checkpoints alone.", float64(sheet.Spent(timesheet.Checkpoints))/float64(max(1, r.Ms)))
	out.gauge("node_hours", "What the whole job has used, with its spares and both sides of each hand-over.", r.NodeHours)
	out.gauge("node_hours_lost_ratio", "The share of those that the same steps would not need with no loss and no spare.", r.NodeHoursLost)
	out.gauge("last_recovery_seconds", "From the last failure until the job worked again.", seconds(r.LastRecoveryMs))
	for _, stage := range r.LastRecovery {
		out.gauge("last_recovery_stage_seconds", "The parts of that time.", seconds(stage.Ms), "stage", stage.Account)
	}
	out.counter("redone_seconds", "The whole job's work that was undone.", seconds(sheet.Spent(timesheet.Redone)))
	out.counter("failures", "Times that the whole job has lost a rank, a node or its cluster.", float64(r.Failures))
}

func (out sink) totals(t *pb.Totals, h *health.Summary) {
	out.counter("saved", "Checkpoints saved.", float64(t.GetSaved()))
	out.counter("durable", "Checkpoints made durable.", float64(t.GetDurable()))
	out.counter("restores", "Restores that finished.", float64(t.GetRestores()))
	out.counter("pause_seconds", "The slowest rank's pauses and stalls.", float64(t.GetPauseUs())/1e6)
	out.counter("slowdown_seconds", "What the agents' work took from the ranks' cores, on the busiest node.", float64(t.GetSlowdownUs())/1e6)
	skips := map[string]uint64{}
	for _, cause := range skipCauses {
		skips[cause] = 0
	}
	for _, skip := range h.Skips {
		skips[skip.Cause] = skip.Count
	}
	for cause, count := range skips {
		out.counter("skips", "Checkpoints skipped.", float64(count), "cause", cause)
	}
}

func (out sink) nodes(s *pb.Status, h *health.Summary) {
	out.gauge("sick_disks", "Nodes that do without their hung, failing or read-only disk.", float64(h.SickDisks))
	out.gauge("domains_up", "Domains with a node that is up.", float64(h.Domains))
	for name, tier := range map[string]health.Tier{"memory": h.Memory, "disk": h.Disk} {
		out.gauge("tier_used_bytes", "Use of the tier on all nodes.", float64(tier.Used), "tier", name)
		out.gauge("tier_cap_bytes", "The tier's caps on all nodes.", float64(tier.Cap), "tier", name)
		out.gauge("tier_fullest_ratio", "Use of the tier on its fullest node.", tier.FullestShare, "tier", name)
	}
	modes := map[string]uint32{}
	for _, mode := range h.Modes {
		modes[mode.Mode] += mode.Ranks
	}
	for mode, count := range modes {
		out.gauge("ranks", "Ranks by snapshot mode.", float64(count), "mode", mode)
	}
	for _, n := range s.Nodes {
		labels := []string{"node", n.Hello.GetName(), "domain", n.Hello.GetDomain()}
		out.gauge("node_up", "Whether the node's agent is connected.", is(n.Up), labels...)
		out.gauge("node_late", "Checkpoints in a row that the node held up.", float64(n.Late), labels...)
	}
}
