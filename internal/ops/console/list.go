package console

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/plainjson"
	"halyard.example/kedge/internal/ops/stored"
)

// List prints the checkpoints that are kept, oldest first. With storeOnly, or if
// no cluster runs, those are the durable ones.
func (c *Console) List(ctx context.Context, storeOnly bool) error {
	answer, err := c.list(ctx, storeOnly, false)
	if err != nil {
		return err
	}
	return c.printList(answer.Checkpoints)
}

// With settled, a new leader first reads the slow manifests, which it would list as lost until then.
func (c *Console) list(ctx context.Context, storeOnly, settled bool) (*pb.Answer, error) {
	return c.doOrRead(ctx, &pb.Command{Verb: pb.Command_LIST, Wait: settled}, storeOnly, func(ctx context.Context, all []*stored.Checkpoint) (*pb.Answer, error) {
		all, err := stored.Confirm(ctx, c.client.Store(), all)
		return infos(all), err
	})
}

// doOrRead sends a command, or answers it with read if there is no leader to send it to.
func (c *Console) doOrRead(ctx context.Context, command *pb.Command, storeOnly bool,
	read func(context.Context, []*stored.Checkpoint) (*pb.Answer, error),
) (*pb.Answer, error) {
	if !storeOnly && !c.ended {
		answer, err := c.doWithProgress(ctx, command)
		if errcode.CodeOf(err) != errcode.NoAgent || ctx.Err() != nil {
			return answer, err
		}
	}
	ctx, cancel := c.limit(ctx)
	defer cancel()
	listing, err := stored.Read(ctx, c.client.Store())
	if err != nil {
		return nil, timedOut(ctx, err)
	}
	all := listing.Checkpoints
	if storeOnly { // the job may be running, with its pins on their way
		all = slices.DeleteFunc(slices.Clone(all), func(k *stored.Checkpoint) bool { return !k.InStore() })
	} else if !c.archived {
		c.remark("no leader answers, so this is from the store alone; the nodes' disks may hold newer checkpoints")
	}
	for _, doubt := range listing.Doubts() {
		c.remark("%s", doubt)
	}
	answer, err := read(ctx, all)
	return answer, timedOut(ctx, err)
}

func (c *Console) printList(all []*pb.CheckpointInfo) error {
	if len(all) == 0 {
		return c.print(plainjson.Array(all), "There are no checkpoints.\n")
	}
	rows := [][]string{{"ID", "STEP", "STATE", "TAKEN", "SIZE", "IN STORE", "KEPT FOR", "NOTES"}}
	for _, k := range all {
		step, taken, inStore := fmt.Sprint(k.Step), "-", "-"
		if health.LacksRecord(k) {
			step = "-"
		}
		if k.TakenUnixMs != 0 {
			taken = time.UnixMilli(k.TakenUnixMs).Format(time.DateTime)
		}
		if k.State == pb.StateDurable {
			inStore = units.Size(k.StoredBytes).String()
		}
		rows = append(rows, []string{fmt.Sprint(k.Id), step, k.State, taken, units.Size(k.Bytes).String(), inStore, health.KeptFor(k), Printable(health.Notes(k))})
	}
	if slices.ContainsFunc(all, func(k *pb.CheckpointInfo) bool { return k.Label != "" }) {
		rows[0] = slices.Insert(rows[0], 2, "NAME")
		for i, k := range all {
			rows[i+1] = slices.Insert(rows[i+1], 2, cmp.Or(Printable(k.Label), "-"))
		}
	}
	return c.print(plainjson.Array(all), table(rows))
}
