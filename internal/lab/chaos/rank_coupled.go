package chaos

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/lab/barrier"
)

// stepped starts the line that a coupled rank 0 prints after each interval.
const stepped = "stepped"

// join comes before the restore, so that the first barrier waits for nothing else.
func (r *recordingRank) join() (*barrier.Barrier, error) {
	_, port, err := net.SplitHostPort(r.Barrier[r.Rank.Rank])
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", ":"+port)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), r.Patience)
	defer cancel()
	return barrier.Join(ctx, listener, r.Run, r.Rank.Rank, r.Barrier)
}

// runCoupled takes a checkpoint at the barrier at which rank 0 finds one due. Between barriers a
// rank sleeps, so that a machine can stand for more nodes than it has cores.
func (r *recordingRank) runCoupled(team *barrier.Barrier, first, end int64) error {
	_, err := team.Any(false)
	for step := first; err == nil && step < end; step++ {
		err = r.interval(team, step, step == end-1)
	}
	return err
}

func (r *recordingRank) interval(team *barrier.Barrier, step int64, last bool) error {
	start := time.Now()
	outcome := r.checkpoint(step)
	pending := outcome == nil
	listen := func(limit time.Duration) {
		if pending {
			outcome = r.listen(step, limit)
			pending = errors.Is(outcome, client.ErrTimeout)
		}
	}
	var barriers int
	var longest time.Duration
	for over, met := false, start; !over; met = time.Now() {
		time.Sleep(r.BarrierEvery)
		listen(0)
		var err error
		if over, err = team.Any(r.Rank.Rank == 0 && time.Since(start) >= r.Pace); err != nil {
			return err
		}
		barriers, longest = barriers+1, max(longest, time.Since(met))
	}
	if last || r.Lockstep {
		listen(r.Patience)
	}
	if r.Rank.Rank == 0 {
		r.say(stepped, client.Info{Step: step}, fmt.Sprintf("%d barriers, at most %v apart", barriers, longest.Round(time.Millisecond)))
	}
	return r.goOn(step, outcome)
}
