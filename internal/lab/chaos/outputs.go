package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/lab/history"
)

// withOutputs has each rank append its steps to an output. Ranks that are frozen, cut off or merely replaced live on beside their successors.
func withOutputs(r *runner) {
	r.outputs = filepath.Join(r.Dir, "outputs")
	warmUp(r)
	for i, name := range []string{"kill-rank", "freeze-node", "cut-rack", "kill-leader", "freeze-rack", "wipe-all"} {
		episode(r, kindNamed(name), pick(r, phases))
		phases[i%4].reach(r)
		r.launch(nil)
		r.recovered()
	}
	last := r.steps(2).called
	for rank := range r.ranks {
		e := history.Event{Op: history.Rows, Rank: rank, Step: last}
		var err error
		if e.Note, err = readRows(outputOf(r.outputs, rank)); err != nil {
			e.Error = err.Error()
		}
		r.record.Note(e)
	}
	r.conclude()
}

func outputOf(dir string, rank int) string { return filepath.Join(dir, fmt.Sprint("rows.", rank)) }

func readRows(path string) (string, error) {
	text, err := os.ReadFile(path)
	var rows []int64
	for line := range strings.Lines(string(text)) {
		row, _ := strconv.ParseInt(strings.TrimSuffix(line, "\n"), 10, 64) // no step is 0
		rows = append(rows, row)
	}
	return history.Spans(rows), err
}

func (r *recordingRank) nameOutput() (err error) {
	if r.Outputs != "" {
		r.output, err = r.kedge.OutputPath(outputOf(r.Outputs, r.Rank.Rank))
	}
	return err
}

// recordRows notes what a restore has left in the output, unless a later run has already taken that away.
func (r *recordingRank) recordRows(step int64) {
	if rows, err := readRows(r.output); err == nil && step > 0 {
		e := r.event(history.Rows)
		e.Step, e.Note = step, rows
		r.record.Note(e)
	}
}

// appendRow opens the output anew each time, as the worst of stale ranks would.
func (r *recordingRank) appendRow(step int64) error {
	if r.output == "" {
		return nil
	}
	f, err := os.OpenFile(r.output, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(f, step)
	return errors.Join(err, f.Close())
}
