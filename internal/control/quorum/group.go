// Package quorum is one process's seat in an epoch's Raft group. All its state
// is in memory and a seat's ID is never used twice, so no voter can forget a
// vote or an entry: a restarted agent is a stranger, which learns before it votes.
package quorum

import (
	"context"
	"errors"
	"io"
	"log"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/pb"
)

const (
	// electionTicks divide the patience. The leader speaks at each, unless the group rests.
	electionTicks = 16
	// keptEntries of the applied log let a slow follower catch up without a snapshot.
	keptEntries = 64
	inboxSize   = 1024
)

// ErrDeposed means that the leader's term is over. Its proposal may yet commit.
var ErrDeposed = errors.New("no longer the leader")

// Machine is the replicated state. It is called from one goroutine.
type Machine interface {
	Apply(data []byte)
	Snapshot() []byte
	Restore(snapshot []byte)
}

// Config describes a seat.
type Config struct {
	Self    *pb.Voter
	Machine Machine
	// Patience returns how long a follower bears a silent leader, and a leader a silent majority.
	Patience func() time.Duration
	// Send delivers a message or loses it, without blocking.
	Send func(to *pb.Voter, message []byte)
	// Lead is called when this seat wins a term and has applied every earlier
	// entry. It may read Machine, must not block, and ctx ends with the term.
	Lead func(ctx context.Context, term *Term)
	// Outvoted is told when this seat leads and has not heard from a majority for a quarter of its
	// patience, and again once there is a leader with a majority, or the seat ends. It must not block.
	Outvoted func(bool)
}

// Group is a running seat.
type Group struct {
	config      Config
	node        *raft.RawNode
	storage     *storage
	inbox       chan func()
	seats       seats
	senders     map[uint64]*pb.Voter // lets a newcomer answer before it knows the group
	term        *Term
	silent      int            // ticks since the leader last spoke
	vacancy     int            // counts the leaders that this seat has given up
	unheard     map[uint64]int // by seat, the ticks since it last spoke to this leader
	outvoted    bool
	vouched     atomic.Uint64
	nudge       chan struct{} // what is vouched for or wanted has changed
	yieldedTerm uint64        // whose leader told this seat to take over
	mutedUntil  time.Time     // see Resign
	strayed     bool          // since this leader's last tick, a seat has stood for election

	mu      sync.Mutex
	leader  string
	changed chan struct{}
}

// Found starts a group of one, whose Machine already holds the first state.
func Found(ctx context.Context, config Config) *Group {
	g := newGroup(config)
	g.seats = seats{voters: []*pb.Voter{config.Self}, last: config.Self.Id}
	g.storage.applied, g.storage.conf = 1, &raftpb.ConfState{Voters: []uint64{config.Self.Id}}
	must(g.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: g.storage.conf}}))
	must(g.storage.SetHardState(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))}))
	g.start()
	must(g.node.Campaign())
	go g.run(ctx)
	return g
}

// Join starts an empty seat, which the leader fills.
func Join(ctx context.Context, config Config) *Group {
	g := newGroup(config)
	g.start()
	go g.run(ctx)
	return g
}

func newGroup(config Config) *Group {
	g := &Group{config: config, inbox: make(chan func(), inboxSize), senders: map[uint64]*pb.Voter{}, unheard: map[uint64]int{}, changed: make(chan struct{}), nudge: make(chan struct{}, 1)}
	g.storage = &storage{MemoryStorage: raft.NewMemoryStorage(), state: g.snapshot}
	return g
}

