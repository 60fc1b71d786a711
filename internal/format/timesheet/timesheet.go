// Package timesheet accounts for a job's wall time. Time comes in only through Pass, and all else moves it
// from one account to another, so the accounts add up whatever happens. It reads no clock.
package timesheet

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// Account is one use of time.
type Account = pb.Timesheet_Account

// The accounts. The job's runtime is all but Queue, and what it has lost is the rest but Work.
const (
	Queue             = pb.Timesheet_QUEUE
	Work              = pb.Timesheet_WORK
	Checkpoints       = pb.Timesheet_CHECKPOINTS
	Redone            = pb.Timesheet_REDONE
	Relaunches        = pb.Timesheet_RELAUNCHES
	NodeWaits         = pb.Timesheet_NODE_WAITS
	AllocationChanges = pb.Timesheet_ALLOCATION_CHANGES
)

// A sheet goes with every lease and log entry, so it stays within about 2 KiB.
const (
	keptFailures = 10
	detailBytes  = 120
)

// Sheet has the rules by which a pb.Timesheet changes.
type Sheet struct{ *State }

// State is a sheet's fields, without the methods of a message.
type State pb.Timesheet

// Of returns a copy of t, which may be nil.
func Of(t *pb.Timesheet) Sheet {
	if t == nil {
		return Sheet{&State{}}
	}
	return Sheet{(*State)(proto.CloneOf(t))}
}

// Message returns a copy of s.
func (s Sheet) Message() *pb.Timesheet { return proto.CloneOf((*pb.Timesheet)(s.State)) }

// Newest returns the later of the sheets in a log entry and in its epoch's lease, or nil if the job has none.
func Newest(entry *pb.Ledger, lease *pb.Lease) (newest *pb.Timesheet) {
	for _, t := range []*pb.Timesheet{entry.GetTimesheet(), lease.GetTimesheet()} {
		if t != nil && t.ResetAt == entry.GetResetAt() && t.Version >= newest.GetVersion() {
			newest = t
		}
	}
	return newest
}

// Spent returns the milliseconds in an account.
func (s Sheet) Spent(a Account) int64 {
	if int(a) >= len(s.SpentMs) {
		return 0
	}
	return s.SpentMs[a]
}

// Wall returns those in all of them.
func (s Sheet) Wall() (ms int64) {
	for _, spent := range s.SpentMs {
		ms += spent
	}
	return ms
}

// Runtime returns the wall time without that in the queue.
func (s Sheet) Runtime() int64 { return s.Wall() - s.Spent(Queue) }

// Lost returns the runtime that has not moved the job on.
func (s Sheet) Lost() int64 { return s.Runtime() - s.Spent(Work) }

func (s Sheet) add(a Account, ms int64) {
	for int(a) >= len(s.SpentMs) {
		s.SpentMs = append(s.SpentMs, 0)
	}
	s.SpentMs[a] += ms
	if a != Queue {
		s.HeldNodeMs += ms * int64(s.HeldNodes)
	}
	if a == Work {
		s.WorkNodeMs += ms * int64(s.Nodes)
	}
	if s.FailedRun != "" && (a == Relaunches || a == NodeWaits) {
		s.addToRecovery(ms)
	}
	if n := len(s.LastFailures); n > 0 && s.FailedRun != "" && a != Work && a != Queue {
		s.LastFailures[n-1].LostMs = max(0, s.LastFailures[n-1].LostMs+ms)
	}
}

// Pass gives time to the open account.
func (s Sheet) Pass(ms int64) {
	s.add(s.Open, max(0, ms))
	s.OpenMs += max(0, ms)
}

// PassUnwatched is Pass for time of which nothing is known. A checkpoint may yet show that some of it was work.
func (s Sheet) PassUnwatched(ms int64) {
	s.Pass(ms)
	s.Unwatched, s.UnwatchedMs = s.Open, s.UnwatchedMs+max(0, ms)
}

// Move moves time between accounts, as far as the first has it, and returns how much.
func (s Sheet) Move(from, to Account, ms int64) int64 {
	ms = max(0, min(ms, s.Spent(from)))
	s.add(to, ms)
	s.add(from, -ms)
	return ms
}

// Turn opens an account as of some time ago, but no earlier than the last turn.
func (s Sheet) Turn(to Account, agoMs int64) {
	if to != s.Open {
		s.Open, s.OpenMs = to, s.Move(s.Open, to, min(agoMs, s.OpenMs))
	}
	if to == Work && s.FailedRun != "" {
		s.endRecovery()
	}
}

// Hold says how many nodes the job holds from now on.
func (s Sheet) Hold(nodes uint32) {
	if s.HeldNodes == 0 && s.Runtime() > 0 { // an earlier release kept the sheet so far
		s.HeldNodeMs, s.WorkNodeMs, s.HeldEstimated = s.Runtime()*int64(s.Nodes), s.Spent(Work)*int64(s.Nodes), true
	}
	s.HeldNodes = nodes
}

// StartAfter is for a new sheet. The job would need its first start-up without Kedge too, so that uses nodes, but is no part of the runtime.
func (s Sheet) StartAfter(ms int64) { s.HeldNodeMs, s.FirstStartMs = ms*int64(s.HeldNodes), ms }

// Employ says how many of the nodes have ranks from now on.
func (s Sheet) Employ(nodes uint32) {
	s.Nodes, s.WorkNodeMs, s.FirstStartMs = nodes, s.WorkNodeMs+s.FirstStartMs*int64(nodes), 0
}

// Fail counts a failure of the newest run, some time ago, unless that has done no work since its last, or had none left to do.
func (s Sheet) Fail(agoMs int64, detail string) {
	if s.FailedRun == s.Run || s.Parted {
		return
	}
	s.Failures, s.FailedRun = s.Failures+1, s.Run
	s.LastFailures = append(s.LastFailures[max(0, len(s.LastFailures)+1-keptFailures):], &pb.Failure{UnixMs: s.UntilUnixMs})
	s.Turn(Relaunches, agoMs)
	s.Explain(detail)
}

// Explain gives the cause of the last failure.
func (s Sheet) Explain(detail string) {
	s.LastFailures[len(s.LastFailures)-1].Detail = strings.ToValidUTF8(detail[:min(len(detail), detailBytes)], "")
}

// Commit notes a new checkpoint, and the work that it holds.
func (s Sheet) Commit(id uint64, workMs int64) { s.Head, s.HeadWorkMs, s.UnwatchedMs = id, workMs, 0 }

// Resume takes the job back to a checkpoint, or with nil to its start. The work is then what that checkpoint
// holds, so one rule serves for a failure, a fall back and a rollback, and nothing is undone twice.
func (s Sheet) Resume(from *pb.Record) {
	held := from.GetWorkMs()
	if from.GetId() == s.Head {
		held = s.HeadWorkMs
	} else if from.GetId() > s.Head && from.WorkMs == nil && from.Run != 0 { // an earlier release made it
		held = s.Spent(Work)
	}
	switch beyond := s.Spent(Work) - held; {
	case beyond >= 0 && s.Parted && from.GetId() == s.Head:
		s.Move(Work, AllocationChanges, beyond)
	case beyond >= 0:
		s.Move(Work, Redone, beyond)
	case from.GetRun() == 0: // a rollback has brought back what was passed over
		s.Move(Redone, Work, -beyond)
	default:
		s.Move(s.Unwatched, Work, min(-beyond, s.UnwatchedMs))
	}
	s.Commit(from.GetId(), s.Spent(Work))
	s.Parted = false
}
