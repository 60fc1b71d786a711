package run

import (
	"context"
	"fmt"
	"time"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

// leaveOnDisks waits until the store has the pins and all that its rule names, and every copy of the
// newest checkpoint is on a disk, and the store has word of that. It reports false if that one is durable first, or nothing moves, for the usual drain to finish.
func (r *runner) leaveOnDisks(ctx context.Context, s supervisor.Supervisor, result *Result) bool {
	var headway facts.Headway
	for began, told := time.Now(), false; ctx.Err() == nil && !r.site.agents.gone(); {
		status, _ := r.status(ctx)
		now, pause := time.Now(), waits.LookEvery
		r.site.agents.revive(status, now)
		if headway.Update(now, status); headway.Still(now, began) > min(r.NodeWait, waits.StillLimit) || headway.StuckAfter(r.Deadline, now, began, status) {
			return false
		}
		newest, owed := facts.Newest(status), len(facts.UndrainedPins(status))+facts.CountOwed(status)
		switch {
		case status == nil || status.Waiting != "" || status.Gathering:
		case newest.GetState() != pb.StateSaved || facts.HasLostPin(status):
			return false
		case owed > 0 && !told:
			told = true
			r.emit(Event{Kind: "drain", Text: fmt.Sprintf("draining %s that the store must keep", health.Count(owed, "checkpoint"))})
		case owed > 0:
		case newest.BundlesShort+newest.BundlesUnsynced+newest.BundlesUnreachable > 0 || !facts.SavesOnDisks(status):
			pause = waits.PollEvery
		default:
			left := *result
			left.Durable, left.Left = facts.NewestDurable(status), &pb.Left{Id: newest.Id, Step: newest.Step, Nodes: facts.NamesUp(status)}
			word := r.ender.lastPost(left, nil, status, s)
			word.written = make(chan struct{})
			r.poster.post(word)
			select {
			case <-word.written:
				*result = left
				return true
			case <-time.After(2 * waits.PostTimeout): // other nodes would not know what they lack
				return false
			}
		}
		rpc.Sleep(ctx, pause)
	}
	return false
}
