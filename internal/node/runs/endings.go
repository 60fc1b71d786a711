package runs

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
)

// rememberedFailures leaves room for the runs of an earlier launch that fail after the current one's.
const rememberedFailures = 4

// failure returns why the run would not count as a success if it ended now, or nil.
func (r *run) failure() *pb.Endings_Failure {
	var first *rank
	for _, k := range r.ranks {
		if !k.connected && (k.died || k.unrestored != nil) && (first == nil || k.id < first.id) {
			first = k
		}
	}
	if first == nil {
		return nil
	}
	f := &pb.Endings_Failure{Serial: r.serial, Run: r.id, Reason: fmt.Sprintf("rank %d left without kedge_close", first.id)}
	if !first.died {
		f.Restore, f.Reason = true, "its restore failed: "+board.Text(first.unrestored)
	}
	return f
}

// noteOpening numbers a new run. It has not failed after all if its ranks had only lost their connections,
// or if its program opens again to try another checkpoint, which adds +N to the ID.
func (r *run) noteOpening() {
	program := func(id string) string { name, _, _ := strings.Cut(id, "+"); return name }
	r.host.opened++
	r.serial = r.host.opened
	r.host.failures = slices.DeleteFunc(r.host.failures, func(f *pb.Endings_Failure) bool {
		return f.Run == r.id || f.Restore && program(f.Run) == program(r.id)
	})
}

// noteEnding keeps the failure of a run that is being forgotten.
func (r *run) noteEnding() {
	if f, host := r.failure(), r.host; f != nil {
		host.failures = append(host.failures, f)
		host.failures = host.failures[max(len(host.failures)-rememberedFailures, 0):]
	}
}

func (host *Host) endings() *pb.Endings {
	e := &pb.Endings{Opened: host.opened, Failures: slices.Clone(host.failures)}
	for _, r := range host.runs {
		if f := r.failure(); f != nil {
			e.Failures = append(e.Failures, f)
		}
	}
	slices.SortFunc(e.Failures, func(a, b *pb.Endings_Failure) int { return cmp.Compare(a.Serial, b.Serial) })
	return e
}
