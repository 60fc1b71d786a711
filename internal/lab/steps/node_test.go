package steps

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/changes"
	"halyard.example/kedge/internal/format/pb"
)

const (
	ranksPerNode = 128
	bundleBytes  = 20e9
	// A task ends with the node's report so many steps after it was ordered.
	taskSteps = 4
)

// node does all that it is told, and reports only when it has news.
type node struct {
	up       *pb.Up
	session  uint64
	reporter changes.Reporter
	orders   *pb.Orders
	windUp   *pb.WindUp
	records  map[uint64]*pb.Record
	began    map[uint64]int // its tasks, in which step
	news     bool
}

func (n *node) run() *pb.RunReport { return n.up.Report.Runs[0] }

func (n *node) hold(h *pb.Holding) {
	n.up.Report.Holdings, n.news = append(n.up.Report.Holdings, h), true
}

// message shares the holdings, which nothing changes.
func (n *node) message() *pb.Up {
	hello, holdings := n.up.Hello, n.up.Report.Holdings
	n.up.Hello, n.up.Report.Holdings = nil, nil
	up := proto.CloneOf(n.up)
	n.up.Hello, n.up.Report.Holdings, up.Report.Holdings, n.news = hello, holdings, holdings, false
	n.reporter.Shorten(up)
	return up
}

func (n *node) obey(down *pb.Down) {
	if down.Released {
		n.session = 0
		return
	}
	up := n.up
	n.orders, n.windUp = down.Orders, down.WindUp
	n.news = n.news || up.Confirm != down.Confirm || up.Fence != down.Fence || down.Notices != nil || len(down.Keep)+len(down.Forget)+len(down.Orders.Drop) > 0
	if up.Confirm, up.Fence = down.Confirm, down.Fence; down.Notices != nil {
		up.Notices = down.Notices
	}
	for _, record := range down.Keep {
		if n.records[record.Id] == nil {
			up.Records, n.records[record.Id] = append(up.Records, record.Id), record
		}
	}
	for _, id := range down.Forget {
		up.Records = slices.DeleteFunc(up.Records, func(kept uint64) bool { return kept == id })
		delete(n.records, id)
	}
	up.Report.Holdings = slices.DeleteFunc(up.Report.Holdings, func(h *pb.Holding) bool { return slices.Contains(down.Orders.Drop, h.Bundle) })
	for _, o := range down.Orders.Runs {
		run := n.run()
		if run.Number != o.Number || len(run.Attempts) > 0 && run.Attempts[0].Seq <= o.SettledSeq {
			run.Number, run.Attempts, n.news = o.Number, nil, true
		}
	}
}

func (w *world) work(n *node) {
	tasks := n.orders.GetTasks()
	n.news = n.news || len(tasks) != len(n.up.Report.Tasks)
	n.up.Report.Tasks = nil
	for _, t := range tasks {
		if n.began[t.Id] == 0 {
			n.began[t.Id], n.news = w.steps, true
		}
		age := w.steps - n.began[t.Id]
		if t.Kind == pb.Task_DRAIN && w.storeIsSlow {
			age = 1
		}
		n.up.Report.Tasks = append(n.up.Report.Tasks, &pb.TaskReport{Id: t.Id, Done: age >= taskSteps, BytesDone: int64(min(age, taskSteps) * bundleBytes / taskSteps)})
		if age != taskSteps {
			continue
		}
		if n.news = true; t.Kind == pb.Task_FETCH {
			n.hold(w.holdings[t.Source.Bundle.Id])
		} else if t.Kind == pb.Task_DRAIN {
			w.must(w.store.Put(w.Context(), t.StoreKey, strings.NewReader("KEDGEBDL")))
		}
	}
}
