package coordinator

import (
	"maps"

	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// vouching tells nodes that their run is still the current one. A rank asks that before it takes an output
// over with no restore. As with a command, the answer waits for a barrier and a confirmation that follow the question.
type vouching struct {
	vouched     map[*node]uint64 // the last question of each that has its answer
	questions   map[*node]uint64 // those that wait for barrierFrom
	barrierFrom uint64           // a catalog version

	// The nodes cannot tell whether another allocation has replaced them all. So the store seconds each answer.
	vouchedByStore map[*node]uint64
	unseconded     bool             // vouched has more
	beforeCheck    map[*node]uint64 // the answers that storeCheck follows
	storeCheck     *storejob.Check
}

func (c *Coordinator) stepVouch() {
	defer c.askStoreToVouch()
	if c.barrierFrom > c.confirmed {
		return
	}
	for n, question := range c.questions {
		if c.vouched == nil {
			c.vouched = map[*node]uint64{}
		}
		c.vouched[n], n.dirty, c.unseconded = question, true, true
	}
	c.questions = map[*node]uint64{}
	for _, p := range c.parts {
		if p.Question != c.vouched[p.node] {
			c.questions[p.node] = p.Question
		}
	}
	if len(c.questions) > 0 {
		c.log(&pb.Entry{Op: &pb.Entry_Barrier{Barrier: true}})
		c.needConfirmation()
		c.barrierFrom, c.again = c.cat.Version, true
	}
}

func (c *Coordinator) askStoreToVouch() {
	if c.unseconded && !c.checking && c.storeUsable() {
		c.checking, c.beforeCheck, c.storeCheck = true, maps.Clone(c.vouched), &storejob.Check{Stored: c.cat.Stored}
		c.askStore(c.storeCheck)
	}
}

func (v *vouching) finishStoreVouch(job *storejob.Check) {
	if job != v.storeCheck {
		return
	}
	for n, question := range v.beforeCheck {
		n.dirty = n.dirty || question != v.vouchedByStore[n]
	}
	v.vouchedByStore, v.unseconded = v.beforeCheck, !maps.Equal(v.beforeCheck, v.vouched)
}
