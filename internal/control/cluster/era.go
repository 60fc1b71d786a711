package cluster

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/quorum"
	"halyard.example/kedge/internal/format/pb"
)

// era is a member's time in one epoch.
type era struct {
	member *member
	number uint64
	nonce  uint64
	ctx    context.Context
	end    context.CancelFunc
	term   uint64 // the highest whose leader the session has obeyed

	waiting  bool // the member is a successor, and the epoch another allocation's
	outvoted atomic.Bool
	clock    epochClock

	mu      sync.Mutex
	seat    uint64
	group   *quorum.Group
	vacate  context.CancelFunc
	leader  *leader
	vouched uint64
}

func newEra(ctx context.Context, m *member, view epoch.View) *era {
	e := &era{member: m, number: view.Entry.Epoch, nonce: view.Entry.Nonce, waiting: view.Successor}
	e.ctx, e.end = context.WithCancel(ctx)
	if view.Claimed.State != nil {
		e.clock.hear(time.Now().UnixMilli(), time.Now())
		e.sit(1, &replica{cat: view.Claimed}, quorum.Found)
	}
	return e
}

func (e *era) sit(id uint64, state *replica, start func(context.Context, quorum.Config) *quorum.Group) {
	if e.vacate != nil {
		e.vacate()
	}
	ctx, vacate := context.WithCancel(e.ctx)
	hello := e.member.Hello
	self := &pb.Voter{Id: id, Name: hello.Name, Incarnation: hello.Incarnation, Address: hello.ControlAddress}
	post := &post{ctx: ctx, member: e.member, epoch: e.number, clock: &e.clock, from: self, queues: map[uint64]chan []byte{}}
	lead := func(ctx context.Context, term *quorum.Term) {
		l := newLeader(ctx, e, term, state.cat.Clone(), state.sheetHeard, state.commitHeard)
		e.mu.Lock()
		e.leader = l
		e.mu.Unlock()
		go l.run()
		go l.sendHeartbeats()
	}
	patience := func() time.Duration { return e.member.pace().Election() }
	e.seat, e.vacate = id, vacate
	e.group = start(ctx, quorum.Config{Self: self, Machine: state, Patience: patience, Send: post.send, Lead: lead, Outvoted: e.setOutvoted})
	e.group.Vouch(e.vouched)
}

func (e *era) setOutvoted(is bool) {
	if e.outvoted.Store(is); is {
		e.member.drift(outvoted, 0)
	} else {
		e.member.drift(0, outvoted)
	}
}

// vouch tells the seat, now or once there is one, of which term the session hears the leader; 0 for none.
func (e *era) vouch(term uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.vouched = term; e.group != nil {
		e.group.Vouch(term)
	}
}

// seatFor returns the seat that a Raft message is meant for, and takes it if it
// is new. A message for an earlier seat or process finds none.
func (e *era) seatFor(to *pb.Voter) *quorum.Group {
	e.mu.Lock()
	defer e.mu.Unlock()
	if to.GetIncarnation() != e.member.Hello.Incarnation || to.Id < e.seat || to.Id == 0 {
		return nil
	}
	if to.Id > e.seat {
		e.sit(to.Id, &replica{}, quorum.Join)
	}
	return e.group
}

func (e *era) lastSeat() uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.seat
}

// roles returns the member's seat and its leadership, each nil if it has none.
func (e *era) roles() (*quorum.Group, *leader) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.leader != nil && e.leader.ctx.Err() != nil {
		e.leader = nil
	}
	return e.group, e.leader
}

// replica is the catalog as Raft sees it.
type replica struct {
	cat                     catalog.Catalog
	sheetHeard, commitHeard time.Time // as in coordinator.Config
}

func (r *replica) Apply(data []byte) {
	batch := &pb.Batch{}
	must(proto.Unmarshal(data, batch))
	for _, entry := range batch.Entries {
		if r.cat.Apply(entry); entry.GetTimesheet() != nil {
			r.sheetHeard = time.Now()
		} else if entry.GetCommit() != nil {
			r.commitHeard = time.Now()
		}
	}
}

func (r *replica) Snapshot() []byte { return marshal(r.cat.Image()) }

func (r *replica) Restore(snapshot []byte) {
	image := &pb.Image{}
	must(proto.Unmarshal(snapshot, image))
	*r = replica{cat: catalog.FromImage(image)}
}

func marshal(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	must(err)
	return data
}

// must is for calls that fail only on a bug, such as coding messages that Kedge made itself.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
