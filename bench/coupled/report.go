package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"halyard.example/kedge/bench/internal/table"
)

const (
	lostRow      = "Runtime lost, %"
	idleRow      = "- idle agents"
	pauseRow     = "- pause"
	saveRow      = "- save"
	drainRow     = "- drain"
	stepsRow     = "Lost to longer steps, not barriers, %"
	takenRow     = "Taken from the ranks' cores, %"
	agentsRow    = "By pauses and agents, at most, % of the work"
	lateRow      = "- after an interval's first fifth"
	stolenRow    = "Stolen by the hypervisor, %"
	savedRow     = "Time to saved, ms"
	skipsRow     = "Skipped checkpoints"
	restoreRow   = "Restore from own node, ms"
	processorRow = "Agents' processor time, s a GiB"
	undrainedRow = "- with no drain"
	idleCoreRow  = "An idle agent, % of a core"
	memoryRow    = "Agents' peak memory, in states"
	storeRow     = "Store's rate used, %"
)

var rowOrder = []string{
	lostRow, idleRow, pauseRow, saveRow, drainRow, takenRow, agentsRow, lateRow, stepsRow, stolenRow,
	savedRow, skipsRow, restoreRow, processorRow, undrainedRow, idleCoreRow, memoryRow, storeRow,
}

// base is the time of an interval with no agents.
func (r round) base() float64 { return (r.before.mean("interval") + r.after.mean("interval")) / 2 }

func (r round) lost(run samples) float64 { return 100 * (1 - r.base()/run.mean("interval")) }

// beyondBase is how much more of each interval a figure of the job takes than with no agents, in percent.
func (r round) beyondBase(run samples, figure string) float64 {
	return 100 * (run.mean(figure) - (r.before.mean(figure)+r.after.mean(figure))/2) / run.mean("interval")
}

func pausePercent(run samples) float64 { return 100 * run.mean("pause") / run.mean("interval") }

// floorFigures takes the drain's floor to be the save's, for the share of the bytes that go to the store.
func (r round) floorFigures() map[string]float64 {
	if r.floor == nil {
		return nil
	}
	pause := pausePercent(r.floor)
	save := r.lost(r.floor) - pause
	return map[string]float64{
		lostRow: pause + save + save/storeShare, idleRow: 0, pauseRow: pause, saveRow: save, drainRow: save / storeShare,
		takenRow: r.beyondBase(r.floor, "taken"), stepsRow: r.beyondBase(r.floor, "stepping"), stolenRow: 100 * r.floor.mean("stolen"),
	}
}

func (o *options) buildFigures(r round, b buildRound) map[string]float64 {
	state := float64(o.bytes) * float64(o.ranks())
	seconds := func(run samples) float64 { return run.mean("end") - run.mean("start") }
	perGiB := func(run samples) float64 {
		return run.mean("agent_seconds") / (state * float64(len(run["interval"])) / (1 << 30))
	}
	f := map[string]float64{
		lostRow: r.lost(b.whole), pauseRow: pausePercent(b.whole),
		takenRow: r.beyondBase(b.whole, "taken"), stepsRow: r.beyondBase(b.whole, "stepping"), stolenRow: 100 * b.whole.mean("stolen"),
		skipsRow: b.whole.mean("skips"), restoreRow: 1e3 * b.whole.mean("restore"),
		processorRow: perGiB(b.whole), memoryRow: b.whole.mean("agent_bytes") / state,
		storeRow: 100 * b.whole.mean("store_bytes") / seconds(b.whole) / o.storeRate(),
	}
	f[lateRow] = 100 * b.whole.mean("agent_late") / o.interval.Seconds()
	f[agentsRow] = f[lateRow] + 100*b.whole.mean("agent_early")/o.interval.Seconds()
	if saved := b.whole["saved"]; len(saved) > 0 {
		f[savedRow] = 1e3 * table.Median(saved)
	}
	if b.idle != nil {
		f[idleRow] = r.lost(b.idle)
		f[saveRow] = r.lost(b.undrained) - f[idleRow] - pausePercent(b.undrained)
		f[drainRow] = f[lostRow] - f[idleRow] - f[pauseRow] - f[saveRow]
		f[undrainedRow] = perGiB(b.undrained)
		f[idleCoreRow] = 100 * b.idle.mean("agent_seconds") / seconds(b.idle) / float64(o.allNodes())
	}
	return f
}

func (o *options) report(w io.Writer, l load, rounds []round) error {
	head := []string{""}
	for _, prefix := range o.prefixes {
		head = append(head, filepath.Base(prefix))
	}
	if o.floor {
		head = append(head, "floor")
	}
	values := make([]samples, len(head)-1) // by column, then row
	for column := range values {
		values[column] = samples{}
	}
	var bases, taken []float64
	for _, r := range rounds {
		bases = append(bases, r.before.mean("interval"), r.after.mean("interval"))
		taken = append(taken, 100*r.after.mean("taken")/r.after.mean("interval"))
		for column := range values {
			figures := r.floorFigures()
			if column < len(r.builds) {
				figures = o.buildFigures(r, r.builds[column])
			}
			for row, value := range figures {
				values[column][row] = append(values[column][row], value)
			}
		}
	}
	var rows [][]string
	for _, title := range rowOrder {
		row := []string{title}
		for _, column := range values {
			row = append(row, table.Cell(column[title]))
		}
		if slices.Max(row[1:]) != "" {
			rows = append(rows, row)
		}
	}
	fmt.Fprintf(w, "\n%d ranks x %s on %d nodes, %v steps bound by the %s, user %d. Median (lowest-highest) of %d.\n",
		o.ranks(), o.size, o.allNodes(), l.step, l.work, os.Getuid(), len(rounds))
	fmt.Fprintf(w, "With no agents, an interval took %.3f s, of which %.2f%% was taken from the ranks' cores, and runs differed by %.2f%%.\n\n",
		table.Median(bases), table.Median(taken), 100*(slices.Max(bases)/slices.Min(bases)-1))
	return table.Write(w, head, rows)
}