func (g *Group) start() {
	var err error
	g.node, err = raft.NewRawNode(&raft.Config{
		ID: g.config.Self.Id, ElectionTick: electionTicks, HeartbeatTick: 1, Storage: g.storage, Applied: g.storage.applied,
		MaxSizePerMsg: 4 << 20, MaxInflightMsgs: 64, CheckQuorum: true, PreVote: true, DisableProposalForwarding: true,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
}

// must is for calls on memory that fail only if this package has a bug.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

// Receive takes in a message, or drops it if the seat is busy.
func (g *Group) Receive(from *pb.Voter, message []byte) {
	m := &raftpb.Message{}
	if proto.Unmarshal(message, m) != nil || m.GetFrom() != from.GetId() || m.GetTo() != g.config.Self.Id {
		return
	}
	g.enqueue(func() {
		g.senders[from.Id] = from
		delete(g.unheard, from.Id)
		if m.GetType() == raftpb.MsgPreVote {
			g.replaceSilent(electionTicks - skewTicks) // or Raft would ignore the seat whose turn is first
		}
		_ = g.node.Step(m) // refuses only strays, such as a reply from a removed seat
		if from.Id == g.node.BasicStatus().Lead {
			g.silent = 0
		}
		if m.GetType() == raftpb.MsgTimeoutNow {
			g.yieldedTerm = m.GetTerm()
		}
		g.strayed = g.strayed || m.GetType() == raftpb.MsgPreVote
	})
}

func (g *Group) enqueue(work func()) {
	select {
	case g.inbox <- work:
	default:
	}
}

func (g *Group) tickTime() time.Duration { return g.config.Patience() / electionTicks }

func (g *Group) untilTick() time.Duration { return tick.Until(g.tickTime()) }

// tick replaces a silent leader on time. Left to itself, Raft would wait up to twice as long.
func (g *Group) tick() {
	g.strayed = false
	if g.term != nil {
		for _, id := range g.storage.conf.Voters {
			g.unheard[id]++
		}
	}
	if status := g.node.BasicStatus(); status.RaftState != raft.StateFollower || status.Lead == raft.None {
		g.node.Tick()
	} else {
		g.silent++
		g.replaceSilent(electionTicks)
	}
}

// countVoices keeps Outvoted up to date. It stays set for a leader that steps down, until that knows of another.
func (g *Group) countVoices(ticking bool) {
	if !ticking || g.term == nil {
		clear(g.unheard)
	}
	voters, lost := g.storage.conf.GetVoters(), 0
	for _, id := range voters {
		if id != g.config.Self.Id && g.unheard[id] > electionTicks/4 {
			lost++
		}
	}
	if g.node.BasicStatus().Lead != raft.None {
		g.setOutvoted(lost > 0 && 2*lost >= len(voters))
	}
}

func (g *Group) setOutvoted(is bool) {
	if g.outvoted != is {
		g.outvoted = is
		g.config.Outvoted(is)
	}
}

// Leader returns the address of the leader that this seat follows, if any, and
// a channel that is closed when that changes.
func (g *Group) Leader() (string, <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.leader, g.changed
}

func (g *Group) run(ctx context.Context) {
	ticker := time.NewTimer(g.untilTick())
	defer ticker.Stop()
	defer g.setOutvoted(false)
	for ticking := true; ; {
		g.reseat()
		for g.node.HasReady() {
			g.handle(ctx, g.node.Ready())
			g.reseat()
		}
		g.checkYield()
		if resting := g.resting(); resting && ticking {
			ticker.Stop()
			ticking, g.silent = false, 0
		} else if !resting && !ticking {
			ticker.Reset(g.untilTick())
			ticking = true
		}
		g.countVoices(ticking)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			g.tick()
			ticker.Reset(g.untilTick())
		case <-g.nudge:
		case f := <-g.inbox:
			f()
		}
	}
}

func (g *Group) handle(ctx context.Context, ready raft.Ready) {
	status := g.node.BasicStatus()
	leading := status.RaftState == raft.StateLeader
	if g.term != nil && (!leading || g.term.Number != status.GetTerm()) {
		g.term.end()
		g.term = nil
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		g.restore(ready.Snapshot)
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		must(g.storage.SetHardState(ready.HardState))
	}
	must(g.storage.Append(ready.Entries))
	for _, entry := range ready.CommittedEntries {
		g.apply(entry)
		// A leader's first entry is empty, and follows all that earlier leaders committed.
		if leading && g.term == nil && entry.GetTerm() == status.GetTerm() {
			g.lead(ctx, status.GetTerm())
		}
	}
	var snapshotsTo []uint64
	for _, m := range ready.Messages {
		if to := g.address(m.GetTo()); to != nil && !g.muted() {
			data, err := proto.Marshal(m)
			must(err)
			g.config.Send(to, data)
		}
		if m.GetType() == raftpb.MsgSnap {
			snapshotsTo = append(snapshotsTo, m.GetTo())
		}
	}
	g.node.Advance(ready)
	for _, id := range snapshotsTo {
		g.node.ReportSnapshot(id, raft.SnapshotFinish) // if it was lost, the next probe fails and it is sent again
	}
	g.storage.trim()
	g.setLeader(g.address(status.Lead).GetAddress())
}

func (g *Group) apply(entry *raftpb.Entry) {
	g.storage.applied = entry.GetIndex()
	switch {
	case entry.GetType() == raftpb.EntryConfChange:
		g.applySeatChange(entry)
	case len(entry.Data) > 0:
		g.config.Machine.Apply(entry.Data)
		if g.term != nil {
			g.term.applied <- struct{}{}
		}
	case g.term != nil:
		g.term.reseating = false // Raft blanks a change that overlaps an earlier leader's
	}
}

func (g *Group) address(id uint64) *pb.Voter {
	if v := g.seats.find(id); v != nil {
		return v
	}
	return g.senders[id]
}

func (g *Group) setLeader(address string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if address != g.leader {
		close(g.changed)
		g.leader, g.changed = address, make(chan struct{})
	}
}
