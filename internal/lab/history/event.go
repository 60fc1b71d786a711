// Package history is the record of a fault run, and the checker that judges the
// record against Kedge's promises. It knows the service only by what ranks and
// operators sent and got back, and imports none of its code.
//
// A history is any number of files of JSON lines, one Event a line, in any order.
package history

import "time"

// Version is the format that this package reads and writes.
const Version = 1

// Op is the kind of an Event.
type Op string

// What a rank does. Run and Rank are set in each.
const (
	Open       Op = "open"       // Size, Node, Domain
	SetUp      Op = "set-up"     // Note is the run that computed what it has
	Probe      Op = "probe"      // ID, Step
	Restore    Op = "restore"    // ID, Step, and the Digest of what came back
	Checkpoint Op = "checkpoint" // Step, Pinned, Replaces, and the Digest at the call; returns once every byte is rewritten
	Saved      Op = "saved"      // ID and Step were reported saved
	Durable    Op = "durable"    // ID and Step were reported durable
	Skip       Op = "skip"       // kedge_wait said that Step was skipped, and why in Error
	Rows       Op = "rows"       // its output had the rows in Note once Step was restored, or with no Run once the job had ended there
	Final      Op = "final"      // the Digest of the model after its last Step
	Exit       Op = "exit"       // the rank's process is gone; if its launcher killed it, Call is when
)

// What a rank of a watched program does. It knows steps, and no IDs.
const (
	Wrote   Op = "wrote"   // it began its part of the set of Step, which will have the Digest
	Marked  Op = "marked"  // it is about to mark its part of the set of Step as done
	Resumed Op = "resumed" // it was given Step, and its files had the Digest; Error if anything else was amiss
)

// What an operator does. An operation that failed may still have taken effect.
const (
	List     Op = "list"     // Entries
	Pin      Op = "pin"      // ID
	Unpin    Op = "unpin"    // ID, or 0 to give up the pins that were skipped
	Rollback Op = "rollback" // From the old ID to the new ID
	Verify   Op = "verify"   // every copy was checked and mended
	Drain    Op = "drain"    // a drain that is waited for, or a clean
	Arrays   Op = "arrays"   // the global arrays of ID and Step were read from the store, and had the Digest
	Rule     Op = "rule"     // the store keeps Size checkpoints, Step steps or else Every apart
	Reset    Op = "reset"
	Recover  Op = "recover"
)

// What is seen or done from outside.
const (
	Header    Op = "header"    // Version, Boot and Offset
	Node      Op = "node"      // Node is in Domain, and may be Diskless
	Fault     Op = "fault"     // Harm was done to Node, or to the store if there is none, from Call to Return
	Stop      Op = "stop"      // the launcher begins to kill the ranks of the run that Note names
	Ended     Op = "ended"     // kedge run, started at Call, exited with Code; the store alone then had the Entries
	Repaired  Op = "repaired"  // with no fault left, a list showed these Entries with all their copies
	Whole     Op = "whole"     // each shard of ID is known to have a good copy within reach
	Sample    Op = "sample"    // the Usage of Node's agent
	Steady    Op = "steady"    // from Call to Return the load did not change, so usage must not grow
	Reference Op = "reference" // the Digest that Rank has at Step in a run with no checkpoints
	Foreign   Op = "foreign"   // a planted file was looked for; Error if it is gone or changed
	Spared    Op = "spared"    // a file of a checkpoint that nothing had made dispensable was looked for; Error if it is gone
	Intrusion Op = "intrusion" // a stranger tried what Note says; Error if it worked
	Crash     Op = "crash"     // a process ended, or raced, without being told to
	Await     Op = "await"     // the runner waited for what Note says; Error if it never came
)

// Harm is what a fault does to a node or the store.
type Harm string

