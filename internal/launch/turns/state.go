// Package turns says which of a chain's allocations has the job, and what any other is to do when it starts.
//
// The store has the chain's states, in numbered files. Only one writer can create the next, so of allocations that
// start together, only one gets the turn. An allocation loses it only by its own word, or by the scheduler's that it has ended.
package turns

import (
	"slices"
	"time"
)

// Phase is how far the holder has got.
type Phase string

// The phases. A chain that has none has not begun.
const (
	Running  Phase = "running"
	Calling  Phase = "calling"  // it is near its stop, and wants an heir
	Stopping Phase = "stopping" // it has stopped the model, and another allocation is to go on
	Free     Phase = "free"     // its agents have gone too
	Over     Phase = "over"     // no allocation that was queued by then is to run the job
)

// State is one of the store's files.
type State struct {
	Place  string   `json:"place"` // the store's location and the cluster; a copy of the store has a chain of its own
	Phase  Phase    `json:"phase"`
	Holder Member   `json:"holder"`
	Heir   string   `json:"heir,omitempty"`   // the allocation that has answered the call
	Queued []string `json:"queued,omitempty"` // the jobs that are known to wait
	// Joined has when those of them were submitted that the user has, and that have started too early.
	Joined map[string]time.Time `json:"joined,omitempty"`
	Barren int                  `json:"barren,omitempty"` // allocations in a row that have saved no later step
	Ending *Ending              `json:"ending,omitempty"` // the last; it stands when a new chain begins
}

// Member is an allocation.
type Member struct {
	Allocation string    `json:"allocation"`
	Job        string    `json:"job"`
	Nodes      string    `json:"nodes"` // folded
	Words      []string  `json:"words"` // its store and command
	Began      time.Time `json:"began"`
	End        time.Time `json:"end,omitzero"`
}

// Ending is how a chain has ended.
type Ending struct {
	Why       string    `json:"why"`
	At        time.Time `json:"at"`
	Of        Member    `json:"of"`
	Dismissed []string  `json:"dismissed,omitempty"` // the jobs that were queued
}

// Take gives m the turn.
func (s *State) Take(m Member) {
	s.Phase, s.Holder, s.Heir = Running, m, ""
	s.Unqueue(m.Job)
}

// End ends the chain as of some time, unless it has ended already. A job that was submitted since then stays, to begin the next.
func (s *State) End(why string, at time.Time) {
	if s.Phase == Over {
		return
	}
	s.Phase, s.Barren, s.Ending = Over, 0, &Ending{Why: why, At: at, Of: s.Holder}
	for _, job := range slices.Clone(s.Queued) {
		if submitted, known := s.Joined[job]; !known || !submitted.After(at) || at.IsZero() {
			s.Ending.Dismissed = append(s.Ending.Dismissed, job)
			s.Unqueue(job)
		}
	}
}

// Queue notes that a job waits. One that comes too late for the chain is dismissed with the others.
func (s *State) Queue(job string) {
	list := &s.Queued
	if s.Phase == Over {
		list = &s.Ending.Dismissed
	}
	if !slices.Contains(*list, job) {
		*list = append(*list, job)
	}
}

// join is Queue for a job that has started.
func (s *State) join(n Newcomer) {
	if n.ByUser && !slices.Contains(s.Queued, n.Job) {
		if s.Joined == nil {
			s.Joined = map[string]time.Time{}
		}
		s.Joined[n.Job] = n.Submitted
	}
	s.Queue(n.Job)
}

// Unqueue undoes Queue.
func (s *State) Unqueue(job string) {
	s.Queued = slices.DeleteFunc(s.Queued, func(id string) bool { return id == job })
	delete(s.Joined, job)
}
