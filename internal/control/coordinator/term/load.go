package term

// Some work goes through every node or bundle, and comes only now and then: a change of the members, a placement, a commit.
// Among thousands of nodes each takes about half of a step's budget, so a step does one, and what can wait goes to the next.

// laden is how many nodes or bundles make such work heavy.
const laden = 4096

// NoteWork takes in that the step in hand goes through so many.
func (tm *Term) NoteWork(count int) { tm.load += count }

// Laden reports whether it has done heavy work.
func (tm *Term) Laden() bool { return tm.load >= laden }

// Turn is a kind of work that can wait for one step, and no more.
type Turn struct{ waited bool }

// Waits reports whether it must, and then asks for that step.
func (t *Turn) Waits(tm *Term) bool {
	if t.waited = tm.Laden() && !t.waited; t.waited {
		tm.StepAgain()
	}
	return t.waited
}
