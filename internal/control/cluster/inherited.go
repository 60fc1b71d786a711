package cluster

import (
	"crypto/sha256"
	"sync"
	"weak"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

// inheritance takes in the records that nodes bring from earlier epochs. Every record holder brings the
// same ones, so they come one to a message, and equal ones share their memory.
type inheritance struct {
	mu    sync.Mutex
	known map[[sha256.Size]byte]weak.Pointer[pb.Record]
}

// greet sends a session's first message, and its records after it.
func greet(link *rpc.Link, first *pb.Up, inherited []*pb.Record) error {
	first.Bringing = uint32(len(inherited))
	err := link.Send(first)
	for i := 0; i < len(inherited) && err == nil; i++ {
		err = link.Send(&pb.Up{Inherited: inherited[i : i+1]})
	}
	return err
}

// gather adds to a first message the records that follow it.
func (in *inheritance) gather(first *pb.Up, receive func(*pb.Up) error) error {
	for range first.Bringing {
		up := &pb.Up{}
		if err := receive(up); err != nil {
			return err
		}
		for _, record := range up.Inherited {
			first.Inherited = append(first.Inherited, in.share(record))
		}
	}
	return nil
}

func (in *inheritance) share(record *pb.Record) *pb.Record {
	key := sha256.Sum256(marshal(record))
	in.mu.Lock()
	defer in.mu.Unlock()
	if equal := in.known[key].Value(); equal != nil {
		return equal
	}
	if in.known == nil {
		in.known = map[[sha256.Size]byte]weak.Pointer[pb.Record]{}
	}
	in.known[key] = weak.Make(record)
	return record
}
