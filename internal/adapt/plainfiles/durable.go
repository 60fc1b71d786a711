package plainfiles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/reader"
)

// OpenDurable opens a checkpoint, 0 for the newest. If a cluster is running and
// that checkpoint is only saved, it is drained first.
func OpenDurable(ctx context.Context, location string, id uint64, say func(string)) (*reader.Checkpoint, error) {
	if err := mendFirst(ctx, location, id, say); err != nil {
		return nil, err
	}
	c, unread := reader.Open(ctx, location, id)
	if unread == nil && id != 0 || unread != nil && !errors.Is(unread, reader.ErrNotFound) {
		return c, unread
	}
	if !anyVoterListens(ctx, location) {
		if unread == nil {
			say("no leader answers, so this is from the store alone; the nodes may hold newer checkpoints")
		}
		return c, unread
	}
	leader, status, err := findReadyCluster(ctx, location, say)
	switch {
	case errcode.CodeOf(err) == errcode.Unreachable && unread == nil:
		c.Close()
		return nil, fmt.Errorf("the newest checkpoint is not known, as %w. To export the newest in the store, of step %d, name its ID, %d", err, c.Step, c.ID)
	case errcode.CodeOf(err) == errcode.Unreachable:
		return nil, fmt.Errorf("the checkpoint is not in the store, and %w", err)
	case err != nil:
		say(fmt.Sprintf("a newer checkpoint may be saved on the nodes, but %v", err))
		return c, unread
	}
	defer leader.Close()
	if err := undecided(status); err != nil && id == 0 {
		if unread == nil {
			c.Close()
		}
		return nil, err
	}
	meant := slices.DeleteFunc(status.Checkpoints, func(k *pb.CheckpointInfo) bool { return id == 0 && k.PassedOver || id != 0 && k.Id != id })
	if len(meant) == 0 || unread == nil && meant[len(meant)-1].Id <= c.ID {
		return c, unread
	} else if unread == nil {
		c.Close()
	}
	switch newest := meant[len(meant)-1]; {
	case newest.State == pb.StateLost:
		return nil, errLost(newest, meant)
	case id == 0:
		say("the newest checkpoint is not in the store yet; draining it")
		// The command also fails for an old pin that is out of reach.
		if _, err = leader.Do(ctx, &pb.Command{Verb: pb.Command_DRAIN, Wait: true}); err != nil {
			if c, unread := reader.Open(ctx, location, 0); unread == nil && c.ID >= newest.Id {
				return c, nil
			} else if unread == nil {
				c.Close()
			}
		}
	case newest.Pinned:
		say(fmt.Sprintf("checkpoint %d is not in the store yet; waiting for its drain", id))
		err = awaitDurable(ctx, leader, id)
	default:
		// The pin stays: removing it could remove one that somebody has set meanwhile.
		say(fmt.Sprintf("checkpoint %d is not in the store yet; pinning it, which drains it (undo that with `kedge unpin %[1]d`)", id))
		if _, err = leader.Do(ctx, &pb.Command{Verb: pb.Command_PIN, Id: id}); err == nil {
			err = awaitDurable(ctx, leader, id)
		}
	}
	if err != nil {
		return nil, err
	}
	return reader.Open(ctx, location, id)
}

// mendFirst has a running cluster write again what the store has lost of a checkpoint. Whatever it cannot mend, the read reports.
func mendFirst(ctx context.Context, location string, id uint64, say func(string)) error {
	leader, err := operator.Dial(ctx, location)
	if err != nil {
		return err
	}
	defer leader.Close()
	st := leader.Store()
	log, _ := ledger.Read(ctx, st)
	for _, d := range log.GetDurable() {
		if d.Id == cmp.Or(id, log.Floor) && operator.Knock(ctx, st) == operator.Listening && !ledger.Whole(ctx, st, d) {
			say(fmt.Sprintf("the store has lost a part of checkpoint %d; waiting for the nodes to write it again", d.Id))
			leader.Patience = clusterWait
			_, _ = leader.Do(ctx, &pb.Command{Verb: pb.Command_VERIFY, Id: d.Id})
		}
	}
	return ctx.Err()
}

// undecided fails if a restore could not choose now either.
func undecided(status *pb.Status) error {
	if status.Fork != "" {
		return errcode.New(errcode.Unreachable, "name a checkpoint by its ID, since %s", status.Fork)
	} else if status.RollingBack {
		return errcode.New(errcode.Unreachable, "a rollback has yet to take effect; wait for it with `kedge drain --wait`, or name a checkpoint by its ID")
	}
	return nil
}

func errLost(lost *pb.CheckpointInfo, all []*pb.CheckpointInfo) error {
	for _, k := range slices.Backward(all) {
		if k.State != pb.StateLost {
			return errcode.New(errcode.Lost, "the newest checkpoint, %d, is lost; name an older one, such as %d", lost.Id, k.Id)
		}
	}
	return errcode.New(errcode.Lost, "checkpoint %d is lost; `kedge list` shows the others", lost.Id)
}

// awaitDurable waits for the drain of a pinned checkpoint.
func awaitDurable(ctx context.Context, leader *operator.Client, id uint64) error {
	for {
		answer, err := leader.Do(ctx, &pb.Command{Verb: pb.Command_LIST})
		if err != nil {
			return err
		}
		i := slices.IndexFunc(answer.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.Id == id && k.State != pb.StateLost })
		if i < 0 {
			return errcode.New(errcode.Lost, "checkpoint %d was lost or unpinned before it was durable; `kedge list` shows the others", id)
		} else if answer.Checkpoints[i].State == pb.StateDurable {
			return nil
		}
		time.Sleep(listEvery)
	}
}

// anyVoterListens tells a cluster that is between leaders, and worth a wait, from none.
func anyVoterListens(ctx context.Context, location string) bool {
	st, err := store.Open(location)
	if err != nil {
		return false
	}
	defer st.Close()
	return operator.Knock(ctx, st) == operator.Listening
}

func findCluster(ctx context.Context, location string) (*operator.Client, *pb.Status, error) {
	leader, err := operator.Dial(ctx, location)
	if err != nil {
		return nil, nil, err
	}
	leader.Patience = clusterWait
	answer, err := leader.Do(ctx, &pb.Command{Verb: pb.Command_STATUS, Brief: true})
	if err != nil {
		leader.Close()
		return nil, nil, err
	}
	return leader, answer.Status, nil
}

// findReadyCluster is findCluster for a caller that goes by what the status lacks. A leader
// gives its status at once, even before the nodes have told it of their checkpoints and ranks.
// The code is errcode.Unreachable if too few nodes have come.
func findReadyCluster(ctx context.Context, location string, say func(string)) (*operator.Client, *pb.Status, error) {
	leader, status, err := findCluster(ctx, location)
	if err != nil {
		return nil, nil, err
	}
	if status.Waiting != "" {
		say("waiting for the cluster: " + status.Waiting)
	}
	for status.Waiting != "" || status.Gathering {
		// The leader holds a list back until it knows. By the next status it may be another leader.
		answer, err := leader.Do(ctx, &pb.Command{Verb: pb.Command_LIST})
		if err == nil {
			answer, err = leader.Do(ctx, &pb.Command{Verb: pb.Command_STATUS, Brief: true})
		}
		if err != nil {
			leader.Close()
			return nil, nil, err
		}
		status = answer.Status
	}
	return leader, status, nil
}
