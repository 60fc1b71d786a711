package outputs

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
)

// storeSilence is how long a relaunch waits for a store that may be down.
const storeSilence = 2 * time.Second

// register knows the outputs that the job's ranks have named. It reads the store's rolls, one errand at a time, since a store may hang.
type register struct {
	work string // the working directory, with no links

	errand chan struct{} // holds a token while the store is being read or changed
	own    roll
	others []*roll // from where the store lay before

	mu      sync.Mutex
	names   []string
	needed  bool  // the job has saved outputs
	known   bool  // a read that began after that has succeeded
	failure error // of the latest read
}

func newRegister(dir, work string) *register {
	return &register{work: work, errand: make(chan struct{}, 1), own: roll{dir: dir}}
}

func (g *register) read() ([]string, error) {
	store := filepath.Dir(g.own.dir)
	entries, err := os.ReadDir(store) // a roll that is missing with its store is not empty
	if err != nil {
		return nil, err
	}
	if client.IsStrangers(g.own.dir) {
		return nil, errcode.New(errcode.Invalid, "%s should list this job's outputs, but belongs to another user; have it removed", g.own.dir)
	}
	if err := g.own.read(); err != nil {
		return nil, err
	}
	g.own.sign(g.work)
	names := append(g.own.links(""), g.own.movedTo(g.work)...)
	g.others = nil
	for _, e := range entries {
		other := &roll{dir: filepath.Join(store, e.Name())}
		if !strings.HasPrefix(filepath.Base(g.own.dir), RollPrefix) || !strings.HasPrefix(e.Name(), RollPrefix) || !e.IsDir() || other.dir == g.own.dir ||
			client.IsStrangers(other.dir) {
			continue
		}
		if err := other.read(); err != nil {
			return nil, err
		}
		if g.others, names = append(g.others, other), append(names, other.movedTo(g.work)...); !other.isCopy() {
			names = append(names, other.links("")...)
		}
	}
	return names, nil
}

func (g *register) isNeeded() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.needed
}

// update needs the errand's token, and gives it back.
func (g *register) update() {
	defer func() { <-g.errand }()
	needed := g.isNeeded()
	names, err := g.read()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.failure = err; err == nil {
		g.names, g.known = names, needed
	}
}

// refresh is for a job that has saved outputs. It begins a read, unless the store is busy with an earlier errand.
func (g *register) refresh() {
	g.mu.Lock()
	g.needed = true
	g.mu.Unlock()
	select {
	case g.errand <- struct{}{}:
		go g.update()
	default:
	}
}

// current reads the store anew. A job goes on while its store is down, so an earlier reading will do. If one is needed, it waits until ctx ends.
func (g *register) current(ctx context.Context) ([]string, error) {
	for ; ; time.Sleep(retryEvery) {
		silence, done := time.After(storeSilence), make(chan struct{})
		select {
		case g.errand <- struct{}{}:
			go func() { g.update(); close(done) }()
			select {
			case <-done:
			case <-silence:
			}
		case <-silence:
		}
		g.mu.Lock()
		names, known, failure := g.names, g.known || !g.needed, g.failure
		g.mu.Unlock()
		if errcode.CodeOf(failure) == errcode.Invalid {
			return nil, failure
		} else if known {
			return names, nil
		} else if ctx.Err() != nil {
			return nil, fmt.Errorf("read the store's list of outputs: %w", cmp.Or(failure, ctx.Err()))
		}
	}
}

// strike takes outputs off the roll, and deletes the rolls from other places, once the ranks have named what the job has now.
// An output that stays on a roll is only set aside once more.
func (g *register) strike(ctx context.Context, names []string) {
	select {
	case g.errand <- struct{}{}:
	case <-ctx.Done():
		return
	}
	defer g.update()
	for _, name := range names {
		if ctx.Err() == nil {
			os.Remove(filepath.Join(g.own.dir, linkName(name)))
		}
	}
	for _, other := range g.others {
		for link := range other.targets {
			os.Remove(filepath.Join(other.dir, link))
		}
		os.Remove(other.dir)
	}
}
