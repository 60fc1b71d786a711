package run

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// post is what `kedge status` is to say of the job.
type post struct {
	state, reason   string
	last            *pb.Status
	strays, offered bool // as in pb.Notice
	heeded          bool // the run has come to its own end after a halt, which therefore bars no later allocation
	left            *pb.Left
	written         chan struct{} // if set, is closed once the store has it
}

// poster writes posts to the store in order, and never holds up a relaunch: a newer one replaces one that waits.
type poster struct {
	next            chan post
	startUp         atomic.Int64                // as in pb.Notice
	closed          atomic.Bool                 // likewise
	reached         atomic.Pointer[pb.Outcome]  // likewise
	blames          atomic.Pointer[[]*pb.Blame] // likewise
	rhythm          atomic.Pointer[pb.Rhythm]   // likewise
	latest          post
	mute            bool // it writes nothing
	done, abandoned chan struct{}
	refused         atomic.Bool // the last write, for a reason that will not pass
}

func startPoster(ctx context.Context, location string, before *pb.Notice, sign func(*pb.Notice)) (*poster, error) {
	st, err := store.Open(location)
	if err != nil {
		return nil, err
	}
	p := &poster{next: make(chan post, 1), done: make(chan struct{}), abandoned: make(chan struct{})}
	p.startUp.Store(before.GetStartUpMs())
	p.rhythm.Store(before.GetRhythm())
	p.blames.Store(new(before.GetBlames()))
	go func() {
		defer close(p.done)
		defer st.Close()
		var due post
		var retry <-chan time.Time
		for posts := p.next; posts != nil || retry != nil; {
			select {
			case <-retry:
			case next, open := <-posts:
				if open {
					due = next
				} else if posts = nil; retry == nil {
					return
				}
			case <-p.abandoned:
				return
			}
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), waits.PostTimeout)
			n := &pb.Notice{State: due.state, Reason: strings.ToValidUTF8(due.reason, "?"), Strays: due.strays,
				StartUpMs: p.startUp.Load(), Left: due.left, Closed: p.closed.Load(), Reached: p.reached.Load(), Offered: due.offered,
				Blames: *p.blames.Load(), Rhythm: p.rhythm.Load()}
			if sign(n); n.Left == nil && facts.NewestDurable(due.last).GetId() < before.GetLeft().GetId() {
				n.Left = before.Left
			}
			if due.heeded {
				n.Allocation = ""
			}
			err := jobstate.PostWith(ctx, st, due.last, n)
			p.refused.Store(err != nil && (!reach.IsOutage(err) || errcode.CodeOf(err) == errcode.NoRoom))
			if retry = nil; err != nil && !errors.Is(err, jobstate.ErrOusted) {
				retry = time.After(waits.PostRetry)
			} else if due.written != nil {
				close(due.written)
			}
			cancel()
		}
	}()
	return p, nil
}

func (p *poster) post(next post) {
	if p.mute {
		return
	}
	select {
	case <-p.next:
	default:
	}
	p.latest = next
	p.next <- next
}

// timeStartUp repeats the latest post, if a start-up has just been timed.
func (p *poster) timeStartUp(took time.Duration) {
	if ms := took.Milliseconds(); ms > 0 && p.startUp.Swap(ms) != ms {
		p.post(p.latest)
	}
}

// noteBlames repeats the latest post, if there is one and the cases against nodes have changed.
func (p *poster) noteBlames(blames []*pb.Blame) {
	same := slices.EqualFunc(*p.blames.Swap(&blames), blames, func(a, b *pb.Blame) bool { return proto.Equal(a, b) })
	if !same && p.latest.state != "" && p.latest.written == nil {
		p.post(p.latest)
	}
}

// noteClosed repeats the latest post if that has changed, since this process may not live to write a last one.
func (p *poster) noteClosed(closed bool, last *pb.Status) {
	further := closed && facts.Newest(last).GetId() > facts.Newest(p.latest.last).GetId()
	if (p.closed.Swap(closed) != closed || further) && p.latest.state == jobstate.Running {
		p.latest.last = last
		p.post(p.latest)
	}
}

