// Package agent joins the parts of one node's data path to each other, to its ranks, to its peers and to the leader.
package agent

import (
	"context"
	"sync"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/memos"
	"halyard.example/kedge/internal/node/pathprobe"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/runs"
	"halyard.example/kedge/internal/node/save"
	"halyard.example/kedge/internal/node/tasks"
	"halyard.example/kedge/internal/store"
)

// Agent is a cluster.Node to the leader.
type Agent struct {
	*board.Board
	config Config
	store  store.Store

	held    *holdings.Set
	saver   *save.Saver
	sources *restore.Sources
	memos   *memos.Shelf
	runs    *runs.Host
	tasks   *tasks.Set
	disk    distinctDisk
	sounder pathprobe.Sounder
	serving sync.WaitGroup // the peers
	signals *pb.Signals    // replaced at each, since reports share it
}

func newAgent(life context.Context, c Config, shared store.Store) (*Agent, error) {
	a := &Agent{Board: board.New(life, c.Name, c.Log), config: c, store: shared}
	var err error
	a.held, err = holdings.Open(a.Board, holdings.Caps{Dir: c.Dir, Memory: c.Memory, Disk: c.Disk, AutoMemory: c.autoMemory, Diskless: c.Diskless})
	if err != nil {
		return nil, err
	}
	if a.held.Disk != nil {
		a.held.Disk.Look = a.lookAtOtherStore
	}
	a.saver = save.New(a.held, c.Copies)
	a.saver.IgnoreNaNs = c.IgnoreNaNs
	a.sources = restore.New(a.held, shared, c.RestoreWait)
	a.memos = memos.New(a.Board, a.held.Pool)
	a.runs = runs.New(runs.Config{Store: c.Store, Socket: c.Socket, Keep: c.Keep, Interval: c.Interval}, a.held, a.saver, a.sources, a.memos)
	a.tasks = tasks.New(a.held, a.sources)
	return a, nil
}

// Report implements cluster.Node.
func (a *Agent) Report() *pb.Report {
	a.Lock()
	defer a.Unlock()
	report := &pb.Report{Usage: &pb.Usage{Workplace: a.Sched.Workplace()}, Signals: a.signals, Paths: a.sounder.Paths(), LateBeats: a.sounder.LateBeats()}
	a.runs.Report(report)
	a.held.Report(report)
	a.sources.Report(report)
	a.tasks.Report(report)
	a.memos.Report(report)
	a.disk.withhold(report)
	return report
}

// Obey implements cluster.Node.
func (a *Agent) Obey(orders *pb.Orders) {
	a.Lock()
	defer a.Unlock()
	a.Orders = orders
	a.disk.check(a.Board)
	a.sounder.Follow(orders.Sounded)
	a.runs.Obey()
	a.tasks.Obey()
	a.held.Obey()
	a.memos.Obey()
	a.Wake.Fire()
}