// The harms.
const (
	Kill     Harm = "kill"      // memory is lost, and in a power cut unsynced writes too
	Wipe     Harm = "wipe"      // a kill after which the disk is empty or old
	Freeze   Harm = "freeze"    // the agent or the store stands still
	Cut      Harm = "cut"       // some of its traffic is dropped
	Corrupt  Harm = "corrupt"   // bytes that it holds were changed or removed
	Backup   Harm = "backup"    // the store, or its log alone, was put back to what it once was
	Slow     Harm = "slow"      // its disk or its link is slow, or its disk hangs
	Full     Harm = "full"      // it has no room
	StopRank Harm = "stop-rank" // ranks on the node were frozen or killed
	Clock    Harm = "clock"     // its wall clock jumped
)

// The results of kedge.h that the promises speak of.
const (
	OK          = 0
	None        = 1
	Skipped     = 2
	Replaced    = -4
	Lost        = -6
	Unreachable = -7
	Unsafe      = -10
	Failed      = -11
)

// Time is microseconds since the Unix epoch.
type Time int64

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Microsecond }

func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000") }

// Event is one line. An operation that may never return is written twice: before
// the call without Return, and after it in full.
type Event struct {
	Op     Op     `json:"op"`
	Call   Time   `json:"call"`
	Return Time   `json:"return,omitempty"`
	Run    string `json:"run,omitempty"`
	Rank   int    `json:"rank,omitempty"`
	Size   int    `json:"size,omitempty"`
	Node   string `json:"node,omitempty"`
	Domain string `json:"domain,omitempty"`
	ID     int64  `json:"id,omitempty"`
	From   int64  `json:"from,omitempty"`
	Step   int64  `json:"step,omitempty"`
	Digest string `json:"digest,omitempty"`
	Pinned bool   `json:"pinned,omitempty"`
	Code   int    `json:"code,omitempty"`
	Error  string `json:"error,omitempty"`
	Note   string `json:"note,omitempty"`

	Replaces bool `json:"replaces,omitempty"` // the user allowed the call to push out other work
	Global   bool `json:"global,omitempty"`   // the Digest is of global arrays, and so the same on every rank
	// Of a Checkpoint: how long the rank, or the helper that it slept for, had to wait for a core, and how long a step and a copy of its state take it.
	Starved  time.Duration `json:"starved,omitempty"`
	Work     time.Duration `json:"work,omitempty"`
	Lasted   time.Duration `json:"lasted,omitempty"` // so far, if it has not returned
	Every    time.Duration `json:"every,omitempty"`
	Harm     Harm          `json:"harm,omitempty"`
	Diskless bool          `json:"diskless,omitempty"`
	Entries  []Entry       `json:"entries,omitempty"`
	Usage    *Usage        `json:"usage,omitempty"`

	Version int    `json:"version,omitempty"`
	Boot    string `json:"boot,omitempty"`
	Offset  Time   `json:"offset,omitempty"` // the wall clock's reading at that boot
}

// Entry is one checkpoint in a list. The names are those of `kedge list --json`.
type Entry struct {
	ID     int64  `json:"id"`
	Step   int64  `json:"step"`
	State  string `json:"state"` // saved, durable or lost
	Pinned bool   `json:"pinned,omitempty"`
	Short  int    `json:"bundles_short,omitempty"` // with too few copies
}

// Usage is what the kernel says of one agent, or of the store if the event names no node.
type Usage struct {
	Buffers     int64 `json:"buffers,omitempty"`   // bytes of shared memory
	Snapshots   int64 `json:"snapshots,omitempty"` // of those, the most that can be in snapshot buffers
	MemoryCap   int64 `json:"memory_cap,omitempty"`
	Heap        int64 `json:"heap,omitempty"` // bytes of private memory
	Peak        int64 `json:"peak,omitempty"` // the most bytes that were ever resident, of any kind
	Descriptors int64 `json:"descriptors,omitempty"`
	Disk        int64 `json:"disk,omitempty"` // bytes
	DiskCap     int64 `json:"disk_cap,omitempty"`
	Files       int64 `json:"files,omitempty"`
}

// succeeded reports whether the operation returned, and without an error.
func (e *Event) succeeded() bool { return e.Return != 0 && e.Code == OK && e.Error == "" }

// forever stands for the end of what never ended.
const forever = Time(1) << 60

func (e *Event) end() Time {
	if e.Return == 0 {
		return forever
	}
	return e.Return
}
