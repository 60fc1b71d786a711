package chaos

import (
	"context"
	"time"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
)

// onlooker returns an operator who keeps looking at the status, and records its verdict.
func (r *runner) onlooker(ctx context.Context) func() {
	return func() {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		r.mu.RLock()
		cluster := r.cluster
		r.mu.RUnlock()
		e := history.Event{Op: history.Status, Call: r.record.Now()}
		answer, err := cluster.Do(ctx, &pb.Command{Verb: pb.Command_STATUS})
		if err != nil {
			return // often there is no leader
		}
		summary := health.Summarize(answer.Status)
		if e.Note = summary.Level; len(summary.Problems) > 0 {
			e.Error = summary.Problems[0]
		}
		r.record.End(e)
	}
}
