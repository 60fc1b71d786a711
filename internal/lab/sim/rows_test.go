package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// inRows gives a world two to six rows, of one to three racks, of one or two nodes.
func inRows(w *world) {
	diskless := w.rand.IntN(4) == 0
	w.nodes = nil
	for row := range 2 + w.rand.IntN(5) {
		for rack := range 1 + w.rand.IntN(3) {
			for range 1 + w.rand.IntN(5)/4 {
				w.nodes = append(w.nodes, &node{
					name: fmt.Sprint("node", len(w.nodes)), domain: fmt.Sprintf("rack%d.%d", row, rack), row: fmt.Sprint("row", row), disk: w.newDisk(), diskless: diskless,
				})
			}
		}
	}
	w.size, w.settings.Nodes = 1+w.rand.IntN(min(6, len(w.nodes))), uint32(len(w.nodes))
}

func (n *node) within() []string {
	if n.row == "" {
		return nil
	}
	return []string{"hall", n.row}
}

// rows counts those with a node whose last report to l passes the test.
func (l *leader) rows(test func(*pb.Up) bool) int {
	found := map[string]bool{}
	for n, up := range l.heard {
		if test(up) {
			found[n.row] = true
		}
	}
	return len(found)
}

// spansRows reports whether l hears nodes in two rows that are not slow, even if they come and go.
func (l *leader) spansRows() bool {
	found := map[string]bool{}
	for n := range l.heard {
		if n.row != "" && l.allocations[n] == l.group.cat.Stored.Allocation && l.c.Standing(n.name).KeepsPace() {
			found[n.row] = true
		}
	}
	return len(found) > 1
}

// inOneRow reports whether the nodes that pass the test would all be lost with a row that l has promised to outlive.
func (l *leader) inOneRow(test func(*pb.Up) bool) bool {
	for n, up := range l.heard {
		if test(up) && slices.Contains(l.gaveWay, n.row) {
			return false
		}
	}
	return l.rows(test) < 2 && l.spansRows()
}

// checkGivingWay lets a leader do without a row only once a call has waited for 10 s.
func checkGivingWay(w *world, l *leader, event *pb.Event) {
	_, rest, found := strings.Cut(event.GetDetail(), "saves do not wait for the nodes outside ")
	if !found {
		return
	}
	row, _, _ := strings.Cut(rest, ",")
	waited := func(c *call) bool { return w.now.Sub(c.at) >= 10*time.Second }
	isOpen := func(p *part) bool { return len(p.attempts) > 0 && waited(p.run.calls[p.attempts[0].Seq-1]) }
	if l.gaveWay = append(l.gaveWay, row); !slices.ContainsFunc(w.runs, func(r *run) bool { return slices.ContainsFunc(r.parts, isOpen) }) {
		w.violate("%s gave a row up, though no call has waited for it", l.node.name)
	}
}

func inRow(w *world, row string) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.row != row })
}

// loseForGood takes nodes with their disks. They return empty when the usual faults are over.
func loseForGood(w *world, nodes []*node) {
	for _, n := range nodes {
		held := n.copies
		cutPower(w, n)
		w.wipe(n)
		for id := range held {
			w.harmed[id] = true
		}
		w.undo = append(w.undo, timed{epochStart.Add(time.Hour), func() { w.start(n) }})
	}
	w.amnesia = w.now
	w.excuse()
}

// await steps the world until something has come about, or calls it a violation.
func await(w *world, what string, done func() bool) {
	for end := w.now.Add(healTime); w.violation == "" && !done(); w.step() {
		if w.now.After(end) {
			w.violate("%s has not come about", what)
		}
	}
}

func newestSaved(w *world) (newest *fact) {
	for _, f := range w.facts {
		if !f.saved.IsZero() {
			newest = f
		}
	}
	return newest
}

// newestKept is newestSaved, unless a call has taken its place whose ranks died before they could hear of that.
func newestKept(w *world) *fact {
	f, cat := newestSaved(w), w.groups[len(w.groups)-1].cat
	if next := w.fact(cat.LastId); cat.Find(f.id) == nil && next != nil && next.id > f.id && next.logged {
		return next
	}
	return f
}

