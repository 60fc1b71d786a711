package commands

import "halyard.example/kedge/internal/format/pb"

// shrink answers with the status, which names the keepers.
func (d *Desk) shrink(wish *pb.Shrink) poll {
	step := d.keepers.Shrink(wish)
	return func() *pb.Answer {
		switch done, err := step(); {
		case err != nil:
			return failure(err)
		case done:
			return &pb.Answer{Status: d.fullStatus(true)}
		}
		return nil
	}
}
