package watched

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// Config describes one launch of a watched program.
type Config struct {
	Patterns
	Run      string // NAME-N, where N counts the launches
	Store    string
	Ranks    int           // the program's
	NodeWait time.Duration // for an earlier launch to close the program's files
	Nodes    []Node
	Trials   *Trials // the same for each launch
	Say      func(text string)
}

// Node is where a watcher runs, as Serve under that name. Nodes may share a Link.
type Node struct {
	Name, Socket string
	Link         *Link
}

// Link is the standard input and output of a command that runs one watcher, or several.
type Link struct {
	orders  sender
	reports io.Reader
}

// NewLink returns the link through a command's pipes.
func NewLink(orders io.Writer, reports io.Reader) *Link { return &Link{sender{w: orders}, reports} }

// Session directs the watchers of one launch. Call Restore, start the program, and call Follow.
type Session struct {
	Config
	matcher matcher
	arrived chan arrival
	shared  []string // directories
	sets    *sets
	initial []map[string]int64 // the outputs' sizes at the launch, by node
	strays  strays
	hopeful time.Time // until then, if sets are being passed over
	routine []string  // such objections that the log has
	resumed resumed
	trial   *trial
	notes   int
}

// maxNotes keeps thousands of nodes from each telling the log what they have moved.
const maxNotes = 8

type arrival struct {
	node int
	report
}

// NewSession starts to listen to the watchers, until ctx ends.
func NewSession(ctx context.Context, c Config) (*Session, error) {
	m, err := c.compile()
	if err != nil {
		return nil, err
	}
	s := &Session{Config: c, matcher: m, arrived: make(chan arrival, len(c.Nodes)), strays: strays{shapes: map[string]bool{}}}
	links, numbers := map[*Link]bool{}, map[string]int{}
	for i, node := range c.Nodes {
		links[node.Link], numbers[node.Name] = true, i
	}
	deliver := func(node string, r report) {
		select {
		case s.arrived <- arrival{numbers[node], r}:
		case <-ctx.Done():
		}
	}
	known := func(node string) bool { _, ok := numbers[node]; return ok }
	for link := range links {
		go func() {
			err := cmp.Or(receive(link.reports, known, deliver), errors.New("a watcher has gone"))
			deliver("", report{Failed: err.Error(), Gone: true})
		}()
	}
	return s, nil
}

// ask gives each node its order, and returns their answers.
func (s *Session) ask(ctx context.Context, orderFor func(node int) order) ([]report, error) {
	orders := make([]order, len(s.Nodes))
	for i := range orders {
		orders[i] = orderFor(i)
	}
	// A write can block on a frozen node. If one fails, that link's reports end too.
	go func() {
		for i, node := range s.Nodes {
			_ = node.Link.orders.send(node.Name, orders[i])
		}
	}()
	answers := make([]report, len(s.Nodes))
	for waiting := len(answers); waiting > 0; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case a := <-s.arrived:
			if err := s.hear(a); err != nil {
				return nil, err
			} else if a.Answer {
				answers[a.node], waiting = a.report, waiting-1
			}
		}
	}
	return answers, nil
}

func (s *Session) askAll(ctx context.Context, v verb) ([]report, error) {
	return s.ask(ctx, func(int) order { return order{Verb: v} })
}

func (s *Session) hear(a arrival) error {
	if a.Gone {
		return errors.New(a.Failed)
	} else if a.Failed != "" {
		return errcode.New(a.Code, "on %s: %s", s.Nodes[a.node].Name, a.Failed)
	}
	for _, text := range a.Notes {
		if s.notes++; s.notes <= maxNotes {
			s.Say(s.Nodes[a.node].Name + " " + text)
		} else if s.notes == maxNotes+1 {
			s.Say("more files were kept in the same way")
		}
	}
	for _, w := range a.Writes {
		n, ok := s.matcher.parse(w.Path)
		if w.heard = time.Now(); !ok {
			s.strays.note(w.Path)
		} else if s.sets.note(a.node, n, w); s.sets.rewound != "" {
			return s.misled("the job was given a later set, but wrote " + s.sets.rewound)
		} else if s.sets.unclear != "" {
			return errcode.New(errcode.Invalid, "%s", s.sets.unclear)
		}
	}
	return nil
}

func (s *Session) isShared(path string) bool { return slices.Contains(s.shared, s.matcher.dirOf(path)) }

// carer is the node that answers for a path that node has named.
func (s *Session) carer(node int, path string) int {
	if s.isShared(path) {
		return 0
	}
	return node
}

