// Package supervisor makes every decision of `kedge run`: where a job starts, and when it is relaunched, stopped or given up.
// It is given observations and returns decisions, so its tests need no processes or clock.
package supervisor

import (
	"os"
	"time"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/format/pb"
)

// Supervisor decides what happens to a job. It reads no clock and does no I/O.
type Supervisor interface {
	// Decide takes in one moment, and says what to do.
	Decide(Observation) Decision
	// Calm reports whether nothing but news from the leader, a signal or the job's exit could call for a decision in the coming while.
	Calm(while time.Duration) bool
	// LeavesStrays reports whether the next `kedge run` has to shut old ranks out.
	LeavesStrays() bool
	// Reconsider judges an undecided result by a status from after the last drain, if there is one.
	Reconsider(*Result, *pb.Status)
	History() History
}

// Config is what the user has asked for. The fields are those of launch.Config, with its defaults filled in.
type Config struct {
	Program                       string // the first word of the command
	Watched                       bool   // the job has one rank in each slot, its watcher
	Spares, MaxFailures, FallBack int
	NoRetry, Sizes                []int
	NodeWait, HangAfter, StopWait time.Duration
	Deadline                      time.Time
	SameNodes, Chain              bool
	ChainAhead                    time.Duration
	Left                          *pb.Left      // by the last `kedge run`
	Unfinished                    bool          // as in its History
	Interrupted                   bool          // the last `kedge run` did not finish, though its last run may have
	EndedAt                       *uint64       // the newest checkpoint that it knew of, if there was one
	Reached                       *pb.Outcome   // as in its History
	Lenient                       bool          // the command may exit with 0 although its model could not start
	Errand                        bool          // the command is an operator's, and does not run the job
	Rhythm                        time.Duration // as in its History, if it had the same command
	Blames                        []*pb.Blame   // as in its History
	Keeping                       *Keeping      // nil unless this allocation is a job of keepers
	CallsKeepers                  bool          // it is to submit such a job
	MayShrink                     bool          // if none comes
	KeepersAhead                  time.Duration // of the time at which it would stop to drain; 0: a few margins
}

// New returns a job's supervisor, which must have an ID of its own. With strays, an earlier `kedge run` may have left ranks behind.
func New(c Config, site Shape, id string, strays bool, now time.Time) Supervisor {
	s := newSupervisor(c, site, runPrefix+id, now)
	s.strays = strays
	return s
}

// History is what a supervisor has seen and done so far.
type History struct {
	Launches   int
	RunID      string        // of the last launch's last run
	Run        *pb.RunStatus // that run, if the leader shows it now
	Before     *pb.Status    // at the last launch
	Last       *pb.Status    // the last that was heard
	StartUp    time.Duration // from a launch until the ranks asked for their state, when they last restored one; 0 for a watched job
	UnderWay   bool          // the last launch has not been given up
	Serving    bool          // the cluster was, at the last observation
	Unfinished bool          // the job's last run was cut short or stopped
	Reached    *pb.Outcome   // the last checkpoint of a run that came to its end, unless the job has gone on since
	Heir       string        // the allocation that has been offered the job, or has it
	Failure    Failure       // the last
	Blames     []*pb.Blame   // the cases against nodes, of this allocation and earlier ones
	Rhythm     time.Duration // the longest that the job has had, with its start; 0 until that is known
	Exam       uint64        // as in pb.Launcher
	Deadline   time.Time     // the earlier of the one given and the allocation's end
	Parting    *Result       // how the job has ended, if it has been offered to keepers
	LastDrain  time.Duration // what it allows for that
}

// Failure is a launch that has failed, by itself or for a lost node.
type Failure struct {
	Run, Cause string
	InARow     int // such launches since the job last saved
}

