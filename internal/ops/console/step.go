package console

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// FindStep returns the ID of the job's checkpoint of a step.
func (c *Console) FindStep(ctx context.Context, step int64, storeOnly bool) (uint64, error) {
	answer, err := c.list(ctx, storeOnly, true)
	if err != nil {
		return 0, err
	}
	glance, cancel := context.WithTimeout(ctx, glanceTimeout)
	defer cancel()
	past, _ := ledger.ReadPast(glance, c.client.Store()) // a leader can be reached while the store is down
	return ownOfStep(answer.Checkpoints, past.Descent(), step)
}

// FindPin returns the ID of the checkpoint that an unpin of a step gives up.
func (c *Console) FindPin(ctx context.Context, step int64) (uint64, error) {
	answer, err := c.list(ctx, false, true)
	if err != nil {
		return 0, err
	}
	return pinOfStep(answer.Checkpoints, step)
}

// ownOfStep takes the newest that is not lost, if there is one. It takes none that was passed over, since the job's own may be out of sight.
func ownOfStep(all []*pb.CheckpointInfo, line *pb.Descent, step int64) (uint64, error) {
	var lost, passedOver []uint64
	for _, k := range slices.Backward(all) {
		if health.LacksRecord(k) {
			continue
		}
		own := !k.PassedOver && !line.Replaced(k.Id, k.Step)
		if own {
			line.Add(k.Id, k.Step, k.Versions)
		}
		switch {
		case k.Step != step:
		case !own:
			passedOver = append(passedOver, k.Id)
		case k.State == pb.StateLost:
			lost = append(lost, k.Id)
		default:
			return k.Id, nil
		}
	}
	if len(lost) > 0 {
		return lost[0], nil
	} else if len(passedOver) > 0 {
		return 0, errcode.New(errcode.Invalid, "checkpoint %d has step %d, but was passed over, so name it by its ID if you mean it", passedOver[0], step)
	}
	return 0, errcode.New(errcode.Invalid, "there is no checkpoint of step %d; `kedge list` shows those that are kept", step)
}

// pinOfStep never chooses among several, since an unpin can delete.
func pinOfStep(all []*pb.CheckpointInfo, step int64) (uint64, error) {
	var ids, unknown []uint64
	for _, k := range all {
		switch {
		case !k.Pinned && !k.Owed:
		case health.LacksRecord(k):
			unknown = append(unknown, k.Id)
		case k.Step == step:
			ids = append(ids, k.Id)
		}
	}
	switch {
	case len(unknown) > 0:
		return 0, errcode.New(errcode.Invalid, "the steps of the pins %v are not known, so name the checkpoint by its ID; `kedge list` shows them", unknown)
	case len(ids) == 0:
		return 0, errcode.New(errcode.Invalid, "no checkpoint of step %d is pinned; `kedge list` shows those that are", step)
	case len(ids) > 1:
		return 0, errcode.New(errcode.Invalid, "the checkpoints %v all have step %d, so name one by its ID", ids, step)
	}
	return ids[0], nil
}
