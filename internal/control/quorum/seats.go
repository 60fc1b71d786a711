package quorum

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// seats is who is in the group, learners too. It is replicated with the log.
type seats struct {
	voters []*pb.Voter
	last   uint64 // the highest ID ever given
}

func (s seats) find(id uint64) *pb.Voter {
	if i := slices.IndexFunc(s.voters, func(v *pb.Voter) bool { return v.Id == id }); i >= 0 {
		return s.voters[i]
	}
	return nil
}

func hasProcess(voters []*pb.Voter, v *pb.Voter) bool {
	return slices.ContainsFunc(voters, func(other *pb.Voter) bool { return other.Incarnation == v.Incarnation })
}

// reseat proposes the next change toward the wanted voters, if this seat leads.
func (g *Group) reseat() {
	t := g.term
	if t == nil || t.reseating || t.wanted.Load() == nil || len(*t.wanted.Load()) == 0 {
		return
	}
	kind, v := g.nextChange(*t.wanted.Load())
	if v == nil {
		return
	}
	data, err := proto.Marshal(v)
	must(err)
	t.reseating = g.node.ProposeConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: new(v.Id), Context: data}) == nil
}

// nextChange adds a wanted process as a learner, promotes it once it has caught
// up, and removes an unwanted voter only when that leaves enough. The one that
// is furthest behind goes first: without a live one, the dead could be half of the rest.
func (g *Group) nextChange(wanted []*pb.Voter) (raftpb.ConfChangeType, *pb.Voter) {
	voting := g.storage.conf.Voters
	var leaving *pb.Voter
	var least uint64
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		v, dispensable := g.seats.find(id), !slices.Contains(voting, id) || len(voting) > len(wanted)
		if dispensable && !hasProcess(wanted, v) && id != g.config.Self.Id && (leaving == nil || p.Match < least) {
			leaving, least = v, p.Match
		}
	})
	if leaving != nil {
		return raftpb.ConfChangeRemoveNode, leaving
	}
	for _, v := range wanted {
		if !hasProcess(g.seats.voters, v) {
			v = proto.CloneOf(v)
			v.Id = g.seats.last + 1
			return raftpb.ConfChangeAddLearnerNode, v
		}
	}
	var ready *pb.Voter
	g.node.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		if kind == raft.ProgressTypeLearner && p.RecentActive && p.State == tracker.StateReplicate && p.Match+keptEntries/8 >= g.storage.applied {
			ready = g.seats.find(id)
		}
	})
	return raftpb.ConfChangeAddNode, ready
}

func (g *Group) applySeatChange(entry *raftpb.Entry) {
	change, v := &raftpb.ConfChange{}, &pb.Voter{}
	must(proto.Unmarshal(entry.Data, change))
	must(proto.Unmarshal(change.Context, v))
	g.storage.conf = g.node.ApplyConfChange(change)
	switch change.GetType() {
	case raftpb.ConfChangeAddLearnerNode:
		g.seats = seats{voters: append(g.seats.voters, v), last: v.Id}
	case raftpb.ConfChangeRemoveNode:
		g.seats.voters = slices.DeleteFunc(g.seats.voters, func(other *pb.Voter) bool { return other.Id == v.Id })
		delete(g.senders, v.Id)
	}
	if g.term != nil {
		g.term.reseating = false
		g.publishVoters()
	}
}

func (g *Group) publishVoters() {
	voters := []*pb.Voter{g.config.Self}
	for _, v := range g.seats.voters {
		if v.Id != g.config.Self.Id && slices.Contains(g.storage.conf.Voters, v.Id) {
			voters = append(voters, v)
		}
	}
	g.term.voters.Store(&voters)
}
