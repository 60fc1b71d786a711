package cluster

import (
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

// refuseAgent answers an agent of release 0.4.0. The redirect tells one of another allocation that the store is in use.
func (s *service) refuseAgent(link *rpc.Link) {
	for link.Receive(&pb.Up{}) == nil {
		_ = link.Send(&pb.Down{Refused: rpc.ErrOtherRelease.Error(), Redirect: s.member.Hello.ControlAddress}) // Receive fails too
	}
}

// refuseCommands answers a command of release 0.4.0, which would otherwise go on to work on the store alone.
func refuseCommands(link *rpc.Link) {
	for link.Receive(&pb.Command{}) == nil {
		_ = link.Send(&pb.News{Answer: &pb.Answer{Error: rpc.ErrOtherRelease.Error(), ErrorCode: int32(errcode.Invalid)}}) // Receive fails too
	}
}