// closePoster gives the last post a moment to be written. That the job has finished is waited for as a
// drain is, since an allocation that waits for the job would otherwise run it again.
func (r *runner) closePoster(ctx context.Context) {
	p, signals := r.poster, len(r.signalsSoFar())
	close(p.next)
	defer close(p.abandoned)
	for began, told := time.Now(), false; ; told = true {
		select {
		case <-p.done:
			return
		case <-time.After(waits.PostTimeout):
		}
		over := time.Since(began) > r.NodeWait || !r.Deadline.IsZero() && time.Now().After(r.Deadline)
		if p.latest.state != jobstate.Finished || p.refused.Load() || over || ctx.Err() != nil || len(r.signalsSoFar()) > signals {
			return
		} else if !told {
			r.emit(Event{Kind: "wait", Text: "waiting for the store to record that the job has finished"})
		}
	}
}

// lastNotice returns that of the job's last `kedge run`, if any.
func (c *Config) lastNotice(ctx context.Context, limit time.Duration) (n *pb.Notice, err error) {
	err = reach.WithStore(ctx, c.Store, limit, func(ctx context.Context, st store.Store) (err error) {
		n, err = jobstate.Last(ctx, st)
		return err
	})
	return n, err
}

// sign adds to a notice what the try knows. By the count of halts, a later allocation can tell of one that this run never heard.
func (t *try) sign(n *pb.Notice) {
	n.RanksStay = t.site.stayingScript()
	if count, known := t.halt().Before(); known {
		n.Allocation, n.Halts = t.site.allocation, count
	}
}

// lastHalted returns the allocation of the job's last `kedge run` if that was halted and did not come to its own end, and when it last wrote its notice.
// What cannot be read shows no halt, and the start then waits for the store.
func lastHalted(ctx context.Context, c *Config) (allocation string, since time.Time) {
	n, _ := c.lastNotice(ctx, timing.StoreRead)
	if n.GetAllocation() == "" {
		return "", time.Time{}
	} else if entry, _ := lastEntry(ctx, c.Store); entry.GetHalts() <= n.Halts {
		return "", time.Time{}
	}
	return n.Allocation, time.UnixMilli(n.UnixMs)
}

// lastRun also reports whether that one may have left ranks behind, as when its own node died. A damaged notice cannot deny that, nor show that the job came to its end.
func (s *site) lastRun(ctx context.Context) (n *pb.Notice, leftRunning bool, err error) {
	limit := timing.StoreRead
	if s.takesOver { // it has the job by now, and to begin again would give that back
		limit = timing.StoreWork
	}
	if n, err = s.lastNotice(ctx, limit); errors.Is(err, ledger.ErrDamaged) {
		return &pb.Notice{State: jobstate.Running}, true, nil
	} else if err != nil {
		return nil, false, fmt.Errorf("%w: %w", errStoreSilent, err)
	}
	cutShort := slices.Contains([]string{jobstate.Running, jobstate.Waiting, jobstate.OutOfNodes}, n.GetState())
	return n, cutShort || n.GetStrays(), nil
}

// lastPost describes the end of a job. It has no state if that is not for this run to say.
func (e *ender) lastPost(result Result, err error, last *pb.Status, s supervisor.Supervisor) post {
	f := e.r.facts(result, err)
	v := ending.Decide(f)
	// A job that was given back has not ended, so no successor may go by this word.
	p := post{state: v.Notice, reason: e.explain(result, f, v), last: last, strays: s.LeavesStrays(), left: result.Left, offered: result.Place == ending.WithHolder}
	p.heeded = (f.Halted || f.Cause == ending.Halt) && !e.hasTerm() // with SIGTERM, Slurm may be requeueing it
	switch {
	case err != nil && p.state == jobstate.GaveUp:
		p.reason = err.Error()
	case err != nil && p.state != jobstate.Finished:
		p.reason = strings.TrimPrefix(p.reason+", and "+err.Error(), ", and ")
	case p.state == jobstate.Finished && e.r.verb == "import":
		p.state, p.reason = jobstate.Stopped, "a checkpoint was imported"
	}
	return p
}
