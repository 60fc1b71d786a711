package coordinator

import (
	"fmt"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// clashState is the last run that endClash ended, and why.
type clashState struct {
	clashed string
	clash   error
}

// endClash ends the current run if two groups of processes have opened it, as a coupled model's components do if
// each uses its own communicator. Either could complete a checkpoint, and the other would hear that it is saved.
func (c *Coordinator) endClash() bool {
	run := c.cat.Running()
	var why string
	for _, p := range c.parts {
		if p.Connected > 0 && (p.Job != run.Job || p.Size != run.Size) {
			why = fmt.Sprintf("ranks on %s opened job %q with %d ranks, and others opened %q with %d", p.node.name(), p.Job, p.Size, run.Job, run.Size)
		}
	}
	if open := c.connectedRanks(); why == "" && open > run.GetSize() {
		why = fmt.Sprintf("%d processes have opened a run of %d ranks", open, run.Size)
	}
	if why == "" {
		return false
	}
	c.clashed, c.clash = run.Id, errcode.New(errcode.Mismatch,
		"%s: a store holds one job, so open Kedge once, on a communicator with all its ranks, or give each part a store and agents of its own", why)
	c.endRun(run.Id)
	c.event(&pb.Event{Kind: "refused", Detail: c.clash.Error()})
	return true
}
