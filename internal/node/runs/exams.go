package runs

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/exam"
)

// exams are the looks at the ranks that `kedge run` asks for.
type exams struct {
	asked    uint64
	last     *pb.Exam
	examiner exam.Examiner
}

// examine begins an exam if the orders have a new one. The caller holds the board's lock.
func (host *Host) examine() {
	serial := host.Orders.Exam
	if serial == 0 || serial == host.exams.asked {
		return
	}
	host.exams.asked = serial
	var pids []int
	for _, r := range host.runs {
		for _, k := range r.ranks {
			if k.connected && r.refused == nil { // a replaced run's ranks may be stuck for good
				pids = append(pids, r.pids[k.id])
			}
		}
	}
	slices.Sort(pids)
	go func() {
		result := host.exams.examiner.Examine(host.Life, slices.Compact(pids))
		host.Lock()
		defer host.Unlock()
		if result.Serial = serial; serial == host.exams.asked {
			host.exams.last = result
			host.Notify()
		}
	}()
}
