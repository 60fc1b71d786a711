package launch

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/ops/notice"
	"halyard.example/kedge/internal/store"
)

// post is what `kedge status` is to say of the job.
type post struct {
	state, reason string
	last          *pb.Status
	strays        bool
	left          *pb.Left
	written       chan struct{} // if set, is closed once the store has it
}

// poster writes posts to the store in order, and never holds up a relaunch: a newer one replaces one that waits.
type poster struct {
	next    chan post
	startUp atomic.Int64 // as in pb.Notice
	latest  post
	done    chan struct{}
}

func startPoster(ctx context.Context, location string, before *pb.Notice, ranksStay func() uint64) (*poster, error) {
	st, err := store.Open(location)
	if err != nil {
		return nil, err
	}
	p := &poster{next: make(chan post, 1), done: make(chan struct{})}
	p.startUp.Store(before.GetStartUpMs())
	go func() {
		defer close(p.done)
		defer st.Close()
		var due post
		var retry <-chan time.Time
		for {
			select {
			case <-retry:
			case next, open := <-p.next:
				if due = next; !open {
					return
				}
			}
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), waits.PostTimeout)
			n := &pb.Notice{State: due.state, Reason: due.reason, RanksStay: ranksStay(), Strays: due.strays, StartUpMs: p.startUp.Load(), Left: due.left}
			if retry = nil; notice.PostWith(ctx, st, due.last, n) != nil {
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

// close gives the last post a moment to be written.
func (p *poster) close() {
	close(p.next)
	select {
	case <-p.done:
	case <-time.After(waits.PostTimeout):
	}
}

// lastRun returns the notice of the job's last `kedge run`, if any, and whether that may have left ranks
// behind, as when its own node died. A store that does not answer cannot deny that.
func (c *Config) lastRun(ctx context.Context) (n *pb.Notice, leftRunning bool) {
	st, err := store.Open(c.Store)
	if err != nil {
		return nil, true
	}
	defer st.Close()
	limit := waits.PeekTimeout
	if c.SameNodes || c.TakeOver { // only the notice says what was left on the disks, or that the job has finished
		limit = timing.StoreWork
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	n, err = notice.Last(ctx, st)
	cutShort := slices.Contains([]string{notice.Running, notice.Waiting, notice.OutOfNodes}, n.GetState())
	return n, err != nil || cutShort || n.GetStrays()
}

// lastPost describes the end of a job.
func lastPost(r Result, err error, last *pb.Status, strays bool) post {
	p := post{reason: r.Reason, last: last, strays: strays, left: r.Left}
	switch {
	case err != nil && errcode.CodeOf(err) != errcode.Unsafe: // status tells of missed pins for as long as they stand
		p.state, p.reason = notice.GaveUp, err.Error()
	case r.Starved:
		p.state = notice.OutOfNodes
	default:
		p.state = map[Outcome]string{Finished: notice.Finished, Stopped: notice.Stopped, GaveUp: notice.GaveUp}[r.Outcome]
	}
	return p
}
