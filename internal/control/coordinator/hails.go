package coordinator

import (
	"time"

	"halyard.example/kedge/internal/control/coordinator/triage"
)

// Stall is Part for an agent that has not ended, on a host that answered to the last.
func (c *Coordinator) Stall(session uint64, now time.Time) {
	n := c.fleet.InSession(session)
	if c.Part(session, false, now); n != nil {
		c.triage.NoteStall(n)
	}
}

// Hails returns the hosts that the driver should hail after a Step. They need no commit, and each must get its Hailed.
func (c *Coordinator) Hails() []triage.Hail { return c.triage.Hails() }

// Hailed takes in what a hail has shown.
func (c *Coordinator) Hailed(hail triage.Hail, sign triage.Sign, now time.Time) {
	c.triage.Hailed(hail, sign, c.onEpochClock(now))
}
