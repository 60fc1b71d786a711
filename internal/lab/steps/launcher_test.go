package steps

import (
	"time"

	"halyard.example/kedge/internal/format/pb"
)

func lostLauncher(w *world, begin func()) {
	w.start(400)
	begin()
	w.unattended = true
	for _, n := range w.nodes {
		n.up.Leaving, n.news = &pb.Leaving{RopeLost: true}, true
	}
	w.pass(5 * time.Second)
	w.endRun()
	w.until("the agents hear that it is lost", func() bool { return w.nodes[w.size-1].windUp.GetLauncher() == pb.WindUp_LOST })
	w.pass(2 * time.Second)
}
