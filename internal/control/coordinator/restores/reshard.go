package restores

import (
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/arrays"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// resharding is the leader's part in a restore on another layout. It works on boxes that
// cover each node's blocks. Which rank has which cells is left to the nodes.
type resharding struct {
	router  *arrays.Router
	routes  map[*fleet.Node]route
	fetches map[int]*fetch      // by position; each bundle is tried once
	loads   map[*fleet.Node]int // fetches given to each
}

// route is the bundles that a node's wish needs.
type route struct {
	serial    uint32
	positions []int
}

// fetch brings a bundle from the store to one node. A chunk may have cells for several
// nodes, which would otherwise each read it from the store.
type fetch struct {
	task    *tasks.Task // nil once the bundle's readers may start
	readers []*fleet.Node
}

// stepReshard routes the nodes' wishes for a round.
func (rs *Restores) stepReshard(run *pb.Run, choice *pb.Choice, r *resharding) {
	k := rs.cat.Find(choice.Id)
	for _, p := range rs.runs.Parts() {
		for _, report := range p.Rounds {
			if k == nil || report.Round != choice.Round || report.Wish.GetSerial() == 0 || report.Wish.Serial == r.routes[p.Node].serial {
				continue
			}
			if r.router == nil {
				*r = resharding{arrays.NewHaloRouter(k.Record), map[*fleet.Node]route{}, map[int]*fetch{}, map[*fleet.Node]int{}}
				rs.adoptReadAhead(k, r)
			}
			positions := r.router.Route(report.Wish.Atlas, p.Node.Hello().Incarnation)
			r.routes[p.Node] = route{report.Wish.Serial, positions}
			p.Node.Touch()
			for _, position := range positions {
				if ranks.Count(p.Ranks) < int(run.Size) {
					rs.fetchFor(p.Node, k, position, r)
				}
			}
		}
	}
	for _, f := range r.fetches {
		if f.task != nil && (f.task.Ended() || len(rs.copies.Holders(f.task.Bundle())) > 0) {
			for _, n := range f.readers {
				n.Touch()
			}
			*f = fetch{}
		}
	}
}

// fetchFor has a bundle that only the store has brought to the reader, or to a node with fewer to fetch.
func (rs *Restores) fetchFor(reader *fleet.Node, k *pb.Checkpoint, position int, r *resharding) {
	b := k.Record.Bundles[position]
	if r.fetches[position] == nil && rs.onlyInStore(k, position) {
		holder := reader
		for _, n := range rs.fleet.Live() {
			if fleet.Roomy(n, b) && (r.loads[n] < r.loads[holder] || !fleet.Roomy(holder, b)) {
				holder = n
			}
		}
		if fleet.Roomy(holder, b) {
			r.loads[holder]++
			r.fetches[position] = &fetch{task: rs.inspector.Fetch(holder, k, position)}
		}
	}
	if f := r.fetches[position]; f != nil && f.task != nil {
		f.readers = append(f.readers, reader)
	}
}

// routeFor returns what a node needs in order to list the arrays of k, and to fill blocks of another layout, or nil if it has no use for that.
func (rs *Restores) routeFor(n *fleet.Node, k *pb.Checkpoint, r *resharding) *pb.Route {
	record := k.Record
	own, wished := r.routes[n]
	if !wished && record.Size == rs.cat.Run.Size {
		if arrays := arrays.Shared(record.Atlas); len(arrays) > 0 {
			return &pb.Route{Size: record.Size, Atlas: &pb.Atlas{Arrays: arrays}}
		}
		return nil
	}
	answer := &pb.Route{Size: record.Size, Serial: own.serial, Atlas: &pb.Atlas{Arrays: record.Atlas.GetArrays(), Undescribed: record.Atlas.GetUndescribed(), Crowd: record.Atlas.GetCrowd()}}
	for _, position := range own.positions {
		answer.Sources = append(answer.Sources, rs.copies.Source(k, position))
		if f := r.fetches[position]; f != nil && f.task != nil {
			answer.Fetching = append(answer.Fetching, record.Bundles[position].Id)
		}
	}
	return answer
}

// noteResharded marks a round's success if it, or the one before on the same checkpoint, gave any rank other blocks than it saved.
// No rank can then tell what the run has left unloaded, so the verdict does.
func (rs *Restores) noteResharded(run *pb.Run, verdict *pb.Choice) {
	wished, loaded := false, map[string]int64{}
	for _, p := range rs.runs.Parts() {
		for _, r := range p.Rounds {
			if r.Round != verdict.Round {
				continue
			}
			wished = wished || r.Wish != nil
			for array, cells := range r.Loaded {
				loaded[array] += cells
			}
		}
	}
	verdict.Resharded = wished || run.Verdict.GetResharded() && run.Verdict.Id == verdict.Id
	record := rs.cat.Find(verdict.Id).GetRecord()
	if verdict.Resharded {
		verdict.Unloaded = arrays.Unloaded(record.GetAtlas(), loaded)
	}
	if !wished || record == nil {
		return
	}
	note := fmt.Sprintf("resharded from %d ranks to %d", record.Size, run.Size)
	if i := slices.IndexFunc(record.Atlas.GetArrays(), (*pb.Array).GetUncovered); i >= 0 {
		note += fmt.Sprintf("; cells that no saved block had, as in %q, keep the program's own values", record.Atlas.Arrays[i].Name)
	}
	verdict.Note = strings.TrimPrefix(verdict.Note+"; "+note, "; ")
}

// fitsRun returns an error unless a run can restore a checkpoint.
func fitsRun(record *pb.Record, run *pb.Run) error {
	if record.Size == run.Size || arrays.Portable(record.Atlas) {
		return nil
	}
	return arrays.SizeError(run.Job, record.Size, run.Size, record.Atlas.GetUndescribed())
}
