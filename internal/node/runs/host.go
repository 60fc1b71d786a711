// Package runs follows the ranks of a node through their checkpoint calls and restores.
package runs

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/memos"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/save"
	"halyard.example/kedge/internal/node/transfer"
)

// Config has the settings that hold until the leader gives others.
type Config struct {
	Store    string
	Socket   string
	Keep     int
	Interval time.Duration
}

// Host is a node's runs. It is a snapshot.Host to their ranks.
type Host struct {
	*board.Board
	config   Config
	held     *holdings.Set
	saver    *save.Saver
	sources  *restore.Sources
	memos    *memos.Shelf
	runs     map[string]*run // under the board's lock
	misfit   *pb.Misfit      // likewise
	lastCall *pb.LastCall    // likewise
	opened   uint64          // likewise
	failures []ending        // likewise
	retired  *pb.Retired     // likewise
	exams    exams           // likewise
}

// New returns a host with no runs.
func New(config Config, held *holdings.Set, saver *save.Saver, sources *restore.Sources, shelf *memos.Shelf) *Host {
	host := &Host{Board: held.Board, config: config, held: held, saver: saver, sources: sources, memos: shelf, runs: map[string]*run{}, retired: takeFarewells(config.Socket)}
	held.Packing = host.packing
	return host
}

// packing is holdings.Set.Packing.
func (host *Host) packing(id bundle.Hash, seq uint64) bool {
	for _, r := range host.runs {
		at := r.attempts[seq]
		if transfer.RunOf(r.id) != id || r.refused != nil || r.outcome(seq) != nil || at != nil && at.Skipped() {
			continue
		}
		for _, k := range r.ranks {
			if k.connected && (k.calls < seq || k.waiting == seq) {
				return true
			}
		}
		return at != nil && slices.ContainsFunc(at.drafts, func(d *save.Draft) bool { return !d.Sealed() })
	}
	return false
}

func (host *Host) keep() int64 { return int64(max(host.Orders.Keep, uint32(host.config.Keep))) }

// Report adds the runs. The caller holds the board's lock.
func (host *Host) Report(report *pb.Report) {
	report.Misfit, report.Exam = host.misfit, host.exams.last
	for _, r := range host.runs {
		r.settleLastCall()
		report.Runs = append(report.Runs, r.report())
	}
	report.LastCall, report.Retired, report.Endings = host.lastCall, host.retired, host.endings()
}

// Obey follows the board's orders. The caller holds its lock.
func (host *Host) Obey() {
	host.examine()
	for _, orders := range host.Orders.Runs {
		if r := host.runs[orders.Id]; r != nil {
			r.obey(orders)
		}
	}
	for _, r := range host.runs {
		r.publish()
	}
}
