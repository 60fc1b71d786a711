package runs

import (
	"fmt"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// endClash ends the current run if two groups of processes have opened it, as a coupled model's components do if
// each uses its own communicator. Either could complete a checkpoint, and the other would hear that it is saved.
func (ru *Runs) endClash() bool {
	run := ru.cat.Running()
	var why string
	for _, p := range ru.parts {
		if p.Connected > 0 && (p.Job != run.Job || p.Size != run.Size) {
			why = fmt.Sprintf("ranks on %s opened job %q with %d ranks, and others opened %q with %d", p.Node.Name(), p.Job, p.Size, run.Job, run.Size)
		}
	}
	if open := ru.ConnectedRanks(); why == "" && open > run.GetSize() {
		why = fmt.Sprintf("%d processes have opened a run of %d ranks", open, run.Size)
	}
	if why == "" {
		return false
	}
	ru.clashed, ru.clash = run.Id, errcode.New(errcode.Mismatch,
		"%s: a store holds one job, so open Kedge once, on a communicator with all its ranks, or give each part a store and agents of its own", why)
	ru.endRun(run.Id)
	ru.term.Event(&pb.Event{Kind: "refused", Detail: ru.clash.Error()})
	return true
}
