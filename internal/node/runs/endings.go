package runs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
	"halyard.example/kedge/internal/node/snapshot"
)

// rememberedFailures leaves room for the runs of an earlier launch that fail after the current one's.
const rememberedFailures = 4

// failure returns why the run would not count as a success if it ended now, or nil.
func (r *run) failure() *pb.Endings_Failure {
	var first *rank
	for _, k := range r.ranks {
		if !k.connected && (k.died || k.unrestored != nil && !k.overtaken()) && (first == nil || k.id < first.id) {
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
	f.Ranks = uint32(len(r.ranks))
	for _, k := range r.ranks {
		if at := tick.Job.At(k.leftAt); k.died && (f.DiedNs == 0 || at < f.DiedNs) {
			f.DiedNs = at
		}
	}
	if errcode.CodeOf(first.unrestored) == errcode.Mismatch {
		f.Mismatch = board.Text(first.unrestored)
	}
	return f
}

// overtaken reports whether a command's other ranks have found no checkpoint, and gone on to their next. It then finds none either.
func (k *rank) overtaken() bool {
	return strings.HasPrefix(k.run.id, rankenv.CommandPrefix) && k.host.Orders.Job == "" && errcode.CodeOf(k.unrestored) == errcode.Replaced
}

// ending is a failure, and the processes that may yet make up for it.
type ending struct {
	*pb.Endings_Failure
	pids []int
}

// noteOpening forgives a process that had only lost its connection, or that opens again after a refusal or a failed restore,
// as to try another checkpoint. A script's later programs may have the same run ID, and make up for nothing.
func (r *run) noteOpening(hello snapshot.Hello) {
	host := r.host
	if r.serial == 0 {
		host.opened++
		r.serial = host.opened
	}
	host.failures = slices.DeleteFunc(host.failures, func(e ending) bool { return slices.Contains(e.pids, hello.PID) && (e.Run == r.id || e.Restore) })
	if pid, had := r.pids[hello.Rank]; had && pid != hello.PID {
		r.noteEnding()
	}
	r.pids[hello.Rank] = hello.PID
}

// noteRefusal keeps the failure of a process that has not got as far as a run.
func (host *Host) noteRefusal(hello snapshot.Hello, why error) {
	if hello.Calls == 0 && hello.RunNumber == 0 {
		host.opened++
		host.remember(&pb.Endings_Failure{Serial: host.opened, Run: hello.Run, Restore: true, Reason: "its ranks were refused: " + board.Text(why)}, hello.PID)
		host.Notify()
	}
}

// noteEnding keeps the failure of a run that is being forgotten.
func (r *run) noteEnding() {
	if f := r.failure(); f != nil {
		r.host.remember(f, slices.Collect(maps.Values(r.pids))...)
	}
}

func (host *Host) remember(f *pb.Endings_Failure, pids ...int) {
	host.failures = append(host.failures, ending{f, pids})
	host.failures = host.failures[max(len(host.failures)-rememberedFailures, 0):]
}

func (host *Host) endings() *pb.Endings {
	e := &pb.Endings{Opened: host.opened}
	for _, kept := range host.failures {
		e.Failures = append(e.Failures, kept.Endings_Failure)
	}
	for _, r := range host.runs {
		if f := r.failure(); f != nil {
			e.Failures = append(e.Failures, f)
		}
	}
	slices.SortFunc(e.Failures, func(a, b *pb.Endings_Failure) int { return cmp.Compare(a.Serial, b.Serial) })
	return e
}
