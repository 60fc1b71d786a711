package campaign

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/topology"
)

// The scheduler's side of the two ways in which Kedge leaves its last drain to a few nodes.

// keeperCount is a tenth of the job's nodes, as a site would give.
func (c Config) keeperCount() int { return max(2, (c.Nodes+c.spares())/10) }

// givenBack is how `kedge run` names the nodes that it no longer needs. Under Slurm it would tell the controller.
var givenBack = regexp.MustCompile(`^kedge run: \S+ let (\S+) go after `)

// followLog copies a job's output to the log, and takes away the nodes that the job gives back. The script keeps its own.
func (t *trial) followLog(j *job, output io.Reader) (err error) {
	for lines := bufio.NewReader(output); ; {
		line, ended := lines.ReadString('\n')
		fmt.Fprint(t.log, line)
		if ended != nil {
			return err
		}
		if match := givenBack.FindStringSubmatch(line); match != nil {
			hosts, bad := topology.Expand(match[1])
			leavers := slices.DeleteFunc(slices.Clone(j.nodes[1:]), func(n *node) bool { return !slices.Contains(hosts, n.name) })
			t.clock.note(event{Kind: shrunk, N: int64(len(j.nodes) - len(leavers))})
			err = errors.Join(err, bad, j.lose(leavers, false))
		}
	}
}

// smallJob is a job of keepers, which overlaps the end of one allocation, the wait in the queue, and the start of the next.
type smallJob struct {
	*allocation
	began  chan struct{}
	ended  chan struct{}
	cancel func()
	err    error
}

// queueKeepers has a small job start in time for a large one's stop, unless that has ended by then.
// `kedge run --chain` would go by its own slowest drains. Those take about as long as the unpacked state, or a quarter more with no land.
func (k kedge) queueKeepers(ctx, large context.Context, deadline time.Time) (*smallJob, error) {
	racks := make([]int, k.keeperCount())
	for i := range racks {
		racks[i] = i * (racksInRow + 1) % k.Racks
	}
	a, err := k.allocateIn(ctx, racks)
	if err != nil {
		return nil, err
	}
	s := &smallJob{allocation: a, began: make(chan struct{}), ended: make(chan struct{})}
	ctx, s.cancel = context.WithCancel(ctx)
	drain := k.site.Store
	if k.schedule.OpenWater {
		drain = times(1.25, drain)
	}
	lead := times(1.5, drain+time.Until(deadline)/10)
	go func() {
		defer close(s.ended)
		select {
		case <-large.Done():
			return
		case <-time.After(time.Until(deadline) - lead - k.site.Interval):
		}
		close(s.began)
		k.clock.note(event{Kind: keepersCame, N: int64(len(racks))})
		j := &job{allocation: a, deadline: deadline.Add(2 * lead), warned: context.Background()}
		s.err = k.kedgeRun(ctx, j, "--as-keepers", "--next-at", (time.Until(deadline) + k.site.Queue).Round(time.Millisecond).String())
		k.clock.note(event{Kind: keepersLeft})
		if ctx.Err() != nil {
			s.err = nil
		}
		s.err = errors.Join(s.err, a.release())
	}()
	return s, nil
}

func (s *smallJob) isRunning() bool {
	if s == nil {
		return false
	}
	select {
	case <-s.ended:
		return false
	default:
	}
	select {
	case <-s.began:
		return true
	default:
		return false
	}
}

// end returns the error of a job that has failed by itself.
func (s *smallJob) end() error {
	if s == nil {
		return nil
	}
	s.cancel()
	<-s.ended
	return s.err
}

// strikeKeeper brings a fault that was meant for the last drain on the nodes that have taken that over.
func (t *trial) strikeKeeper(r *round) error {
	if len(r.faults) == 0 || r.faults[0].When != LastDrain || !t.keepers.isRunning() {
		return nil
	}
	f, others := r.faults[0], t.keepers.nodes[1:]
	victims := []*node{others[f.pick%len(others)]}
	r.faults, t.strikes = r.faults[1:], append(t.strikes, Strike{Fault: f, Seconds: t.clock.now().Seconds(), Nodes: names(victims)})
	t.say("%s: the keeper %s", f, victims[0].name)
	return t.keepers.lose(victims, f.Harm != Killed)
}

// bookKeepers counts the nodes that a job has given back, and those of small jobs, between two moments.
func (l *ledger) bookKeepers(events []event, first, last time.Duration) {
	var held int64
	for i, e := range events {
		lasted := func(until string) time.Duration {
			end := last
			if later := ofKind(events[i:], until); len(later) > 0 {
				end = min(last, later[0].At)
			}
			return max(0, end-max(first, e.At))
		}
		switch e.Kind {
		case granted:
			held = e.N
		case shrunk:
			d := lasted(released)
			l.shrunk, l.shrunkNodeTime = l.shrunk+d, l.shrunkNodeTime+time.Duration(e.N)*d
			l.nodeTime -= time.Duration(held-e.N) * d
		case keepersCame:
			nodeTime := time.Duration(e.N) * lasted(keepersLeft)
			l.smallJobs, l.nodeTime = l.smallJobs+nodeTime, l.nodeTime+nodeTime
		}
	}
}
