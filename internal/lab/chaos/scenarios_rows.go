package chaos

import (
	"fmt"
	"slices"
)

// rowScenarios have racks in rows. The checker takes each row for one domain, so no loss within a row excuses anything.
func rowScenarios() []scenario {
	return []scenario{
		{name: "rows", script: eachRow, layout: []int{1, 1, 1, 1, 1, 1}, rows: []int{0, 0, 0, 0, 1, 1}, ranks: 6, bytes: 256 << 10, flags: noDrains},
		{name: "row-stays-down", script: rowStaysDown, layout: []int{1, 1, 1, 1, 1}, rows: []int{0, 0, 0, 1, 1}, ranks: 3, bytes: 256 << 10, flags: noDrains},
		{
			name: "rows-diskless", script: eachRow, layout: []int{1, 1, 1, 1, 1, 1}, rows: []int{0, 0, 1, 1, 2, 2}, ranks: 6, bytes: 256 << 10,
			diskless: true, flags: slices.Concat(noDrains, []string{"--copies", "3"}),
		},
	}
}

// domain returns the widest one that a rack is in.
func (s scenario) domain(rack int) string {
	if s.rows == nil {
		return fmt.Sprint("rack", rack)
	}
	return fmt.Sprint("row", s.rows[rack])
}

// placeFlags returns those that put a node in its row, if there are rows.
func (r *runner) placeFlags(node int) []string {
	rack := slices.IndexFunc(r.racks, func(nodes []int) bool { return slices.Contains(nodes, node) })
	if r.rows == nil {
		return nil
	}
	return []string{"--domain", fmt.Sprint(r.domain(rack), "/rack", rack)}
}

func nodesOfRow(r *runner, row int) (nodes []int) {
	for rack, in := range r.rows {
		if in == row {
			nodes = append(nodes, r.racks[rack]...)
		}
	}
	return nodes
}

// eachRow loses every row in turn, the moment that a checkpoint is called saved.
func eachRow(r *runner) {
	r.relaunch()
	for row := range slices.Max(r.rows) + 1 {
		r.saving()
		loseRack(r, nodesOfRow(r, row))
		r.settle()
	}
	r.conclude()
}

// rowStaysDown needs the job to save within one row while the other is away, and its last checkpoint to reach that one once it is back.
func rowStaysDown(r *runner) {
	r.relaunch()
	r.saving()
	r.wipe(nodesOfRow(r, 1)...)
	r.stop()
	saved := r.steps(2).saved
	r.heal()
	r.settle()
	r.wipe(nodesOfRow(r, 0)...)
	r.heal()
	got := r.steps(0).from
	r.expect(got == saved, fmt.Sprint("checkpoint ", saved, " to outlast its row"), got)
	r.conclude()
}
