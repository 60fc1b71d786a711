package watched

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/firststart"
	"halyard.example/kedge/internal/store"
)

// Config describes one launch of a watched program.
type Config struct {
	Patterns
	Run      string // NAME-N, where N counts the launches
	Store    string
	Files    store.Store   // that store, which records the job's input if this is set
	Ranks    int           // the program's
	NodeWait time.Duration // for an earlier launch to close the program's files
	Nodes    []Node
	Say      func(text string)
	// Saving, if set, is told when the program wrote the set that is about to be saved, which may be two intervals ago.
	// An error keeps it from being saved.
	Saving func(step int64, written time.Time) error
	// ReadRule returns the store's rule for the checkpoints that it keeps, or "" if it has none yet.
	ReadRule func(ctx context.Context) (string, error)
	// Admit, if set, may refuse each save. It is told whether some of the files are on the nodes' own storage.
	Admit func(onNodes bool) error
	// Elsewhere, if set, fails if the program has written its files on other nodes than these. It is told the directories that these share.
	Elsewhere func(ctx context.Context, shared []string) error
	Turn      firststart.Turn
	LostNodes bool // ranks of an earlier launch may live on where no watcher can end them
	// UsersTurn says that no launch has started the program since the user last could have changed its files.
	UsersTurn   bool
	AfterFinish bool // the store's last `kedge run` finished
	Unhidden    bool // the outputs keep their plain names even so, since the program may be failing at the links
}

