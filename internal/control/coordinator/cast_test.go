package coordinator

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// cast is the nodes of a text story. They obey their orders by themselves, and keep their disks between allocations.
type cast struct {
	s        *story
	disks    map[string]*pb.Up
	taskTime time.Duration
	ordered  map[uint64]time.Time // by task
	rotten   map[uint64]bool      // bundles whose file in the store is damaged
	cached   map[uint64]bool      // bundles that a cache has whole
}

func newCast(t *testing.T) *cast {
	c := &cast{s: newStory(t), disks: map[string]*pb.Up{}, ordered: map[uint64]time.Time{}, rotten: map[uint64]bool{}, cached: map[uint64]bool{}}
	c.s.between = func() {
		for _, up := range c.s.ups {
			if down := c.s.sent[up.Hello.Name]; down != nil {
				c.obey(up, down)
			}
		}
	}
	return c
}

// start ends all agents, and starts some. Each has a domain of its own.
func (c *cast) start(allocation, rule string, names []string) {
	s := c.s
	s.seed++
	s.claim(allocation, names...)
	for _, up := range s.ups {
		up.Hello.Settings.KeepRule = rule
		if disk := c.disks[up.Hello.Name]; disk != nil {
			up.Records, up.Notices, up.Fence, up.Lineage, up.Report.Holdings = disk.Records, disk.Notices, disk.Fence, disk.Lineage, disk.Report.Holdings
		}
		for _, id := range up.Records {
			up.Inherited = append(up.Inherited, s.records[id])
		}
		c.disks[up.Hello.Name] = up
	}
	c.elect()
}

// elect changes the leader, which ends every task.
func (c *cast) elect() {
	for _, up := range c.s.ups {
		up.Report.Tasks = nil
	}
	clear(c.ordered)
	c.s.lead(c.s.c.cat)
}

func (c *cast) obey(up *pb.Up, down *pb.Down) {
	report := up.Report
	up.Records = slices.DeleteFunc(up.Records, func(id uint64) bool { return slices.Contains(down.Forget, id) })
	report.Holdings = slices.DeleteFunc(report.Holdings, func(h *pb.Holding) bool { return slices.Contains(down.Orders.Drop, h.Bundle) })
	report.Tasks = nil
	for _, task := range down.Orders.Tasks {
		report.Tasks = append(report.Tasks, c.work(up, task))
	}
}

func (c *cast) work(up *pb.Up, task *pb.Task) *pb.TaskReport {
	if c.ordered[task.Id].IsZero() {
		c.ordered[task.Id] = c.s.now
	}
	age, bundle := c.s.now.Sub(c.ordered[task.Id]), task.Source.Bundle.Id
	report := &pb.TaskReport{Id: task.Id, BytesDone: int64(age / time.Second), Done: age >= c.taskTime}
	_, good := c.holders(bundle)
	switch {
	case !report.Done:
	case c.rotten[bundle] && (task.Kind == pb.Task_CHECK_STORE || good == nil && !c.cached[bundle]):
		report.Error, report.Corrupt = "a chunk does not verify", true
	case task.Kind == pb.Task_DRAIN:
		delete(c.rotten, bundle)
	case task.Kind == pb.Task_FETCH && good != nil && holding(up, bundle) == nil:
		up.Report.Holdings = append(up.Report.Holdings, proto.CloneOf(good))
	}
	return report
}

// holders returns the running nodes that have a bundle, and one of their copies.
func (c *cast) holders(bundle uint64) (names []string, one *pb.Holding) {
	for _, up := range c.s.ups {
		if h := holding(up, bundle); h != nil {
			names, one = append(names, up.Hello.Name), h
		}
	}
	return names, one
}

func holding(up *pb.Up, bundle uint64) *pb.Holding {
	for _, h := range up.Report.Holdings {
		if h.Bundle == bundle {
			return h
		}
	}
	return nil
}
