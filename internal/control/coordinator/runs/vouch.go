package runs

import (
	"maps"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// vouching tells nodes that their run is still the current one. A rank asks that before it takes an output
// over with no restore. As with a command, the answer waits for a barrier and a confirmation that follow the question.
type vouching struct {
	vouched     map[*fleet.Node]uint64 // the last question of each that has its answer
	questions   map[*fleet.Node]uint64 // those that wait for barrierFrom
	barrierFrom uint64                 // a catalog version

	// The nodes cannot tell whether another allocation has replaced them all. So the store seconds each answer.
	vouchedByStore map[*fleet.Node]uint64
	unseconded     bool                   // vouched has more
	beforeCheck    map[*fleet.Node]uint64 // the answers that storeCheck follows
	storeCheck     *storejob.Check
}

// StepVouch answers the nodes that have asked whether their run is still the current one.
func (ru *Runs) StepVouch() {
	defer ru.askStoreToVouch()
	if ru.barrierFrom > ru.confirmer.Confirmed() {
		return
	}
	for n, question := range ru.questions {
		if ru.vouched == nil {
			ru.vouched = map[*fleet.Node]uint64{}
		}
		ru.vouched[n], ru.unseconded = question, true
		n.Touch()
	}
	ru.questions = map[*fleet.Node]uint64{}
	for _, p := range ru.parts {
		if p.Question != ru.vouched[p.Node] {
			ru.questions[p.Node] = p.Question
		}
	}
	if len(ru.questions) > 0 {
		ru.term.Log(&pb.Entry{Op: &pb.Entry_Barrier{Barrier: true}})
		ru.confirmer.NeedConfirmation()
		ru.barrierFrom = ru.cat.Version
		ru.term.StepAgain()
	}
}

func (ru *Runs) askStoreToVouch() {
	if !ru.unseconded || !ru.term.StoreUsable() {
		return
	}
	if job := ru.confirmer.CheckStore(0); job != nil {
		ru.beforeCheck, ru.storeCheck = maps.Clone(ru.vouched), job
	}
}

// VouchedFor returns n's last question that has its answer, and the last that the store has seconded.
func (ru *Runs) VouchedFor(n *fleet.Node) (byNodes, byStore uint64) {
	return ru.vouched[n], ru.vouchedByStore[n]
}

// FinishStoreVouch takes in a check that has succeeded.
func (ru *Runs) FinishStoreVouch(job *storejob.Check) {
	if job != ru.storeCheck {
		return
	}
	for n, question := range ru.beforeCheck {
		if question != ru.vouchedByStore[n] {
			n.Touch()
		}
	}
	ru.vouchedByStore, ru.unseconded = ru.beforeCheck, !maps.Equal(ru.beforeCheck, ru.vouched)
}
