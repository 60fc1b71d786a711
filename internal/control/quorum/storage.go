package quorum

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// storage is a log in memory whose snapshot is made when it is asked for, so it
// always lists the newcomer that needs it.
type storage struct {
	*raft.MemoryStorage
	applied uint64
	conf    *raftpb.ConfState
	state   func() []byte
}

func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	term, err := s.Term(s.applied)
	if err != nil {
		return nil, err
	}
	return &raftpb.Snapshot{Data: s.state(), Metadata: &raftpb.SnapshotMetadata{Index: new(s.applied), Term: new(term), ConfState: proto.CloneOf(s.conf)}}, nil
}

func (s *storage) trim() {
	if first, _ := s.FirstIndex(); s.applied > first+2*keptEntries {
		must(s.Compact(s.applied - keptEntries))
	}
}

func (g *Group) snapshot() []byte {
	data, err := proto.Marshal(&pb.RaftSnapshot{Voters: g.seats.voters, LastVoterId: g.seats.last, State: g.config.Machine.Snapshot()})
	must(err)
	return data
}

func (g *Group) restore(snapshot *raftpb.Snapshot) {
	state := &pb.RaftSnapshot{}
	must(proto.Unmarshal(snapshot.Data, state))
	must(g.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: snapshot.Metadata}))
	g.storage.applied, g.storage.conf = snapshot.Metadata.GetIndex(), snapshot.Metadata.ConfState
	g.seats = seats{voters: state.Voters, last: state.LastVoterId}
	g.config.Machine.Restore(state.State)
}
