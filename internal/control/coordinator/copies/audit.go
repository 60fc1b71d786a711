package copies

import (
	"fmt"
	"reflect"
	"slices"
)

// Audit works out afresh what is otherwise kept up change by change, and says where the two differ. It is for tests, straight after a step.
func (c *Copies) Audit() error {
	count := 0
	for _, n := range c.fleet.Heard() {
		for _, h := range n.Up().Report.GetHoldings() {
			if count++; !slices.Contains(c.copies[h.Bundle], Held{n, h}) {
				return fmt.Errorf("%s has the copy %v, which is not listed so", n.Name(), h)
			}
		}
	}
	for _, held := range c.copies {
		count -= len(held)
	}
	if count != 0 {
		return fmt.Errorf("%d copies are listed that no node has", -count)
	}
	for _, k := range c.cat.Checkpoints {
		if id := k.Record.Id; !c.relist && !c.stale && !c.due[id] && !reflect.DeepEqual(c.findings[id], c.examine(k)) {
			return fmt.Errorf("checkpoint %d is taken to be %+v, and is %+v", id, c.findings[id], c.examine(k))
		}
	}
	return nil
}

// Examined counts the looks at a bundle so far. It is for tests.
func (c *Copies) Examined() int { return c.examined }
