package cluster

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// Departure is how an agent asks its leader whether it may end. The question and the answer go with the session, so they need no store.
type Departure struct {
	asked, answered chan struct{}

	mu      sync.Mutex
	leaving *pb.Leaving
	heard   Heard
}

// Heard is what an agent has had from its leaders. The last orders stand while there is none.
type Heard struct {
	WindUp *pb.WindUp
	Words  uint64 // rises while it has a session
	Member bool   // it has had orders, which an agent in another allocation's lobby has not
	Ranks  bool   // by its own last report
}

// NewDeparture returns that of an agent that stays.
func NewDeparture() *Departure {
	return &Departure{asked: make(chan struct{}, 1), answered: make(chan struct{}, 1)}
}

// Ask replaces the agent's word. With nil, it stays.
func (d *Departure) Ask(leaving *pb.Leaving) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !proto.Equal(leaving, d.leaving) {
		d.leaving = leaving
		signal(d.asked)
	}
}

// Answered receives a value when the leader's answer has changed.
func (d *Departure) Answered() <-chan struct{} { return d.answered }

// Heard returns the latest.
func (d *Departure) Heard() Heard {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.heard
}

func (d *Departure) addTo(up *pb.Up) {
	d.mu.Lock()
	defer d.mu.Unlock()
	up.Leaving = d.leaving
	d.heard.Ranks = slices.ContainsFunc(up.Report.GetRuns(), func(r *pb.RunReport) bool { return r.Active && r.Connected > 0 })
}

func (d *Departure) hear(down *pb.Down) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.heard.Words++; down.Orders == nil {
		return
	}
	if d.heard.Member = true; !proto.Equal(down.WindUp, d.heard.WindUp) {
		d.heard.WindUp = down.WindUp
		signal(d.answered)
	}
}
