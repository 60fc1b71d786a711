package run

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

// poller asks for the status. A client takes seconds to give up a frozen leader,
// so while an answer is late, new clients look for a successor.
type poller struct {
	store   string
	name    string                // its supervisor's ID
	own     string                // the allocation of the agents that end with it, if any
	client  *operator.Client      // the last to get an answer
	last    *pb.Status            // and that answer
	drained bool                  // the store had all that was due, by the last answer that could tell
	found   chan *operator.Client // set while a search is under way
	errand  bool                  // as in pb.Launcher
	guest   bool                  // the job may be with another allocation, so this process does not supervise it

	mu    sync.Mutex // for those who do not poll
	halts facts.Halt

	// These are for the job's timesheet, as in pb.Launcher.
	started time.Time
	failed  supervisor.Failure
	counted string // the run of the last failure that the supervisor has counted
	launch  string
	changed time.Time // when launch last did
	nodes   int
	exam    uint64
	blames  []*pb.Blame
	watches bool
	lastSet func() *watchedSet

	// These tell the leader how long keepers must last.
	stopsBy   time.Time
	lastDrain time.Duration
}

// anew returns a poller that has heard nothing, but keeps this one's way to the leader.
func (p *poller) anew() *poller {
	return &poller{store: p.store, name: p.name, own: p.own, client: p.client, started: p.started, nodes: p.nodes, watches: p.watches, errand: p.errand, lastSet: p.lastSet}
}

// seen is last, for any goroutine.
func (p *poller) seen() *pb.Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last
}

func (p *poller) halt() facts.Halt {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.halts
}

func (p *poller) hearHalt(status *pb.Status) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.halts.Hear(status, facts.HeldBy(status, p.own))
}

// hearHalts takes in the count of the store's log.
func (p *poller) hearHalts(count uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.halts.HearCount(count)
}

// noteFailures takes in the supervisor's last. An exit is told sooner than that is judged, and must not be taken back meanwhile.
func (p *poller) noteFailures(last supervisor.Failure) {
	if p.failed.InARow = last.InARow; last.Run != p.counted {
		p.failed, p.counted = last, last.Run
	}
}

// noteLaunch takes in the run of the launch that is under way, or "" if none is. After a failure it tells
// the leader at once, since no poll is made while processes are ended or started.
func (p *poller) noteLaunch(ctx context.Context, run string, background *sync.WaitGroup) {
	if run == p.launch {
		return
	}
	if p.launch, p.changed = run, time.Now(); p.failed.Run != "" {
		client, question := p.client, p.question()
		background.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
			defer cancel()
			_, _ = client.Do(ctx, question) // only the timesheet goes by it
		})
	}
}

func (p *poller) status(ctx context.Context) (*pb.Status, error) {
	select {
	case client := <-p.found:
		if p.found = nil; client != nil {
			p.client.Close()
			p.client = client
		}
	default:
	}
	status, err := p.poll(ctx)
	if err != nil && p.found == nil {
		p.found = make(chan *operator.Client)
		go search(ctx, p.store, p.found)
	}
	return status, err
}

// search delivers a client that has reached the leader, or nil. On a slow store, that takes longer than any poll.
func search(ctx context.Context, store string, found chan<- *operator.Client) {
	defer close(found)
	ctx, cancel := context.WithTimeout(ctx, timing.StoreWork)
	defer cancel()
	client, err := operator.Dial(ctx, store)
	if err != nil {
		return
	}
	if _, err := client.Do(ctx, &pb.Command{Verb: pb.Command_STATUS, Brief: true}); err == nil {
		select {
		case found <- client:
			return
		case <-ctx.Done():
		}
	}
	client.Close()
}

// question asks for the status, and says how the launcher stands.
func (p *poller) question() *pb.Command {
	launcher := &pb.Launcher{Name: p.name, AgeMs: time.Since(p.started).Milliseconds(), Watches: p.watches, Errand: p.errand, Exam: p.exam, Blames: p.blames, Nodes: uint32(max(0, p.nodes)),
		FailedRun: p.failed.Run, Failure: strings.ToValidUTF8(p.failed.Cause, "?"), FailuresInARow: uint32(p.failed.InARow),
		Launch: p.launch, LaunchAgeMs: time.Since(cmp.Or(p.changed, p.started)).Milliseconds()}
	if launcher.LastDrainMs = p.lastDrain.Milliseconds(); !p.stopsBy.IsZero() {
		launcher.LeftMs = time.Until(p.stopsBy).Milliseconds()
	}
	question := &pb.Command{Verb: pb.Command_STATUS, Brief: true}
	if !p.guest {
		question.Supervising, question.Launcher = true, launcher
	}
	if p.lastSet != nil && p.lastSet() != nil {
		set := p.lastSet()
		launcher.SetStep, launcher.SetAgeMs = set.step, time.Since(set.written).Milliseconds()
	}
	return question
}

func (p *poller) poll(ctx context.Context) (*pb.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
	defer cancel()
	type reply struct {
		client *operator.Client
		answer *pb.Answer
		err    error
	}
	replies, open := make(chan reply), 0
	question := p.question()
	ask := func(client *operator.Client) {
		open++
		go func() {
			answer, err := client.Do(ctx, question)
			replies <- reply{client, answer, err}
		}()
	}
	hedge := time.NewTicker(waits.HedgeEvery)
	defer hedge.Stop()
	// The old client is kept if none answers: it alone can find a leader while the store is out.
	best, others := reply{client: p.client}, []*operator.Client{p.client}
	for ask(p.client); open > 0; {
		select {
		case <-hedge.C:
			if ctx.Err() != nil {
				continue
			}
			if client, err := operator.Dial(ctx, p.store); err == nil {
				others = append(others, client)
				ask(client)
			}
		case r := <-replies:
			if open--; best.answer == nil && (r.err == nil || r.client == p.client) {
				best = r
			}
			if r.err == nil {
				cancel()
			}
		}
	}
	for _, client := range others {
		if client != best.client {
			client.Close()
		}
	}
	p.mu.Lock()
	p.client, p.last = best.client, cmp.Or(best.answer.GetStatus(), p.last)
	p.mu.Unlock()
	p.hearHalt(best.answer.GetStatus())
	p.drained = p.last != nil && !facts.Undrained(p.last) && (p.drained || p.last.Waiting == "")
	return best.answer.GetStatus(), best.err
}
