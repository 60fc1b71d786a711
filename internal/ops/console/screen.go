package console

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/pb"
)

// The status screen has a fixed budget, whatever the size of the cluster.
const (
	screenWidth  = 100
	labelWidth   = 10
	mostProblems = 3
	mostModes    = 3
	mostSuspects = 5
)

var levelWords = map[string]string{health.OK: "OK", health.Warning: "WARNING", health.Critical: "CRITICAL"}

func screen(s *pb.Status, m *health.Summary) string {
	w := &sheet{indent: labelWidth}
	w.section(levelWords[m.Level]).add(1, "%s  job %s, epoch %d, leader %s",
		time.UnixMilli(s.NowUnixMs).Format(time.TimeOnly), cmp.Or(s.Job, "(not saved yet)"), s.Epoch, s.Leader)
	w.addSome(len(m.Problems), mostProblems, "kedge status --json", func(i int) {
		lines := 1
		if i == 0 { // the worst gets the room that the others leave
			lines = 2 + max(0, mostProblems-len(m.Problems))
		}
		w.add(lines, "%s", m.Problems[i])
	})

	w.section("At risk").add(1, "if a rack dies now:  %s", m.Domain.Text)
	w.add(1, "if every node does:  %s", m.All.Text)
	w.section("Saved").add(1, "%s", describePoint(m.Saved)+suffix(m.BundlesShort > 0, "; in all, %s short of copies", health.Count(m.BundlesShort, "bundle")))
	if !m.Survival.Plain() {
		w.section("Survives").add(2, "%s", m.Survival.Text)
	}
	w.section("Durable").add(1, "%s", describePoint(m.Durable)+suffix(m.Lost > 0, "; %s lost", health.Count(m.Lost, "checkpoint"))+
		suffix(m.PinsNotDurable > 0, "; %s not yet", health.Count(m.PinsNotDurable, "pin")))
	w.section("Drain").add(1, "%s", describeDrain(s.Drain, m.DrainStalledMs, s.Settings.GetDurableWithinMs()))
	w.section("Run").add(1, "%s", describeRun(s, m))
	w.section("Moving").add(1, "%s", m.Handover)
	addRuntime(w, m.Runtime, len(m.Problems) == 0)
	w.section("Modes").addSome(len(m.Modes), mostModes, "kedge status --nodes", func(i int) { w.add(max(1, mostModes/len(m.Modes)), "%s", describeMode(m.Modes[i])) })
	w.section("Nodes").add(1, "%d of %d up, in %s", m.NodesUp, m.Nodes, health.Count(m.Domains, "domain"))
	var places []string
	for _, p := range m.Workplaces {
		places = append(places, fmt.Sprintf("on %s (%s)", p.Text, health.Count(p.Nodes, "node")))
	}
	if len(places) > 0 {
		w.section("Agents").add(1, "%s", strings.Join(places, ", "))
	}
	w.section("Memory").add(1, "%s", describeTier(m.Memory))
	w.section("Disk").add(1, "%s", describeTier(m.Disk))
	addSkips(w.section("Skips"), s, m)
	w.section("Blame").addSome(len(m.Suspects), mostSuspects, "kedge status --nodes", func(i int) {
		x := m.Suspects[i]
		w.add(1, "%s%s: %s", x.Name, suffix(x.Name != x.Domain, " in %s", x.Domain), x.Why)
	})
	if len(m.Suspects) == 0 {
		w.add(1, "no node")
	}
	return w.String()
}

func addSkips(w *sheet, s *pb.Status, m *health.Summary) {
	if len(m.Skips) == 0 {
		w.add(1, "none, and %d saved", s.Totals.GetSaved())
		return
	}
	var causes []string
	var total uint64
	for _, skip := range m.Skips {
		causes, total = append(causes, fmt.Sprint(skip.Cause, " ", skip.Count)), total+skip.Count
	}
	w.add(1, "%d of %d: %s", total, total+s.Totals.Saved, strings.Join(causes, ", "))
	if last := m.Skips[0]; last.Detail != "" {
		w.add(3, "last, %s ago%s: %s", health.Span(last.AgeMs), suffix(last.Node != "", " on %s", last.Node), last.Detail)
	}
}

func suffix(applies bool, format string, args ...any) string {
	if !applies {
		return ""
	}
	return fmt.Sprintf(format, args...)
}

func describePoint(p *health.Point) string {
	if p == nil {
		return "none"
	}
	return fmt.Sprintf("%d (step %d), taken %s ago", p.ID, p.Step, health.Span(p.AgeMs))
}

func describeDrain(d *pb.DrainStatus, stalledMs, withinMs int64) string {
	if d.GetRestsMs() > 0 {
		return fmt.Sprintf("resting for up to %s, to spare the ranks' cores; the durable checkpoint stays under %s old", health.Span(d.RestsMs), health.Span(withinMs))
	}
	if d.GetId() == 0 {
		return "idle" + suffix(d.GetLastTookMs() > 0, "; the last took %s", health.Span(d.GetLastTookMs()))
	}
	if stalledMs > 0 {
		return fmt.Sprintf("%d: stalled for %s", d.Id, health.Span(stalledMs))
	}
	return progress{fmt.Sprint(d.Id), d.BytesDone, d.Bytes, d.BytesPerS}.String() + fmt.Sprintf("; %d of %d store slots busy", d.SlotsBusy, d.Slots)
}

func describeRun(s *pb.Status, m *health.Summary) string {
	run := s.Run
	if m.State == jobstate.Finished || m.State == jobstate.Stopped {
		return "none: " + m.Told
	} else if m.State == jobstate.Starting || m.State == health.Recovering {
		return "`kedge run` is launching one"
	} else if !m.Running {
		return "none is going on"
	} else if r := run.Restoring; r != nil {
		return fmt.Sprintf("%d of %d ranks, for %s; restoring ", run.Connected, run.Size, health.Span(s.NowUnixMs-run.StartedUnixMs)) +
			progress{fmt.Sprint("step ", r.Step), r.BytesDone, r.Bytes, 0}.String()
	}
	return fmt.Sprintf("%d of %d ranks, for %s", run.Connected, run.Size, health.Span(s.NowUnixMs-run.StartedUnixMs)) +
		suffix(run.RestoredId != 0, ", from %d", run.RestoredId) +
		suffix(run.OpenAttempts > 0, "; %d being saved", run.OpenAttempts) +
		suffix(run.Stop, "; advised to stop") +
		suffix(!run.Stop, "; interval %s", health.Span(s.IntervalMs))
}

func describeMode(m health.Mode) string {
	return fmt.Sprintf("%s on %s", m.Mode, health.Count(m.Ranks, "rank")) + suffix(m.Reason != "", ": %s", m.Reason)
}

func describeTier(t health.Tier) string {
	if t.Cap == 0 {
		return "none"
	}
	return usedOf(t.Used, t.Cap) + suffix(t.Fullest != "", "; the fullest is %s, at %.0f%%", t.Fullest, 100*t.FullestShare)
}