// Restore puts the job's checkpoint in place, and returns the program's environment.
func (s *Session) Restore(ctx context.Context) (env []string, err error) {
	job := ownerOf(s.Store, s.Restart)
	_, err = s.ask(ctx, func(i int) order {
		return order{Verb: begin, Greeting: greeting{s.Patterns, s.Run, s.Store, s.Nodes[i].Socket, i, len(s.Nodes), s.NodeWait, job}}
	})
	if err != nil {
		return nil, err
	}
	fetched, err := s.askAll(ctx, fetch)
	if err != nil {
		return nil, err
	}
	if err := s.findShared(fetched); err != nil {
		return nil, err
	}
	saved := cmp.Or(fetched[0].Saved, &record{Step: -1})
	s.sets = newSets(s.matcher, s.Ranks, saved)
	s.sets.seal, s.sets.settings = sealOf(s.Restart)
	if saved.Step >= 0 {
		files, shares := make([][]slice, len(fetched)), make([]remembered, len(fetched))
		for i, r := range fetched {
			files[i], shares[i] = r.Saved.Slices, r.Saved.Model
		}
		s.sets.model = recall(shares, s.sizes(s.sets.floor, files))
	}
	if err := s.settleDoubt(ctx, "the job would start from a set that may be unfinished"); err != nil {
		return nil, err
	}
	if err := s.putBack(ctx, fetched, s.beginTrial(fetched)); err != nil {
		return nil, err
	}
	samples := s.sampleRestored(fetched)
	observing, err := s.ask(ctx, func(i int) order {
		return order{Verb: observe, Key: s.sets.floor, Paths: samples[i], Trial: s.trial != nil}
	})
	var start []string
	for _, r := range observing {
		s.initial, start = append(s.initial, r.Outputs), append(start, r.Start...)
	}
	if saved.Step < 0 && len(start) > 0 {
		s.Say("the job starts from the restart files that are there, such as " + slices.Max(start) + "; to start over instead, remove those that an earlier run wrote, and its outputs")
	}
	if saved.Step < 0 {
		s.sets.startFrom(start)
	} else if m := s.sets.model; len(m.Start) > 0 && len(m.required()) == 0 {
		s.Say("the set " + saved.Label + " shares no file name with the job's input; if the program cannot start from it, run `kedge reset` and remove the later sets")
	}
	return []string{runVariable + "=" + s.Run, fmt.Sprint("KEDGE_RESTORED_STEP=", max(saved.Step, 0)), "KEDGE_RESTORED_SET=" + saved.Label}, err
}

func (s *Session) findShared(fetched []report) error {
	for _, dir := range s.matcher.dirs() {
		seeing := 0
		for _, r := range fetched {
			if slices.Contains(r.Sees, dir) {
				seeing++
			}
		}
		if seeing == len(s.Nodes) {
			s.shared = append(s.shared, dir)
		} else if seeing > 1 {
			return errcode.New(errcode.Invalid, "%d of the %d nodes share the directory %s; use one that all share, or that each has to itself", seeing, len(s.Nodes), dir)
		}
	}
	return nil
}

func (s *Session) putBack(ctx context.Context, fetched []report, rivals map[place]string) error {
	type file struct {
		carer int
		path  string
	}
	differs := map[file]bool{}
	for i, r := range fetched {
		for _, path := range r.Differing {
			differs[file{s.carer(i, path), path}] = true
		}
	}
	inPlace, toFill, toMake := make([][]string, len(fetched)), make([][]string, len(fetched)), make([][]slice, len(fetched))
	for i, r := range fetched {
		for _, piece := range cmp.Or(r.Saved, &record{}).Slices {
			if piece.Shared != s.isShared(piece.Path) {
				return errcode.New(errcode.Mismatch, "%s has moved between the nodes' own storage and a shared file system since it was saved; resume on the kind that it was saved from", s.matcher.dirOf(piece.Path))
			}
			f := file{s.carer(i, piece.Path), piece.Path}
			if piece.Text = rivals[place{f.carer, f.path}]; piece.Text != "" {
				if differs[f] = true; piece.Offset == 0 {
					toMake[f.carer] = append(toMake[f.carer], piece)
				}
			} else if !differs[f] {
				inPlace[f.carer] = append(inPlace[f.carer], f.path)
			} else if toFill[i] = append(toFill[i], f.path); piece.Offset == 0 {
				toMake[f.carer] = append(toMake[f.carer], piece)
			}
		}
	}
	prepared, err := s.ask(ctx, func(i int) order {
		return order{Verb: prepare, Shared: s.shared, Paths: sorted(inPlace[i]), Slices: toMake[i]}
	})
	// No record has counted that launch's sets, and this one may be as short.
	if s.sets.saved < 0 && slices.ContainsFunc(prepared, func(r report) bool { return r.Cleared }) {
		s.sets.model.Assumed = assumedRow
	}
	if err != nil || len(differs) == 0 {
		return err
	}
	if _, err = s.ask(ctx, func(i int) order { return order{Verb: fill, Paths: sorted(toFill[i])} }); err == nil {
		_, err = s.ask(ctx, func(i int) order { return order{Verb: publish, Slices: toMake[i]} })
	}
	return err
}
