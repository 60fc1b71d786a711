package console

import (
	"fmt"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/health"
)

// addRuntime tells what the whole job has lost. What that leaves out is said if there is room.
func addRuntime(w *sheet, r *health.Runtime, room bool) {
	if r == nil {
		return
	}
	w.section("Lost").add(1, "%.2f%% of %s%s: %s, with %s%s", 100*r.Lost, health.Span(r.Ms),
		suffix(r.Partial, " counted since %s", time.UnixMilli(r.SinceUnixMs).Format("Jan 2 15:04")), health.Span(r.LostMs), health.Count(r.Failures, "failure"),
		suffix(r.QueueMs > 0, "; queued or stopped %s", health.Span(r.QueueMs)))
	w.add(2, "%s", listLosses(r.Losses))
	if r.NodeHours > 0 {
		w.add(1, "%.2f%% of %s%s node-hours, with the spares%s", 100*r.NodeHoursLost, suffix(r.NodeHoursEstimated, "at least "), hours(r.NodeHours),
			suffix(r.LastRecoveryMs > 0, "; the last recovery took %s", health.Span(r.LastRecoveryMs)))
	}
	if len(r.LastRecovery) > 0 {
		w.add(2, "%s", listLosses(r.LastRecovery))
	}
	if room {
		w.add(1, "not seen: %s", r.Unseen)
	}
}

func listLosses(losses []health.Loss) string {
	var parts []string
	for _, loss := range losses {
		if loss.Ms > 0 {
			parts = append(parts, fmt.Sprint(loss.Text, " ", health.Span(loss.Ms)))
		}
	}
	return strings.Join(parts, ", ")
}

// hours keeps three digits of a small number, and never uses an exponent for a large one.
func hours(h float64) string {
	if h < 100 {
		return fmt.Sprintf("%.3g", h)
	}
	return fmt.Sprintf("%.0f", h)
}
