package coordinator

import (
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

const spoiledDetail = "missing from the store, or not whole there; exempt the store from purges"

func (c *Coordinator) finishPatrol(job *storejob.Patrol, err error) {
	if c.patrol.Done(c.now); err != nil {
		return
	}
	for _, f := range job.Spoiled {
		k := c.cat.Find(f.Record.Id)
		if k.GetDir() != f.Dir || k.Lost() {
			continue
		} else if catalog.Secure(k) {
			c.lookOf(k).suspected = c.now
		}
		if f.Position == storejob.ManifestPosition {
			c.noteFlaws(k, nil, true, spoiledDetail)
		} else {
			c.noteFlaws(k, []uint32{uint32(f.Position)}, false, spoiledDetail)
		}
	}
	c.log(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Patrolled{Patrolled: job.Reached}}))
}