// Observation is all that the supervisor learns at one moment.
type Observation struct {
	Now     time.Time
	Status  *pb.Status  // nil if no leader answered
	Silence error       // and then why
	Exit    *Exit       // set once, when the job has ended by itself
	Signals []os.Signal // all so far
	// AllocationEnd is zero if the scheduler has set none. It may move either way.
	AllocationEnd time.Time
	// Suspended is a process of the job on this machine that a signal has stopped, or 0.
	Suspended int
	// Asleep is for how long this process itself could not run, as when Slurm has suspended the whole job.
	Asleep time.Duration
	// LeaseStill is for how long no leader has answered, while the store has shown that none renews its lease.
	LeaseStill time.Duration
	// Loaded rises meanwhile, as the agent that has claimed the store reads the kept checkpoints' manifests.
	Loaded uint64
	// RanksMustStay keeps a spare from moving other nodes' ranks for the sake of shape.ordered.
	RanksMustStay bool
	// Removed are the nodes that the scheduler has taken out of the job.
	Removed []string
	// Nodes replaces Shape.Names for a job that can claim more, and is nil for any other.
	Nodes []string
	// RolledBack is set once, when a rollback has ended. status is newer than that.
	RolledBack *Exit
	// Probed is set once, when a probe has ended.
	Probed *Exit
	// HandedOver is set once, when the leader has answered an offer of the job.
	HandedOver *Exit
	// HeirsFate is that of the allocation from which the job has come back.
	HeirsFate HeirsFate
	// SigwatchSignalled says that a signal has ended the last launch's sigwatch.
	SigwatchSignalled bool
	// Relaunch is a rank's reason why the running launch can save nothing, though its program may not mind. The next one can,
	// so that is no crash. It comes for the last time with the Exit.
	Relaunch string
	// NextStart is when keepers can expect the job's next allocation, or zero.
	NextStart time.Time
}

// HeirsFate is what the scheduler and the store say of an allocation that has had the job.
type HeirsFate int

const (
	HeirGone     HeirsFate = iota
	HeirUnasked            // no answer has come yet
	HeirMayRun             // the scheduler has yet to end it, or the store does not answer
	HeirFinished           // the job has, there
)

// Exit is how a job's processes ended. failure is empty if all succeeded.
type Exit struct {
	Failure string
	Code    int  // the exit status of the one that failed, or -1
	Final   bool // only the user can mend it
	Origin  Origin
	// Unstarted says that the scheduler has failed before the program could run, so that this is no crash.
	Unstarted bool
}

// Origin is where a failure began, as far as whatever started the ranks has said.
type Origin struct {
	Rank  *int
	Hosts []string
}

// Decision is carried out in the order of its fields.
type Decision struct {
	Events          []Event
	Commands        []*pb.Command // sent once each, with no regard to the answer
	Rollback        *pb.Command   // its outcome comes in an observation
	Probe           []*pb.Hello   // nodes for an empty step, whose outcome does too
	Summon, Dismiss bool          // the chain's next allocation
	CallKeepers     time.Duration // for so long
	Kill            bool
	HandOver        *pb.Command // sent once the job has no process left; its outcome comes in an observation
	Err             error
	Result          *Result
	Launch          *Plan
	Shortage        Shortage
	Surplus         Surplus
}

// Plan is one launch.
type Plan struct {
	Run    string
	Number int // 1 for the first
	Nodes  []*pb.Hello
	Idle   []IdleNode
	Counts []int // of each node's ranks
	Renew  bool  // ranks of an earlier launch may still have a watched job's outputs open
	// LastTry says that earlier launches have crashed, and that one more crash may end the job.
	LastTry bool
	// RollCall says that the idle nodes must be tried with a command, since their agents do not show which could have ranks.
	RollCall bool
	// Suspicious asks for the Origin of a failure even if the launcher's messages must be read for it.
	Suspicious bool
	Memo       rankenv.MemoStamps
}

// ByRank returns each rank's node.
func (p Plan) ByRank() []*pb.Hello { return topology.ByRank(p.Nodes, p.Counts) }

// IdleNode is one of the job's that has no ranks in a launch.
type IdleNode struct {
	*pb.Hello
	Used   bool // by an earlier launch, whose ranks may wake there
	Absent bool // as the launch began, so it can have none of its ranks
}

// Shape is what a site knows about the job before any node has answered.
type Shape struct {
	Names   []string // the nodes, in the order to which a launcher may sort them; nil: all that the leader lists
	Slots   []int    // the index in Names of each slot's first node; nil: the first ones
	Joining bool     // their agents have only just been started
	Ranks   int      // 0: as many as the checkpoints have, or one a node
	Counts  []int    // of each slot's ranks; nil: they are spread over every node but the spares
	// Allocation names the agents, if they end with this `kedge run`. Only then can their job be handed over.
	Allocation string
	// Components are those of a heterogeneous Slurm job, by node. A spare serves only its own.
	Components map[string]int
	Direct     bool  // the command is a launcher, so it has no work of its own after the ranks'
	PerRank    bool  // it is started once for each rank
	Scripted   bool  // it is a script, which may start ranks on any node
	Scheduled  bool  // Slurm starts the ranks, and may signal them and not this process
	Ordered    bool  // the slots' nodes stay in the order of names
	Parts      []int // each slot's part of an srun; nil outside Slurm
}

// SlotNames returns the nodes of Slots.
func (s Shape) SlotNames() (names []string) {
	for _, i := range s.Slots {
		names = append(names, s.Names[i])
	}
	return names
}
