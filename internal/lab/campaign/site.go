package campaign

import "time"

// Site is a job and its machine, in their own time. A campaign divides each of these times by one scale.
type Site struct {
	Allocation time.Duration `json:"allocation_ns"`
	Interval   time.Duration `json:"interval_ns"` // between Kedge's checkpoints
	Step       time.Duration `json:"step_ns"`
	SetUp      time.Duration `json:"set_up_ns"`
	Link       time.Duration `json:"link_ns"`      // to carry a node's state, unpacked
	Store      time.Duration `json:"store_ns"`     // to take the whole job's state, unpacked
	Queue      time.Duration `json:"queue_ns"`     // before each allocation
	Notice     time.Duration `json:"notice_ns"`    // until the scheduler gives up a silent node
	Outage     time.Duration `json:"outage_ns"`    // of a row of racks
	NodeWait   time.Duration `json:"node_wait_ns"` // how long a job with no spare left waits for a node
	Person     time.Duration `json:"person_ns"`    // until somebody sees that a job has failed, is stuck or is slow
}

// Halyard has 40 GB on each of 2,048 nodes, links of 5 GB/s and a store of 40 GB/s. Its allocations are halved here.
// Three whole ones would need twice the scale, at which the delays that cannot be scaled hide everything else.
var Halyard = Site{
	Allocation: 6 * time.Hour, Interval: 5 * time.Minute, Step: 15 * time.Second, SetUp: 4 * time.Minute,
	Link: 8 * time.Second, Store: 2010 * time.Second,
	Queue: 10 * time.Minute, Notice: 5 * time.Minute, Outage: 15 * time.Minute, NodeWait: 30 * time.Minute, Person: 2 * time.Hour,
}

// nodeCores is how many cores a node stands for. The model's ranks sleep, so agents always find one free, and are charged for it.
const nodeCores = 128

func (s Site) scaled(scale float64) Site {
	for _, d := range []*time.Duration{
		&s.Allocation, &s.Interval, &s.Step, &s.SetUp, &s.Link, &s.Store, &s.Queue, &s.Notice, &s.Outage, &s.NodeWait, &s.Person,
	} {
		*d = times(1/scale, *d)
	}
	return s
}

func times(factor float64, d time.Duration) time.Duration { return time.Duration(factor * float64(d)) }
