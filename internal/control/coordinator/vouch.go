package coordinator

import "halyard.example/kedge/internal/format/pb"

// vouching tells nodes that their run is still the current one. A rank asks that before it takes an output
// over with no restore. As with a command, the answer waits for a barrier and a confirmation that follow the question.
type vouching struct {
	vouched     map[*node]uint64 // the last question of each that has its answer
	questions   map[*node]uint64 // those that wait for barrierFrom
	barrierFrom uint64           // a catalog version
}

func (c *Coordinator) stepVouch() {
	if c.barrierFrom > c.confirmed {
		return
	}
	for n, question := range c.questions {
		if c.vouched == nil {
			c.vouched = map[*node]uint64{}
		}
		c.vouched[n], n.dirty = question, true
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
