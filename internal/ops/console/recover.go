package console

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/stored"
)

// Recover rebuilds a bad store log, has the cluster serve with the nodes that it has, and lists what they hold.
func (c *Console) Recover(ctx context.Context) error {
	limited, cancel := c.limit(ctx)
	defer cancel()
	if err := c.checkWriter(limited); err != nil {
		return err
	}
	before, _, _ := ledger.LastGood(limited, c.client.Store()) // Salvage deals with a log that cannot be read
	if err := ledger.DropUnreadLease(limited, c.client.Store(), before); err != nil {
		return timedOut(limited, err)
	}
	salvaged, err := epoch.Salvage(limited, c.client.Store(), rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), time.Now(), sync.OnceValue(func() bool {
		ctx, cancel := context.WithTimeout(limited, glanceTimeout)
		defer cancel()
		_, err := c.Look(ctx, false)
		return err == nil
	}))
	if err != nil {
		return timedOut(limited, err)
	}
	if err := setup.Check(limited, c.client.Store()); err != nil {
		return timedOut(limited, err)
	}
	if salvaged {
		c.remark("the store's log was damaged or did not match its checkpoints, and is rebuilt from their manifests. Nothing was deleted. " +
			"Any pin, unpin, rollback, reset or `kedge keep` in the part that is gone must be given again")
		if after, err := ledger.Read(limited, c.client.Store()); err == nil && after.Floor < before.GetFloor() {
			c.remark("checkpoint %d was the newest durable one, but its files are not in the store, so the job may resume from an older one. "+
				"If they are still being copied, let that finish and run `kedge recover` again", before.Floor)
		}
	}
	namesakes, err := epoch.Namesakes(limited, c.client.Store())
	if err != nil {
		return timedOut(limited, err)
	}
	for _, k := range namesakes {
		c.remark("the store also has step %d, in %s, which cannot be listed since another checkpoint has its ID. Kedge leaves it alone. "+
			"To go on from it, copy that directory into checkpoints/ of an empty directory, and run `kedge recover` with that as --store", k.Record.Step, k.Dir)
	}
	visitor := epoch.NewVisitor(c.client.Store())
	if _, err := visitor.Look(limited); err == nil && c.ended { // Doubt reports a store that fails
		visitor.SkipLease()
	}
	answer, err := c.do(ctx, &pb.Command{Verb: pb.Command_RECOVER})
	if errcode.CodeOf(err) == errcode.NoAgent && limited.Err() == nil {
		agents := "no agents are running, and the store is ready for them; if they then wait for nodes that are gone, recover again"
		if errors.Is(err, creds.ErrOtherKey) {
			agents = "the store is ready, but " + err.Error()
		}
		all, err := c.listFound(limited, visitor)
		if err != nil {
			return timedOut(limited, err)
		}
		c.remark("%s", agents)
		answer = infos(all)
	} else if err != nil {
		return timedOut(limited, err)
	} else if !salvaged {
		c.remark("agents are running, so nothing was pinned; if a backup has just been put back, stop them and recover again")
	}
	if slices.ContainsFunc(answer.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.PinNote == catalog.FoundNote }) {
		c.remark("a backup cannot show what was pinned after it, so all that the store has is pinned now; unpin what is `%s` once you do not need it", catalog.FoundNote)
	}
	c.nameGivenUp(answer.Checkpoints)
	if err := c.awaitSettled(ctx); err != nil {
		return err
	}
	return c.printList(answer.Checkpoints)
}

// listFound is for a store with no agents. It lists the checkpoints that are not whole as lost, and pins the others.
func (c *Console) listFound(ctx context.Context, visitor *epoch.Visitor) ([]*stored.Checkpoint, error) {
	all, err := stored.List(ctx, c.client.Store())
	if err != nil {
		return nil, err
	}
	var damage []*pb.Finding
	for _, k := range all {
		missing, err := k.Look(ctx, c.client.Store())
		if err != nil {
			return nil, err
		} else if len(missing) > 0 && k.Info.State != pb.StateLost {
			damage = append(damage, missing...)
		}
	}
	if len(damage) > 0 {
		err = visitor.Verified(ctx, nil, damage)
	}
	if err == nil {
		err = visitor.Doubt(ctx, time.Now())
	}
	if errors.Is(err, ledger.ErrFenced) {
		return nil, errcode.New(errcode.Unsafe, "agents have started meanwhile, so run `kedge recover` again")
	} else if err != nil {
		return nil, err
	}
	listing, err := stored.Read(ctx, c.client.Store())
	return listing.Checkpoints, err
}

// nameGivenUp names the checkpoints that are newer than any that a restore can take.
func (c *Console) nameGivenUp(all []*pb.CheckpointInfo) {
	for _, k := range slices.Backward(all) {
		switch {
		case k.PassedOver:
		case k.State == pb.StateLost || k.BundlesUnreachable > 0:
			c.remark("%s is not whole, so the job cannot resume from it. If its files or nodes can be brought back, do that and run `kedge recover` again before the next launch", named(k))
		default:
			return
		}
	}
}
