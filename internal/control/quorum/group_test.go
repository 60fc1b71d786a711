package quorum

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// process is an agent reduced to its seat and a machine that appends bytes.
type process struct {
	net      *network
	self     *pb.Voter
	group    *Group
	stop     context.CancelFunc
	cut      bool
	log      []byte
	term     *Term
	outvoted atomic.Bool
}

type network struct {
	sync.Mutex
	ctx       context.Context
	processes []*process
	sent      int
}

func (p *process) Apply(data []byte) {
	p.net.Lock()
	defer p.net.Unlock()
	p.log = append(p.log, data...)
}
func (p *process) Snapshot() []byte { p.net.Lock(); defer p.net.Unlock(); return slices.Clone(p.log) }
func (p *process) Restore(s []byte) { p.net.Lock(); defer p.net.Unlock(); p.log = s }

func (n *network) add() *process {
	n.Lock()
	defer n.Unlock()
	p := &process{net: n, self: &pb.Voter{Incarnation: uint64(len(n.processes) + 1), Address: fmt.Sprint(len(n.processes))}}
	n.processes = append(n.processes, p)
	return p
}

func (p *process) sit(id uint64, start func(context.Context, Config) *Group) {
	n, self := p.net, &pb.Voter{Id: id, Incarnation: p.self.Incarnation, Address: p.self.Address}
	var ctx context.Context
	ctx, p.stop = context.WithCancel(n.ctx)
	p.group = start(ctx, Config{
		Self: self, Machine: p, Patience: func() time.Duration { return patience },
		Outvoted: p.outvoted.Store,
		Lead:     func(_ context.Context, term *Term) { n.Lock(); defer n.Unlock(); p.term = term },
		Send: func(to *pb.Voter, message []byte) {
			n.Lock()
			defer n.Unlock()
			n.sent++
			if target := n.processes[to.Incarnation-1]; !p.cut && !target.cut {
				if target.group == nil {
					target.sit(to.Id, Join)
				}
				target.group.Receive(self, message)
			}
		},
	})
}

// leader lets time pass, and returns the one process that leads and is not cut off.
func (n *network) leader(t *testing.T) *process {
	time.Sleep(10 * time.Second)
	n.Lock()
	defer n.Unlock()
	leaders := slices.DeleteFunc(slices.Clone(n.processes), func(p *process) bool { return p.cut || p.term == nil || p.term.ctx.Err() != nil })
	require.Len(t, leaders, 1)
	return leaders[0]
}

func (p *process) isolate() { p.net.Lock(); defer p.net.Unlock(); p.cut = true }

func want(leader *process, processes ...*process) {
	var voters []*pb.Voter
	for _, p := range processes {
		voters = append(voters, p.self)
	}
	leader.term.Want(voters)
}

// The founder and then every first voter is replaced, past the point where the
// log is trimmed, and nothing committed is lost.
func TestStateOutlivesAllItsVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{ctx: t.Context()}
		voters := []*process{n.add(), n.add(), n.add()}
		n.Lock()
		voters[0].sit(1, Found)
		n.Unlock()
		var committed []byte
		for round := range 5 {
			leader := n.leader(t)
			want(leader, voters...)
			require.Same(t, leader, n.leader(t))
			require.Len(t, leader.term.Voters(), 3)
			for range 3 * keptEntries {
				require.NoError(t, leader.term.Commit([]byte{byte(round)}))
				committed = append(committed, byte(round))
			}
			require.Equal(t, committed, leader.Snapshot())

			leader.isolate()
			require.ErrorIs(t, leader.term.Commit([]byte("never")), ErrDeposed)
			leader.stop()
			voters[slices.Index(voters, leader)] = n.add()
		}
		require.Equal(t, committed, n.leader(t).Snapshot())
	})
}

func TestALearnerThatNeverCatchesUpDoesNotVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{ctx: t.Context()}
		founder, absent := n.add(), n.add()
		absent.isolate()
		n.Lock()
		founder.sit(1, Found)
		n.Unlock()
		want(n.leader(t), founder, absent)
		require.Len(t, n.leader(t).term.Voters(), 1)
		require.NoError(t, founder.term.Commit([]byte{1}))
	})
}

func TestNewsOfTheLeadersDeathSparesTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{ctx: t.Context()}
		a, b, c := n.add(), n.add(), n.add()
		n.Lock()
		a.sit(1, Found)
		n.Unlock()
		want(n.leader(t), a, b, c)
		require.Same(t, a, n.leader(t))
		n.Lock()
		followers := []*Group{b.group, c.group}
		n.Unlock()
		followers[0].Died(c.self.Address)
		require.Same(t, a, n.leader(t), "another's death changes nothing")

		a.isolate()
		for _, g := range followers {
			g.Died(a.self.Address)
		}
		time.Sleep(200 * time.Millisecond)
		next, _ := followers[1].Leader()
		require.Contains(t, []string{b.self.Address, c.self.Address}, next)
	})
}

func TestAShrinkingGroupDropsItsDeadVoterFirst(t *testing.T) {
	for dead := 1; dead < 3; dead++ {
		synctest.Test(t, func(t *testing.T) {
			n := &network{ctx: t.Context()}
			voters := []*process{n.add(), n.add(), n.add()}
			n.Lock()
			voters[0].sit(1, Found)
			n.Unlock()
			want(n.leader(t), voters...)
			leader := n.leader(t)
			voters[dead].isolate()
			require.NoError(t, leader.term.Commit([]byte("node-down")))
			want(leader, leader)
			require.Len(t, n.leader(t).term.Voters(), 1)
		})
	}
}
