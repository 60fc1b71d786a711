package launch

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/watched"
)

// lookoutWait is how long one save waits for a node that has no ranks. It may have died, and the job must go on.
const lookoutWait = 20 * time.Second

// idleNode is one of the job's that has no ranks in a launch.
type idleNode struct {
	*pb.Hello
	used bool // by an earlier launch, whose ranks may wake there
}

// lookouts find out whether a watched script has started ranks on the idle nodes, where no checkpoint would have their files.
// Each has a command of its own, which may end without ending the job.
type lookouts struct {
	*site
	run   string
	env   []string
	began time.Time
	posts []*lookout
}

type lookout struct {
	idleNode
	questions chan []string // the shared directories
	answers   chan sighting
	behind    bool // its answer to an earlier question has yet to come
}

type sighting struct {
	path string
	err  error
}

// postLookouts starts them, until ctx ends. Only a script can start ranks that Kedge did not place.
func (s *site) postLookouts(ctx context.Context, p plan, env []string) *lookouts {
	all := &lookouts{site: s, run: p.run, env: env, began: time.Now()}
	if s.launcher != script || s.local != nil {
		return all
	}
	for _, node := range p.idle {
		l := &lookout{idleNode: node, questions: make(chan []string, 1), answers: make(chan sighting, 1)}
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
	ask, dismiss := all.start(ctx, l.Hello)
	for {
		select {
		case <-ctx.Done():
			return
		case shared := <-l.questions:
			seen := ask(shared)
			if seen.err != nil && ctx.Err() == nil {
				dismiss()
				ask, dismiss = all.start(ctx, l.Hello)
				seen = ask(shared)
			}
			l.answers <- seen
		}
	}
}

func (all *lookouts) start(ctx context.Context, node *pb.Hello) (ask func(shared []string) sighting, dismiss func()) {
	w := &watchers{job: all.newJob(true)}
	w.orphans = nil // it writes nothing, so no launch need wait for its end
	link, err := all.startWatcher(w, []*pb.Hello{node}, all.env, io.Discard)
	w.started()
	ctx, dismiss = context.WithCancel(ctx)
	context.AfterFunc(ctx, w.stop)
	if err != nil {
		return func([]string) sighting { return sighting{err: err} }, dismiss
	}
	l := watched.NewLookout(watched.Node{Name: all.watcherName(node), Link: link})
	return func(shared []string) (seen sighting) {
		seen.path, seen.err = l.Written(all.Watch, all.run, shared, all.began)
		return seen
	}, dismiss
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
		}
	}
	until := time.Now().Add(lookoutWait)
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
		case <-time.After(pollEvery):
		}
		if l.behind = ctx.Err() != nil || !all.isUp(l.Name) || time.Now().After(until); l.behind {
			return sighting{err: errcode.New(errcode.Timeout, "it does not answer")}
		}
	}
}

func (all *lookouts) isUp(node string) bool { return byName(all.heard.Load())[node].GetUp() }

// judge refuses the script, unless the file may be an earlier launch's. Then only this launch fails.
func (l *lookout) judge(seen sighting) error {
	if seen.path == "" {
		return nil
	} else if l.used {
		return fmt.Errorf("%s was written on %s, by a rank of an earlier launch or because %s", seen.path, l.Name, rankenv.ErrUnplaced.Error())
	}
	return fmt.Errorf("%s was written on %s, which is a spare: %w", seen.path, l.Name, rankenv.ErrUnplaced)
}
