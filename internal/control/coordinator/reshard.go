package coordinator

import (
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/atlas"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// resharding is the leader's part in a restore on another layout. It works on boxes that
// cover each node's blocks. Which rank has which cells is left to the nodes.
type resharding struct {
	router  *atlas.Router
	routes  map[*node]route
	fetches map[int]*fetch // by position; each bundle is tried once
	loads   map[*node]int  // fetches given to each
}

// route is the bundles that a node's wish needs.
type route struct {
	serial    uint32
	positions []int
}

// fetch brings a bundle from the store to one node. A chunk may have cells for several
// nodes, which would otherwise each read it from the store.
type fetch struct {
	task    *task // nil once the bundle's readers may start
	readers []*node
}

// stepReshard routes the nodes' wishes for a round.
func (c *Coordinator) stepReshard(run *pb.Run, choice *pb.Choice, r *resharding) {
	k := c.cat.Find(choice.Id)
	for _, p := range c.parts {
		for _, report := range p.Rounds {
			if k == nil || report.Round != choice.Round || report.Wish.GetSerial() == 0 || report.Wish.Serial == r.routes[p.node].serial {
				continue
			}
			if r.router == nil {
				*r = resharding{atlas.NewRouter(k.Record.Atlas), map[*node]route{}, map[int]*fetch{}, map[*node]int{}}
			}
			positions := r.router.Route(report.Wish.Atlas, p.node.hello.Incarnation)
			r.routes[p.node], p.node.dirty = route{report.Wish.Serial, positions}, true
			for _, position := range positions {
				if ranks.Count(p.Ranks) < int(run.Size) {
					c.fetchFor(p.node, k, position, r)
				}
			}
		}
	}
	for _, f := range r.fetches {
		if f.task != nil && (f.task.ended || len(c.holders(f.task.bundle())) > 0) {
			for _, n := range f.readers {
				n.dirty = true
			}
			*f = fetch{}
		}
	}
}

// fetchFor has a bundle that only the store has brought to the reader, or to a node with fewer to fetch.
func (c *Coordinator) fetchFor(reader *node, k *pb.Checkpoint, position int, r *resharding) {
	b := k.Record.Bundles[position]
	if r.fetches[position] == nil && len(c.holders(b)) == 0 && inStore(k, position) && c.local[k.Record.Id] {
		holder := reader
		for _, n := range c.live {
			if roomy(n, b) && (r.loads[n] < r.loads[holder] || !roomy(holder, b)) {
				holder = n
			}
		}
		if roomy(holder, b) {
			r.loads[holder]++
			r.fetches[position] = &fetch{task: &task{kind: pb.Task_FETCH, node: holder, checkpoint: k, position: position}}
			c.startMending(r.fetches[position].task)
		}
	}
	if f := r.fetches[position]; f != nil && f.task != nil {
		f.readers = append(f.readers, reader)
	}
}

// routeFor returns what a node needs in order to fill blocks of another layout from k, or nil if it has no use for that.
func (c *Coordinator) routeFor(n *node, k *pb.Checkpoint, r *resharding) *pb.Route {
	record := k.Record
	own, wished := r.routes[n]
	if !wished && record.Size == c.cat.Run.Size {
		return nil
	}
	answer := &pb.Route{Size: record.Size, Serial: own.serial, Atlas: &pb.Atlas{Arrays: record.Atlas.GetArrays(), Undescribed: record.Atlas.GetUndescribed()}}
	for _, position := range own.positions {
		answer.Sources = append(answer.Sources, c.source(k, position))
		if f := r.fetches[position]; f != nil && f.task != nil {
			answer.Fetching = append(answer.Fetching, record.Bundles[position].Id)
		}
	}
	return answer
}

// noteResharded marks a round's success if it, or the one before on the same checkpoint, gave any rank other blocks than it saved.
func (c *Coordinator) noteResharded(run *pb.Run, verdict *pb.Choice) {
	wished := slices.ContainsFunc(c.parts, func(p part) bool {
		return slices.ContainsFunc(p.Rounds, func(r *pb.RoundReport) bool { return r.Round == verdict.Round && r.Wish != nil })
	})
	verdict.Resharded = wished || run.Verdict.GetResharded() && run.Verdict.Id == verdict.Id
	record := c.cat.Find(verdict.Id).GetRecord()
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
	if record.Size == run.Size || atlas.Portable(record.Atlas) {
		return nil
	}
	return atlas.SizeError(run.Job, record.Size, run.Size, record.Atlas.GetUndescribed())
}

// savedJob returns the part of the orders that says which runs can go on with the saved job.
func (c *Coordinator) savedJob() *pb.Orders {
	orders := &pb.Orders{Job: c.cat.Next.Job, Size: c.cat.Next.Size}
	if record := c.newestSaved(); atlas.Portable(record.GetAtlas()) {
		orders.Size = 0
	} else if record.GetSize() != 0 {
		orders.Size, orders.Undescribed = record.Size, record.Atlas.GetUndescribed()
	}
	return orders
}

// chart gives a record its atlas. It returns a skip if the bundles' descriptions
// disagree, or if they leave out what the run should have restored.
func (c *Coordinator) chart(run *pb.Run, record *pb.Record, pieces []piece) *pb.Skip {
	byBundle := map[uint64]piece{}
	for _, p := range pieces {
		byBundle[p.Bundle.Id] = p
	}
	atlases := make([]*pb.Atlas, len(record.Bundles))
	for position, b := range record.Bundles {
		atlases[position] = byBundle[b.Id].Atlas
	}
	var err error
	record.Atlas, err = atlas.Join(atlases, func(position uint32) string {
		b := record.Bundles[position]
		return fmt.Sprintf("node %s (ranks %.100s)", byBundle[b.Id].node.name(), ranks.String(b.Ranks))
	}, c.newestSaved().GetAtlas())
	if err != nil {
		return &pb.Skip{Cause: "layout", Detail: err.Error()}
	}
	if source := c.cat.Find(run.Restored).GetRecord(); source != nil && run.Branches && run.Verdict.Resharded {
		return c.keepsAll(source, record, pieces)
	}
	return nil
}

// keepsAll judges the first checkpoint after a restore on another layout, since no rank can tell alone
// whether the run took all that was saved. It may leave out cells, which are land, but no array.
func (c *Coordinator) keepsAll(source, next *pb.Record, pieces []piece) *pb.Skip {
	if !slices.ContainsFunc(pieces, func(p piece) bool { return p.Replaces < source.Id }) {
		return nil
	}
	var uncovered string
	for _, saved := range source.Atlas.GetArrays() {
		if array := atlas.Find(next.Atlas, saved.Name); array == nil && saved.Output && next.Size < source.Size {
			continue // it may be that of a rank that has gone, and its file stays
		} else if array == nil {
			return &pb.Skip{Cause: "unrestored", Detail: fmt.Sprintf("no rank has the array %q, which checkpoint %d holds; "+
				"restore and save it, or if you mean to drop it, launch with KEDGE_REPLACE=%d", saved.Name, source.Id, source.Id)}
		} else if array.Uncovered {
			uncovered = array.Name
		}
	}
	// Kedge cannot tell land from blocks that were left out by mistake.
	if uncovered != "" && (!c.cat.Pinned(source.Id) || c.cat.Releasable(source.Id)) {
		note := fmt.Sprintf("the layout that followed has no block for some cells of %q; unpin this if they are land", uncovered)
		next.Holds = append(next.Holds, &pb.Hold{Id: source.Id, By: c.cat.LastId + 1, Reason: note})
	}
	return nil
}
