// Package tasks does what the leader orders of a node: drains, repairs and checks.
package tasks

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/restore"
)

const (
	runningDrains = 2
	runningTasks  = 2 // other than drains
)

// lanes bound the tasks that run at once.
type lanes struct{ draining, working *semaphore.Weighted }

func newLanes(drains, others int64) lanes {
	return lanes{semaphore.NewWeighted(drains), semaphore.NewWeighted(others)}
}

// Set is a node's tasks. Its methods are called with the board's lock held.
type Set struct {
	*board.Board
	held            *holdings.Set
	sources         *restore.Sources
	usual, asKeeper lanes
	storeWritten    atomic.Int64
	all             map[uint64]*task
}

// New returns an empty set.
func New(held *holdings.Set, sources *restore.Sources) *Set {
	return &Set{
		Board: held.Board, held: held, sources: sources, all: map[uint64]*task{},
		usual: newLanes(runningDrains, runningTasks), asKeeper: newLanes(sizing.KeeperDrains, sizing.KeeperFetches),
	}
}

// Report adds the tasks' progress.
func (set *Set) Report(report *pb.Report) {
	report.Usage.StoreWritten = set.storeWritten.Load()
	for _, t := range set.all {
		report.Tasks = append(report.Tasks, t.report())
	}
}
