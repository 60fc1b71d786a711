// Package snapshot serves a node's ranks: it speaks the client protocol, copies
// their regions into buffers, and serves their write faults. Every decision is
// left to a Host.
package snapshot

import (
	"context"
	"time"

	"halyard.example/kedge/internal/format/bundle"
)

// ChunkBytes is the size of every chunk of a shard but its last.
const ChunkBytes = bundle.ChunkBytes

// Region is a named part of a shard, which lies in its buffer as it does in a bundle.
type Region = bundle.Region

// Buffer is a memfd, mapped into the agent.
type Buffer interface {
	// ID is never shared with another memfd, so a rank can keep its mapping. See MEMFD_SHIFT in protocol.h.
	ID() uint64
	Fd() int
	// Bytes may be longer than the shard in it.
	Bytes() []byte
	// Allocated waits until the pages exist, or ctx ends.
	Allocated(ctx context.Context) error
}

// Hello is what a rank says of itself. Its user has been checked.
type Hello struct {
	Job, Run   string
	Rank, Size uint32
	PID        int
	// A rank that reconnects after its agent was restarted has made Calls
	// checkpoint calls, and was last told Status.RunNumber.
	Calls, RunNumber uint64
	// Restores is how many of its restores have ended, well or not, since the last of those calls.
	Restores uint64
	// Ticket is where the host may offer buffers, until Close withdraws the last.
	Ticket *Ticket
}

// Host is the agent, as its ranks see it. Errors carry a errcode.Code.
type Host interface {
	// Open admits a rank. The host calls publish, which never blocks, whenever
	// the rank's Status changes.
	Open(hello Hello, publish func(Status)) (Rank, error)
}

// Status is what a rank can read without asking.
type Status struct {
	RunNumber            uint64
	Saved, Durable       Info      // the run's newest
	Skips                uint64    // of the run's attempts, whichever node caused them
	SavedSeq, SkippedSeq uint64    // of the run's latest calls that are known to be so
	SettledSeq           uint64    // no call up to this one still waits for a shard
	RoomBeat             uint64    // rises while a drain is making room for a required call
	SkipReason           string    // the latest
	Due                  time.Time // advice: checkpoint from then on
	Stop                 bool      // advice: take a last checkpoint and exit
}

// Info names a checkpoint. ID 0 is none.
type Info struct {
	ID   uint64
	Step int64
	Note string // from a probe: what was passed over
	// OtherSize is from a probe too: the number of ranks that saved it, if that is
	// not the run's. The probe then lists its global arrays, in place of regions.
	OtherSize uint32
	Arrays    uint32 // from a probe: how many Resharder.Arrays would list
}

// Request is one checkpoint call.
type Request struct {
	Seq           uint64 // counts every call of the rank, skipped or not, from 1
	Step          int64
	Pin, Required bool
	Grown         bool   // the rank learnt its size only in this call, and touches the new pages itself
	Replaces      uint64 // the user lets this run push out checkpoints up to this ID, without continuing them
	Hold          string // why the last checkpoint before call HoldSeq must be pinned, if that is not 0
	HoldSeq       uint64
	Regions       []Region // shared between calls, so not to be changed
	Bytes         int64
	IndexBytes    int64  // bundle.IndexBytes of the shard
	Mode, Why     string // cow, deferred or copy, and the reason
	// Taken is the redeemed Offer that the rank is filling already, or nil if it
	// waits for a buffer. It is held until the Capture has been released.
	Taken Offer
}

// Skipped is the error for a checkpoint that was not taken or not saved. The
// application sees KEDGE_SKIPPED.
type Skipped struct {
	Cause  string // as in pb.Skip
	Detail string
	Pin    bool // the call, which went to Rank.Skip, asked for a pin
}

func (s *Skipped) Error() string { return s.Detail }

// Rank is one connected rank. Its methods are called one at a time. A context
// ends when the rank stops waiting or disconnects.
type Rank interface {
	// Prepare says that the next snapshot is likely to take bytes. It may take a
	// while, and may overlap the other calls. It returns the buffers that the
	// rank will probably be given, held until release, so that the rank can map
	// them ahead of its pause. Their pages need not be allocated yet.
	Prepare(ctx context.Context, bytes int64) (buffers []Buffer, release func())
	// AdmitList fails if the host has no memory for the rank's new list of regions, which is then not read.
	AdmitList(regions, textBytes int64) error
	// Begin reserves the snapshot's whole buffer, or fails with *Skipped. It
	// waits for room only if the request is Required, and for the leader only if it is a Pin. The host takes a Seq that
	// never reaches Begin as skipped, once it sees a higher one.
	Begin(ctx context.Context, r Request) (Capture, error)
	// PinRecorded reports whether the store log knows of the pin that Begin has just admitted.
	PinRecorded() bool
	// Skip reports a call that the rank gave up before Begin.
	Skip(seq uint64, step int64, why *Skipped)
	// Wait blocks until attempt seq is saved, or durable, or fails with *Skipped.
	Wait(ctx context.Context, seq uint64, durable bool) (Info, error)
	// Untold says whether the next Probe is for a program that knows nothing of any checkpoint, so that its restore may be overtaken.
	Untold(bool)
	// Probe returns the run's checkpoint and this rank's regions in it.
	Probe(ctx context.Context) (Info, []Region, error)
	// Prefetch returns the probed shard once its first want bytes are verified, and how
	// many are. Those do not change until release. The rank calls again for the rest.
	Prefetch(ctx context.Context, want int64) (buffer Buffer, verified int64, release func(), err error)
	// Slide is for a rank that needs only one stretch of its shard at a time. It returns the one with the byte at offset, or nil if
	// the rank is to call Prefetch. The last call is for the shard's end, and returns an empty stretch once all of it is verified.
	Slide(ctx context.Context, offset int64) (*Stretch, error)
	// Restored ends the restore of the probed checkpoint, with the rank's own
	// failure if it had one, and blocks until every rank of the run has its bytes
	// or one cannot. It is not called after Probe, Prefetch or Slide has failed.
	// With reread, the run does not go back to that checkpoint.
	Restored(ctx context.Context, reread bool, failure error) error
	// Close comes last. Captures that are complete on the rank's side outlive it.
	Close(clean bool)
}

// Stretch is the verified bytes of a shard from From up to To. Until Release, each lies at its offset, modulo the window's size.
type Stretch struct {
	From, To int64
	Window   Buffer
	Release  func()
}

// Capture is an admitted snapshot. Complete or Void is called exactly once, and
// then Release. Ready may be called from several goroutines.
type Capture interface {
	Buffer() Buffer
	// HasFreeCore says whether the agent can work on the snapshot at no cost to the rank.
	HasFreeCore() bool
	// Ready says, once for each chunk and in any order, that the chunk is in the
	// buffer and will not be written again. It is right only if Complete follows.
	Ready(chunk int)
	// Complete says that every chunk is ready and holds the bytes of the call.
	Complete(pause, stall time.Duration)
	Void(why *Skipped)
	// Release says that no writer, in the rank or here, can touch the buffer again.
	Release()
}
