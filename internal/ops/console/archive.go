package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"halyard.example/kedge/internal/adapt/plainfiles"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
	"halyard.example/kedge/internal/ops/plainjson"
	"halyard.example/kedge/internal/ops/stored"
	"halyard.example/kedge/internal/store"
)

// Choice says which checkpoints to archive. An empty one takes the newest.
type Choice struct {
	IDs   []uint64
	Steps []int64
	Kept  bool // the pins, and those that the rule keeps for a period
}

// Archive copies durable checkpoints to a second store, which it makes if there is none. It only reads the job's own.
func (c *Console) Archive(ctx context.Context, choice Choice, location string) error {
	ctx = store.Persistent(ctx)
	if err := cmp.Or(store.CheckNotRemote(location), store.CheckOneOwner(ctx, c.client.Store())); err != nil {
		return err
	}
	owed := c.owedMonths(ctx, choice)
	listing, err := stored.Read(ctx, c.client.Store())
	if err != nil {
		return err
	}
	owed = slices.DeleteFunc(owed, func(k *pb.CheckpointInfo) bool { return ledger.Lists(listing.Ledger, k.Id) })
	to, err := Open(ctx, Options{Store: location, Timeout: c.Timeout, Err: c.Err})
	if err != nil {
		return err
	}
	defer to.Close()
	chosen, refusal := choice.among(listing, owed)
	if refusal != nil && len(choice.IDs)+len(choice.Steps) > 0 { // a mistake in typing changes nothing
		return refusal
	} else if chosen, err = c.withEarlier(ctx, listing, chosen); err != nil {
		return err
	}
	if refusal == nil && len(chosen)+len(owed) == 0 {
		refusal = errcode.New(errcode.Invalid, "the store has no pin, and its rule keeps nothing for a period; leave out --kept to archive the newest checkpoint")
	}
	failures := []error{refusal}
	for _, k := range owed {
		failures = append(failures, errcode.New(errcode.Unreachable, "%s, which the rule keeps, has yet to reach the store; run this again after `kedge drain --wait`", named(k)))
	}
	chosen = slices.DeleteFunc(chosen, func(k *stored.Checkpoint) bool {
		if !k.InStore() {
			failures = append(failures, errcode.New(errcode.Unreachable, "the pin %d has yet to reach the store; run this again after `kedge drain --wait`", k.Info.Id))
		}
		return !k.InStore()
	})
	// An archive that exists must still learn of a reset or a rollback, but none is made for nothing.
	if !slices.ContainsFunc(chosen, func(k *stored.Checkpoint) bool { return k.Record() != nil }) {
		if entry, err := ledger.Read(ctx, to.client.Store()); !ledger.HasSaved(entry) {
			for _, k := range chosen {
				failures = append(failures, unreadManifest(k))
			}
			return errors.Join(append(failures, err)...)
		}
	}
	archived, unwritten := c.fill(ctx, to, listing.Ledger, chosen, choice.IDs)
	if refusal != nil {
		return errors.Join(append(failures, unwritten)...)
	}
	text := ""
	for _, k := range archived {
		text += line("%s is in %s, where it takes %v", named(k), location, units.Size(k.StoredBytes))
	}
	return errors.Join(append(failures, unwritten, c.print(map[string]any{"checkpoints": plainjson.Array(archived)}, text))...)
}

// owedMonths returns what the rule names by its step and only the nodes have. Only a leader knows of those, and this user may not reach one.
func (c *Console) owedMonths(ctx context.Context, choice Choice) []*pb.CheckpointInfo {
	if !choice.Kept || c.ended {
		return nil
	}
	answer, _ := c.do(ctx, &pb.Command{Verb: pb.Command_LIST})
	return slices.DeleteFunc(answer.GetCheckpoints(), func(k *pb.CheckpointInfo) bool { return !k.Owed || k.Pinned })
}

func unreadManifest(k *stored.Checkpoint) error {
	return errcode.New(errcode.Lost, "the manifest of checkpoint %d cannot be read; see `kedge verify`", k.Info.Id)
}

// among returns the chosen checkpoints, oldest first.
func (choice Choice) among(listing stored.Listing, owed []*pb.CheckpointInfo) ([]*stored.Checkpoint, error) {
	ids := slices.Clone(choice.IDs)
	const onlyDurable = "Only what is in the store can be archived, so pin a checkpoint that is only saved, and wait for `kedge drain --wait`"
	for _, step := range choice.Steps {
		id, err := ownOfStep(infos(listing.Checkpoints).Checkpoints, listing.Descent(), step)
		if err != nil {
			return nil, fmt.Errorf("%w. %s", err, onlyDurable)
		}
		ids = append(ids, id)
	}
	if len(ids) == 0 && !choice.Kept {
		if err := listing.Unsettled(); err != nil {
			return nil, err
		} else if !ledger.Lists(listing.Ledger, listing.Floor) {
			return nil, errcode.New(errcode.Invalid, "the job has no durable checkpoint. %s", onlyDurable)
		}
		ids = append(ids, listing.Floor)
	}
	for _, id := range ids {
		if !slices.ContainsFunc(listing.Checkpoints, func(k *stored.Checkpoint) bool { return k.Info.Id == id }) {
			return nil, errcode.New(errcode.Invalid, "the store holds no checkpoint %d; `kedge list` shows those that are kept. %s", id, onlyDurable)
		}
	}
	rule, _ := retention.Parse(listing.KeepRule) // a store that has no rule has no terms
	chosen := slices.DeleteFunc(slices.Clone(listing.Checkpoints), func(k *stored.Checkpoint) bool {
		byRule := slices.ContainsFunc(rule.Terms, func(t retention.Term) bool {
			standsIn := slices.ContainsFunc(owed, func(o *pb.CheckpointInfo) bool { // until that one is drained
				return t.Steps != 0 && o.Id < k.Info.Id && t.Period(0, o.Step) == t.Period(0, k.Info.Step)
			})
			return slices.Contains(k.Info.KeptFor, t.String()) && !standsIn
		})
		isKept := k.Info.Pinned || byRule
		return !slices.Contains(ids, k.Info.Id) && (!choice.Kept || !isKept)
	})
	return chosen, nil
}

// withEarlier adds the checkpoints that a restart from the chosen ones may need.
func (c *Console) withEarlier(ctx context.Context, listing stored.Listing, chosen []*stored.Checkpoint) ([]*stored.Checkpoint, error) {
	var ids []uint64
	for _, k := range chosen {
		earlier, err := plainfiles.Earlier(ctx, c.client.Store(), listing.Ledger, k.Info)
		if err != nil {
			return nil, err
		}
		ids = append(append(ids, earlier...), k.Info.Id)
	}
	return slices.DeleteFunc(slices.Clone(listing.Checkpoints), func(k *stored.Checkpoint) bool { return !slices.Contains(ids, k.Info.Id) }), nil
}
