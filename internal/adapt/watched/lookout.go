package watched

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Lookout questions a watcher on a node that has none of the launch's ranks, and so no part in its checkpoints.
// That watcher keeps no state, so one that starts late gives the same answers.
type Lookout struct {
	node    Node
	answers chan report
}

// NewLookout listens to a node until its link ends.
func NewLookout(node Node) *Lookout {
	l := &Lookout{node, make(chan report, 1)}
	go func() {
		defer close(l.answers)
		// ask reports that the answers have ended.
		_ = receive(node.Link.reports, func(from string) bool { return from == node.Name }, func(_ string, r report) { l.answers <- r })
	}()
	return l
}

// Written returns a restart file or output that has been written on the node since a launch began, or "". It waits for as long as the node is silent.
func (l *Lookout) Written(patterns Patterns, run string, shared []string, began time.Time) (string, error) {
	r, err := l.ask(order{Verb: lookOut, Greeting: greeting{Patterns: patterns, Run: run}, Shared: shared})
	if err != nil || r.Age >= time.Since(began) {
		return "", err
	}
	return r.Newest, nil
}

// Greet returns once the watcher runs.
func (l *Lookout) Greet() error {
	_, err := l.ask(order{Verb: greet})
	return err
}

func (l *Lookout) ask(o order) (report, error) {
	if err := l.node.Link.orders.send(l.node.Name, o); err != nil {
		return report{}, err
	}
	r, ok := <-l.answers
	if !ok || r.Failed != "" {
		return r, errors.New(cmp.Or(r.Failed, "its watcher has gone"))
	}
	return r, nil
}

// newestOwn finds the file that was last changed on this node's own storage, or one anywhere that the launch has open here.
func newestOwn(g greeting, shared []string) (r report, err error) {
	m, err := g.compile()
	if err != nil {
		return r, err
	}
	wanted := func(path string) bool { return m.isRestart(path) || m.isOutput(path) }
	if open := openForWriting(processesOf(g.Run), m.dirs(), m.isRestart); len(open) > 0 {
		return report{Newest: open[0]}, nil
	}
	var newest int64
	for _, dir := range where(m.dirs(), func(dir string) bool { return !slices.Contains(shared, dir) }) {
		err = cmp.Or(err, walk(dir, func(path string, e fs.DirEntry) bool {
			var stat unix.Stat_t
			if !e.IsDir() && wanted(path) && unix.Lstat(path, &stat) == nil && stat.Ctim.Nano() > newest {
				r.Newest, newest = path, stat.Ctim.Nano()
			}
			n, leads := m.parse(path)
			return leads && (e.IsDir() || !n.whole)
		}))
	}
	r.Age = time.Since(time.Unix(0, newest))
	return r, err
}
