package run

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/adapt/watched"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/script"
)

var errNoAnswer = errcode.New(errcode.Timeout, "it does not answer")

// lookouts find out whether a watched script has started ranks on the idle nodes, where no checkpoint would have their files.
// Each has a command of its own, which may end without ending the job.
//
// Every save needs the answer of each node that could have ranks of the launch.
type lookouts struct {
	*site
	run   string
	env   []string
	began time.Time
	posts []*lookout
}

type lookout struct {
	supervisor.IdleNode
	questions chan []string // the shared directories
	answers   chan sighting
	behind    bool        // its answer to an earlier question has yet to come
	greeted   atomic.Bool // it runs commands, whatever became of its agent
}

type sighting struct {
	path string
	err  error
}

// postLookouts starts them, until ctx ends. Only a script can start ranks that Kedge did not place.
func (s *site) postLookouts(ctx context.Context, p supervisor.Plan, env []string) *lookouts {
	all := &lookouts{site: s, run: p.Run, env: env, began: time.Now()}
	if !s.shape.Scripted {
		return all
	}
	for _, node := range p.Idle {
		l := &lookout{IdleNode: node, questions: make(chan []string, 1), answers: make(chan sighting, 1)}
		all.posts = append(all.posts, l)
		go all.serve(ctx, l)
	}
	return all
}

// serve answers a lookout's questions, and starts its watcher again if that has gone.
func (all *lookouts) serve(ctx context.Context, l *lookout) {
	// A child gets its parent-death signal when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	post, dismiss, err := all.start(ctx, l.Hello)
	l.greeted.Store(err == nil && post.Greet() == nil)
	ask := func(shared []string) sighting {
		if err != nil {
			return sighting{err: err}
		}
		path, err := post.Written(all.Watch, all.run, shared, all.began)
		return sighting{path, err}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case shared := <-l.questions:
			seen := ask(shared)
			if seen.err != nil && ctx.Err() == nil {
				dismiss()
				post, dismiss, err = all.start(ctx, l.Hello)
				seen = ask(shared)
			}
			l.greeted.CompareAndSwap(false, seen.err == nil)
			l.answers <- seen
		}
	}
}

func (all *lookouts) start(ctx context.Context, node *pb.Hello) (_ *watched.Lookout, dismiss func(), _ error) {
	w := &watchers{Job: process.New(process.Options{Gentle: true})} // it writes nothing, so no launch need wait for its end
	link, err := all.startWatcher(w, []*pb.Hello{node}, all.env, io.Discard)
	w.Started()
	ctx, dismiss = context.WithCancel(ctx)
	context.AfterFunc(ctx, w.stop)
	if err != nil {
		return nil, dismiss, err
	}
	return watched.NewLookout(watched.Node{Name: all.watcherName(node), Link: link}), dismiss, nil
}

// callRoll returns a script's idle nodes, of which those that run no command are absent. One that is up would otherwise fail
// every launch, and one that is down could die unnoticed with a rank's files. A watched launch leaves the latter to its lookouts.
func (s *site) callRoll(ctx context.Context, p supervisor.Plan) []supervisor.IdleNode {
	if !p.RollCall {
		return p.Idle
	}
	ctx, cancel := context.WithTimeout(ctx, script.LookoutWait)
	defer cancel()
	idle := slices.Clone(p.Idle)
	var calls sync.WaitGroup
	for i, node := range idle {
		if !node.Absent || !s.watching() {
			calls.Go(func() {
				runtime.LockOSThread() // as in serve
				defer runtime.UnlockOSThread()
				post, _, err := (&lookouts{site: s}).start(ctx, node.Hello)
				idle[i].Absent = err != nil || post.Greet() != nil
			})
		}
	}
	calls.Wait()
	return idle
}

// check fails if the launch has written a watched file on an idle node.
func (all *lookouts) check(ctx context.Context, shared []string) (err error) {
	var asked []*lookout
	for _, l := range all.posts {
		if l.behind && len(l.answers) > 0 {
			err, l.behind = cmp.Or(err, l.judge(<-l.answers)), false
		}
		if !l.behind {
			l.questions <- shared
			asked = append(asked, l)
		} else if l.mustAnswer() {
			err = cmp.Or(err, script.Unanswered(l.Name, errNoAnswer))
		}
	}
	until := time.Now().Add(script.LookoutWait)
	for _, l := range asked {
		seen := all.await(ctx, l, until)
		if err = cmp.Or(err, ctx.Err(), l.judge(seen)); err == nil && seen.err != nil && all.isUp(l.Name) {
			all.emit(Event{Kind: "watch", Text: fmt.Sprintf("could not look for stray ranks' files on %s: %v", l.Name, seen.err)})
		}
	}
	return err
}

func (all *lookouts) await(ctx context.Context, l *lookout, until time.Time) sighting {
	for {
		select {
		case seen := <-l.answers:
			return seen
		case <-time.After(waits.PollEvery):
		}
		if l.behind = ctx.Err() != nil || !l.mustAnswer() && !all.isUp(l.Name) || time.Now().After(until); l.behind {
			return sighting{err: errNoAnswer}
		}
	}
}

func (all *lookouts) isUp(node string) bool { return facts.ByName(all.heard.Load())[node].GetUp() }

func (l *lookout) mustAnswer() bool { return !l.Absent || l.greeted.Load() }

// judge refuses the script, unless the file may be an earlier launch's. Then only this launch fails.
func (l *lookout) judge(seen sighting) error {
	if seen.err != nil && l.mustAnswer() {
		return script.Unanswered(l.Name, seen.err)
	} else if seen.path == "" {
		return nil
	} else if l.Used {
		return script.WrittenOnUsed(seen.path, l.Name)
	}
	return fmt.Errorf("%s was written on %s, which is a spare: %w", seen.path, l.Name, rankenv.ErrUnplaced)
}

// sparesEnv lists no node if Kedge places the ranks itself.
func (s *site) sparesEnv(p supervisor.Plan) string {
	fold := func(keep func(supervisor.IdleNode) bool) string {
		var hosts []string
		for _, node := range p.Idle {
			if s.shape.Scripted && keep(node) {
				hosts = append(hosts, node.Host)
			}
		}
		return topology.Fold(hosts)
	}
	return fmt.Sprintf(script.SparesVariable+"="+script.SparesFormat, os.Getenv("SLURM_JOB_ID"), time.Now().UnixNano(),
		fold(func(supervisor.IdleNode) bool { return true }), fold(func(n supervisor.IdleNode) bool { return n.Used }), fold(func(n supervisor.IdleNode) bool { return n.Absent }))
}