// repaired reports whether each of f's bundles is in two rows.
func repaired(w *world, f *fact) bool {
	return !slices.ContainsFunc(f.call.bundles, func(bundle uint64) bool {
		rows := map[string]bool{}
		for _, n := range w.nodes {
			if c, has := n.copies[bundle]; has && !lent(n, c) {
				rows[n.row] = true
			}
		}
		return len(rows) < 2
	})
}

// survivesWithout reports whether other nodes have f's record and all of its bundles.
func survivesWithout(w *world, f *fact, lost *node) bool {
	elsewhere := func(test func(*node) bool) bool {
		return slices.ContainsFunc(w.nodes, func(n *node) bool { return n != lost && n.up && test(n) })
	}
	onlyThere := func(bundle uint64) bool {
		return !elsewhere(func(n *node) bool { return n.copies[bundle].bundle != nil })
	}
	return elsewhere(func(n *node) bool { return n.records[f.id] != nil }) && !slices.ContainsFunc(f.call.bundles, onlyThere)
}

func fetches(n *node) bool {
	return n.up && slices.ContainsFunc(n.down.GetOrders().GetTasks(), func(t *pb.Task) bool { return t.Kind == pb.Task_FETCH && n.tasks[t.Id] == nil })
}

// playRows loses a row at the moment of a save, while nothing can drain and no run follows. If most nodes are
// left, it loses a node in the midst of its repair, or freezes one that has a last copy, and then loses a second row. The usual faults follow.
func playRows(w *world) {
	w.drainOdds = 1 << 20
	await(w, "a save", func() bool { return newestSaved(w) != nil })
	w.noLaunch, w.runs[len(w.runs)-1].nextCall = true, epochStart.Add(time.Hour)
	w.pass(time.Duration(w.rand.IntN(2)) * 5 * time.Second)
	for range 2 {
		row, left := w.nodes[w.rand.IntN(len(w.nodes))].row, map[string]bool{}
		loseForGood(w, inRow(w, row))
		if f := newestKept(w); f.excused {
			w.violate("checkpoint %d did not survive the loss of %s", f.id, row)
		}
		up := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.up })
		for _, n := range up {
			left[n.row] = true
		}
		if 2*(len(up)-1) <= len(w.nodes) || len(left) < 3 {
			break
		}
		await(w, "a leader that has missed them", func() bool { return len(w.newestLeader().heard) == len(up) })
		w.pass(4 * tick) // for a save that was under way
		await(w, "a repair", func() bool { return repaired(w, newestKept(w)) || slices.ContainsFunc(w.nodes, fetches) })
		if i := slices.IndexFunc(w.nodes, fetches); i >= 0 && survivesWithout(w, newestKept(w), w.nodes[i]) {
			w.logf("lose %s during its repair", w.nodes[i].name)
			loseForGood(w, w.nodes[i:i+1])
		} else if i >= 0 {
			n := w.nodes[i]
			w.logf("freeze %s during its repair", n.name)
			n.frozen = true
			w.later(func() { n.frozen = false })
		}
		await(w, "the end of the repair", func() bool {
			f := newestKept(w)
			return repaired(w, f) && w.newestLeader().rows(keeps(f.id)) > 1 && !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.frozen })
		})
	}
	w.noLaunch, w.drainOdds, w.runs[len(w.runs)-1].broken = false, 0, true
	for _, n := range w.nodes {
		w.start(n)
	}
	w.play()
}

func TestACheckpointSurvivesARow(t *testing.T) {
	first, count, log := *from, max(1, *seeds/4), (func(string))(nil)
	if *seed != 0 {
		first, count, log = *seed, 1, func(line string) { t.Log(line) }
	}
	for s := first; s < first+count; s++ {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			t.Parallel()
			w := newWorld(s, log, inRows)
			playRows(w)
			require.Empty(t, w.violation, "seed %d %s", s, w.violation)
		})
	}
}

// The only rank dies with its row while its second call is being saved, and one checkpoint is kept.
func TestASaveThatNoRankHeardOfIsRepaired(t *testing.T) {
	w := newWorld(1606, nil, inRows)
	playRows(w)
	require.Empty(t, w.violation)
}
