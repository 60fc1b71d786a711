// Package waits says how long `kedge run` waits for each thing, and why.
package waits

import (
	"time"

	"halyard.example/kedge/internal/control/timing"
)

// Asking the leader.
const (
	// PollEvery bounds what polling adds to a recovery.
	PollEvery = timing.Soon
	// PollPerNode slows the polls of a large cluster, whose status costs its leader more.
	PollPerNode = 100 * time.Microsecond
	// CalmEvery is rare, since each poll interrupts the ranks beside the leader and this process.
	CalmEvery = 5 * time.Second
	// LookEvery spaces the looks that cost more than a poll, and that no recovery waits for.
	LookEvery = time.Second
	// AskTimeout is longer than the voters take to replace a leader.
	AskTimeout = 3 * time.Second
	// HedgeEvery starts another search for the leader while an answer is late.
	HedgeEvery = 400 * time.Millisecond
	// PeekTimeout is all that a job with no cluster yet spends looking for one.
	PeekTimeout = time.Second
	// ProbeLeaseEvery spaces the writes which show that a lease could be renewed. A change of leader is over before the first.
	ProbeLeaseEvery = StillLimit / 10
)

// Telling a dead node from a failed program.
const (
	// BlameWait is how long a failed job waits for the leader to name a dead node,
	// before the failure counts as the program's own.
	BlameWait = 10 * PollEvery
	// WakeWait lets the agents find each other again, once the whole job has been suspended.
	WakeWait = AskTimeout
)

// Telling a hang from a long step.
const (
	// MinSilence is the least silence that counts as a hang: a step with output may take minutes.
	MinSilence = 10 * time.Minute
	// MinOrphaned is the least silence allowed to ranks that have outlived a dead one.
	MinOrphaned = 5 * time.Second
	// MaxSuspended is longer than the leader takes to see that a whole node is frozen.
	MaxSuspended = 4 * time.Second
	// MaxSuspendedAlone takes its place while other ranks seem to ask for advice, whose report can be seconds late.
	MaxSuspendedAlone = 3 * MaxSuspended
	// ExamWait lets every agent look at the ranks for a second, and say what it saw. Most exams are over well before.
	ExamWait = 5 * time.Second
)

// Starting and ending processes.
const (
	// JoinWait is how long after the last agent joined the job starts without the rest.
	JoinWait = 30 * time.Second
	// ShrinkWait lets an agent be started again, before a job changes its size for the loss or the return of a node.
	ShrinkWait = 5 * time.Second
	// FirstRevival is how long an agent is down before it is started again: a live one dials back sooner.
	FirstRevival = 2 * time.Second
	// LastRevival is the most between tries, so that a node that returns is soon used.
	LastRevival = time.Minute
	// TermGrace is how long a launcher gets to end its ranks. It would wait much
	// longer for those on a dead node. Slurm is told to kill any that survive, and the next run fences them.
	TermGrace = time.Second
	// AgentGrace lets an agent finish its writes before it is signalled.
	AgentGrace = 3 * time.Second
)

// Stopping a job.
const (
	// IgnoredFor gives a job that saves very often time to hear the advice to stop.
	IgnoredFor = 5 * time.Second
	// SettleWait bounds the wait for the leader to hear that the ranks have gone.
	SettleWait = 5 * time.Second
	// MaxMargin covers the job's end, a last save of up to a third of it, and a scheduler whose clock runs ahead.
	MaxMargin = 2 * time.Minute
	// KeepersGrace lets keepers that stand by find a new leader, and offer themselves again.
	KeepersGrace = 3 * AskTimeout
	// OustWait lets a `kedge run` that has lost its agents see that another has the job, and end its own.
	OustWait = CalmEvery + AskTimeout + 2*TermGrace
)

// KeepersAhead is how long a small job gets to start, before the job that has such a margin would have to drain. All of that time is paid for if it starts at once.
func KeepersAhead(margin time.Duration) time.Duration { return 5 * margin / 2 }

// Asking Slurm, whose controller all jobs share.
const (
	// SlurmEvery spaces the questions while something is wrong.
	SlurmEvery = 10 * time.Second
	// LimitEvery spaces those about the job's end, which seldom moves.
	LimitEvery = time.Minute
	// RetryEvery spaces the tries at a controller that is away, while the job can do nothing without it.
	RetryEvery = SlurmEvery / 5
	// CommandTimeout ends a command that hangs. One that a site's limit on calls holds back tries again by itself.
	CommandTimeout = 2 * time.Minute
	// SilentRevival is how long a node that does not answer waits for a new agent. By default, Slurm gives it up in that time.
	SilentRevival = 6 * time.Minute
	// ProbeTimeout lets a busy controller start a step on thousands of nodes.
	ProbeTimeout = time.Minute
	// StuckAfter is how long srun gets to exit once its step has, and the time between questions.
	StuckAfter = SlurmEvery / 2
	// GuardSilence is how long a guard hears no beat before it asks, and then between questions.
	GuardSilence = SlurmEvery
	// BeatEvery is well inside guardSilence, and a whole number of heartbeats.
	BeatEvery = GuardSilence / 5
)

// Telling the user.
const (
	// QuietWait keeps out of the log the waits that every launch has.
	QuietWait = time.Second
	// TroubleWait keeps out what mends itself: a job that checkpoints often skips some.
	TroubleWait = 5 * time.Second
	// ProgressEvery keeps a long drain to a few lines.
	ProgressEvery = 30 * time.Second
	// StillLimit is how long a drain may move no byte before it counts as stopped.
	StillLimit = time.Minute
	// NotifyTimeout ends a command of --notify that hangs.
	NotifyTimeout = 5 * time.Minute
	// NotifyGrace is how long `kedge run` stays for one, once the job has ended.
	NotifyGrace = 10 * time.Second
	// MinStall is the least time with no save of which the user hears. A start-up or a last drain can take a third of it.
	MinStall = time.Hour
	// PostTimeout keeps a store that is down from holding up the job.
	PostTimeout = 5 * time.Second
	// PostRetry spaces the tries at such a store.
	PostRetry = PostTimeout / 5
)
