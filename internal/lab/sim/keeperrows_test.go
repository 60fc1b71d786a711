package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// inTwoRows gives each row two racks, so that keepers can be in two racks of one row.
func inTwoRows(w *world) {
	for i, n := range w.nodes {
		n.domain, n.row = fmt.Sprint("rack", i%4), fmt.Sprint("row", i%2)
	}
}

func rowsOf(nodes []*node) int {
	rows := map[string]bool{}
	for _, n := range nodes {
		rows[n.row] = true
	}
	return len(rows)
}

// checkKeepersRows requires that, with no faults, a job in two rows goes to no keepers in one.
func checkKeepersRows(c *chain, keepers *allocation) {
	for _, from := range c.allocations {
		if from.name == keepers.from && c.calm && rowsOf(c.nodesOf(from)) > 1 && rowsOf(c.nodesOf(keepers)) < 2 {
			c.w.violate("a job in two rows has gone to %s, which is in one", keepers.name)
		}
	}
}

// loseKeepersRow takes a keeper that is alone in its row away, just as they get the job. The others may be in two racks.
func loseKeepersRow(c *chain, keepers *allocation) {
	w, nodes := c.w, c.nodesOf(keepers)
	for _, n := range nodes {
		alone := !slices.ContainsFunc(nodes, func(m *node) bool { return m != n && m.row == n.row })
		if alone && len(nodes) > 2 && !c.calm && !c.quiet {
			cutPower(w, n)
			w.excuse()
			w.undo = append(w.undo, timed{w.now.Add(20 * time.Second), func() { w.start(n) }})
		}
	}
}

// checkReleaseByRows requires that such a job's nodes go only once the keepers have f in two rows, whichever keepers were lost meanwhile.
func checkReleaseByRows(w *world, l *leader, f *fact) {
	stored := l.group.cat.Stored
	inOneRow := func(b *pb.Bundle) bool {
		var holders []*node
		for n, up := range l.heard {
			if l.allocations[n] == stored.Allocation && owns(b)(up) {
				holders = append(holders, n)
			}
		}
		return rowsOf(holders) < 2
	}
	if stored.Keeping.GetZoning() != nil && slices.ContainsFunc(f.record.Bundles, inOneRow) {
		w.violate("the donors were released, though the keepers have checkpoint %d in only one row", f.id)
	}
}

func TestKeepersOutliveARow(t *testing.T) {
	first, count, log := *from, max(1, *seeds/2), (func(string))(nil)
	if *seed != 0 {
		first, count, log = *seed, 1, func(line string) { t.Log(line) }
	}
	for s := first; s < first+count; s++ {
		if s%tightEvery == 0 { // a row may be given up for want of room, which the checks do not model
			continue
		}
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			t.Parallel()
			c := newChain(s, log, inTwoRows)
			c.smallJobs = true
			c.play()
			require.Empty(t, c.w.violation, "seed %d %s", s, c.w.violation)
		})
	}
}