// Node is where a watcher runs, as Serve under that name. Nodes may share a Link.
type Node struct {
	Name, Socket string
	Ranks        []int // the program's that run there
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
	matcher
	// ask gives each node its order, and returns their answers.
	ask             func(ctx context.Context, orderFor func(node int) order) ([]report, error)
	arrived         chan arrival
	parting         chan report // has room for all, so it outlives the context
	deafen          func()      // to all other reports
	stirred         bool        // some node's sets have changed since the last look
	ended           bool        // the program has exited with 0
	shared          []string    // directories
	moved           []string    // aside, before the launch
	step            int64       // of the newest checkpoint, or -1
	began, lasted   int64       // the step that was restored, and how many sets the launch that saved it had written
	world           world       // as last reported
	whole           shape       // of the newest checkpoint, or else of the starting set
	prunable        []string    // the labels of that checkpoint, and of the sets before it that may be left
	held            *heldSet    // while one waits for its commit
	packed          []string    // the outputs that have been read since the set that is staged
	later           []string    // and the shared ones that have been made since
	chooser         chooser
	ledger          ledger
	fixed           fixed
	bare            map[located]bareLines
	hiding          hiding
	toldPartial     bool
	toldHeld        bool
	behind, touched string           // as in a report
	readersDue      <-chan time.Time // once a file was touched
	strays          strays
	resumed         resumed
	notes           int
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
	c.Turn.Launcher = cmp.Or(c.Turn.Launcher, firststart.LauncherOf(c.Run))
	s := &Session{Config: c, matcher: m, step: -1, arrived: make(chan arrival, len(c.Nodes)), bare: map[located]bareLines{}, strays: strays{shapes: map[string]bool{}}}
	ctx, s.deafen = context.WithCancel(ctx)
	s.parting = make(chan report, 3*len(c.Nodes))
	s.ask, s.ledger = s.askByLinks, ledger{entries: map[string]*entry{}, say: c.Say}
	links, numbers := map[*Link]bool{}, map[string]int{}
	for i, node := range c.Nodes {
		links[node.Link], numbers[node.Name] = true, i
	}
	deliver := func(node string, r report) {
		if r.Parting || r.Gone {
			s.parting <- r
		}
		select {
		case s.arrived <- arrival{numbers[node], r}:
		case <-ctx.Done():
		}
	}
	if s.chooser.s = s; c.ReadRule != nil {
		go s.chooser.followRule(ctx)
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

func (s *Session) askByLinks(ctx context.Context, orderFor func(node int) order) ([]report, error) {
	orders := make([]order, len(s.Nodes))
	for i := range orders {
		orders[i] = orderFor(i)
	}
	go sendOrders(s.Nodes, orders)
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

// sendOrders can block on a frozen node. If a write fails, that link's reports end too.
func sendOrders(nodes []Node, orders []order) {
	alike, told := !slices.ContainsFunc(orders, func(o order) bool { return !reflect.DeepEqual(o, orders[0]) }), map[*Link]bool{}
	for i, node := range nodes {
		if !alike {
			_ = node.Link.orders.send(node.Name, orders[i])
		} else if !told[node.Link] {
			told[node.Link], _ = true, node.Link.orders.send(everyNode, orders[i])
		}
	}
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
	s.moved = append(s.moved, a.Moved...)
	for _, path := range a.Strays {
		s.strays.note(path)
	}
	if s.stirred = s.stirred || a.Stirred; a.Touched != "" && s.touched == "" {
		s.touched, s.readersDue = a.Touched, time.After(patience)
	}
	return nil
}

// Leave has the start notes say that the launch has ended, but only if every node says in time that the program has gone.
// The end of its launcher does not show that: ranks outlive one that is killed, or cut off from them.
func (s *Session) Leave(told <-chan struct{}) {
	defer s.hiding.endInTime(s.Say)
	if s.deafen(); s.step >= 0 { // a job that has saved has no notes
		return
	}
	if s.part(census, told) != nil {
		s.part(leave, nil)
	}
}

// part returns nil unless every node has obeyed. Once hurry is closed, they have only until partWait has passed.
func (s *Session) part(v verb, hurry <-chan struct{}) (answers []report) {
	go sendOrders(s.Nodes, slices.Repeat([]order{{Verb: v}}, len(s.Nodes)))
	var hurried <-chan struct{}
	soon, late := time.After(partWait), time.After(noteWait)
	for len(answers) < len(s.Nodes) {
		select {
		case r := <-s.parting:
			if answers = append(answers, r); r.Failed+r.Against != "" {
				return nil
			}
		case <-soon:
			hurried = hurry
		case <-hurried:
			return nil
		case <-late:
			return nil
		}
	}
	return answers
}

// HasLocalOutputs reports whether some output is on the nodes' own storage. It is known once the session has restored.
func (s *Session) HasLocalOutputs() bool {
	return slices.ContainsFunc(s.output, func(p output) bool { return !slices.Contains(s.shared, p.dir) })
}

func (s *Session) isShared(path string) bool { return slices.Contains(s.shared, s.dirOf(path)) }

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
		return order{Verb: begin, Greeting: greeting{s.Patterns, s.Run, s.Store, s.Nodes[i].Socket, i, len(s.Nodes), s.NodeWait, job, s.Turn, s.Nodes[i].Name,
			s.LostNodes, s.UsersTurn, s.AfterFinish}}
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
	if err := settleDoubt(ctx, s.Store, saved.Model.Doubt); err != nil {
		return nil, err
	}
	s.step, s.began, s.lasted = saved.Step, max(saved.Step, 0), saved.Step-saved.Began
	step, label, floor := s.began, saved.Label, s.naming.key(saved.Label)
	if saved.Step >= 0 {
		err = s.resume(ctx, fetched)
	} else if label, floor, err = (starter{s}).start(ctx, fetched); s.naming == byStep {
		step, _ = strconv.ParseInt(label, 10, 64) // 0 for none
	}
	if err == nil && s.naming == byRename { // before any node would take this read for the program's
		var weighed []report
		weighed, err = s.askAll(ctx, weigh)
		for _, f := range slices.Concat(filesIn(weighed)...) {
			s.fixed.savedAt = f.At
		}
	}
	if err != nil {
		return nil, err
	}
	if mayIntrude := s.LostNodes && len(s.output) > 0; mayIntrude && s.Unhidden {
		s.Say("the job keeps failing while its outputs are links, which plain gzip refuses, so this launch leaves them as ordinary files; use gzip -f")
	} else if mayIntrude {
		s.hiding = newHiding(s.Run, s.matcher, s.shared)
		_, err := s.askAll(ctx, hide)
		if err = cmp.Or(err, s.hiding.admit()); err != nil { // the job's script may run where no watcher does
			return nil, err
		}
	}
	samples, moved := s.sampleRestored(fetched), s.movedByNode()
	observing, err := s.ask(ctx, func(i int) order { return order{Verb: observe, Key: floor, Paths: samples[i], Moved: moved[i]} })
	if err == nil {
		s.fixed.saved, err = s.present(observing)
	}
	return []string{runVariable + "=" + s.Run, fmt.Sprint("KEDGE_RESTORED_STEP=", step), "KEDGE_RESTORED_SET=" + label, storeVariable + "=" + s.Store}, err
}

// resume puts a checkpoint back. The files of a pattern that has been added since must still be there.
func (s *Session) resume(ctx context.Context, fetched []report) error {
	saved, files := fetched[0].Saved, make([][]slice, len(fetched))
	for i, r := range fetched {
		files[i] = r.Saved.Slices
	}
	key := s.naming.key(saved.Label)
	if s.whole, s.prunable = s.shapeOf(key, files), saved.Superseded; !saved.Foreign {
		s.prunable = append(s.prunable, saved.Label)
	}
	if err := s.putBack(ctx, fetched, ""); err != nil || s.naming == byRename {
		return err
	}
	if slices.ContainsFunc(slices.Concat(files...), slice.isLink) { // 0.5.0 saved as links some that now count as directories
		_, err := s.look(ctx)
		if now, unweighed := s.weigh(ctx, key); err != nil || unweighed != nil {
			return cmp.Or(err, unweighed)
		} else if now.files() > 0 {
			s.whole = now
		}
	}
	for i, p := range s.restart[:s.watches] {
		ofPattern := func(q part) bool { return q.Pattern == i }
		if slices.ContainsFunc(s.shapeOf(key, files).parts(), ofPattern) || slices.Contains(saved.Patterns.Restart, s.Restart[i]) {
			continue
		}
		_, err := s.look(ctx)
		if err == nil {
			s.whole, err = s.weigh(ctx, key)
		}
		if err != nil {
			return err
		} else if !slices.ContainsFunc(s.whole.parts(), ofPattern) {
			return errcode.New(errcode.Mismatch, "the checkpoint was saved without --watch %q, and its set %s has no such file; bring that, or start from the set's files with a new store", p.text, saved.Label)
		}
		s.Say(fmt.Sprintf("the checkpoint was saved without --watch %q, so those files of the set %s are taken as they are", p.text, saved.Label))
	}
	return nil
}

func (s *Session) findShared(fetched []report) error {
	for _, dir := range s.dirs() {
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

func (s *Session) putBack(ctx context.Context, fetched []report, brought string) error {
	differs := map[located]bool{}
	for i, r := range fetched {
		for _, path := range r.Differing {
			differs[located{s.carer(i, path), path}] = true
		}
	}
	inPlace, toFill, toMake := make([][]string, len(fetched)), make([][]string, len(fetched)), make([][]slice, len(fetched))
	for i, r := range fetched {
		for _, piece := range cmp.Or(r.Saved, &record{}).Slices {
			if piece.Shared != s.isShared(piece.Path) {
				return errcode.New(errcode.Mismatch, "%s has moved between the nodes' own storage and a shared file system since it was saved; resume on the kind that it was saved from", s.dirOf(piece.Path))
			}
			f := located{s.carer(i, piece.Path), piece.Path}
			if !differs[f] {
				inPlace[f.node] = append(inPlace[f.node], f.path)
			} else if toFill[i] = append(toFill[i], f.path); piece.Offset == 0 {
				toMake[f.node] = append(toMake[f.node], piece)
			}
		}
	}
	_, err := s.ask(ctx, func(i int) order {
		return order{Verb: prepare, Shared: s.shared, Brought: brought, Paths: sorted(inPlace[i]), Slices: toMake[i]}
	})
	if err != nil || len(differs) == 0 {
		return err
	}
	if _, err = s.ask(ctx, func(i int) order { return order{Verb: fill, Paths: sorted(toFill[i])} }); err == nil {
		_, err = s.ask(ctx, func(i int) order { return order{Verb: publish, Slices: toMake[i]} })
	}
	return err
}
