package console

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/plainjson"
	"halyard.example/kedge/internal/ops/stored"
	"halyard.example/kedge/internal/store"
)

// Verify reads every copy of checkpoint id, or of all if id is 0. It fails if
// damage is left or a checkpoint is lost.
func (c *Console) Verify(ctx context.Context, id uint64, storeOnly bool) error {
	answer, err := c.doOrRead(ctx, &pb.Command{Verb: pb.Command_VERIFY, Id: id}, storeOnly,
		func(ctx context.Context, all []*stored.Checkpoint) (*pb.Answer, error) {
			return c.verifyStore(store.Persistent(ctx), all, id, !storeOnly || c.archived) // an archive is mended by what its log says
		})
	if err != nil {
		return err
	}
	verdict := judge(answer)
	if verdict == nil && len(answer.Checkpoints) == 0 {
		verdict = c.judgeEmpty(ctx)
	}
	return cmp.Or(c.print(map[string]any{
		"ok": verdict == nil, "checkpoints": plainjson.Array(answer.Checkpoints), "findings": plainjson.Array(answer.Findings),
		"unchecked": plainjson.Array(answer.Unchecked),
	}, verifyText(answer)), verdict)
}

// verifyStore reads the store's copies from here. If it may write, it logs new damage, and the lost ones that prove whole.
func (c *Console) verifyStore(ctx context.Context, all []*stored.Checkpoint, id uint64, write bool) (*pb.Answer, error) {
	if id != 0 {
		if all = slices.DeleteFunc(all, func(k *stored.Checkpoint) bool { return k.Info.Id != id }); len(all) == 0 {
			return nil, errcode.New(errcode.Invalid, "the store holds no checkpoint %d; `kedge list` shows those that are kept", id)
		}
	}
	answer, total := &pb.Answer{}, int64(0)
	for _, k := range all {
		answer.Checkpoints = append(answer.Checkpoints, k.Info)
		total += k.Info.Bytes
	}
	var done atomic.Int64
	started := time.Now()
	defer c.showProgress(ctx, func(context.Context) progress {
		n := done.Load()
		return progress{"verifying", n, total, int64(float64(n) / time.Since(started).Seconds())}
	})()
	var found []uint64
	var damage []*pb.Finding
	for _, k := range all {
		findings, err := k.Verify(ctx, c.client.Store(), func(bytes int64) { done.Add(bytes) })
		if ctx.Err() != nil {
			return nil, cmp.Or(err, ctx.Err())
		} else if err != nil {
			findings = append(findings, &pb.Finding{Id: k.Info.Id, Detail: err.Error(), Unread: true})
		}
		answer.Findings = append(answer.Findings, findings...)
		if len(findings) == 0 && k.Info.State == pb.StateLost {
			k.Info.State, found = pb.StateDurable, append(found, k.Info.Id)
		} else if k.Info.State != pb.StateLost {
			damage = append(damage, slices.DeleteFunc(findings, (*pb.Finding).GetUnread)...)
		}
	}
	twins, err := stored.VerifyTwins(ctx, c.client.Store(), all)
	if err != nil && len(answer.Findings) > 0 {
		twins, err = append(twins, &pb.Finding{Detail: err.Error(), Unread: true}), nil
	}
	if answer.Findings = append(answer.Findings, twins...); write {
		c.logFindings(ctx, found, damage)
	}
	if err != nil || len(answer.Findings) == 0 {
		return answer, err
	}
	retired, err := stored.Retired(ctx, c.client.Store(), all)
	answer.Findings = slices.DeleteFunc(answer.Findings, func(f *pb.Finding) bool { return slices.Contains(retired, f.Id) })
	answer.Checkpoints = slices.DeleteFunc(answer.Checkpoints, func(k *pb.CheckpointInfo) bool { return slices.Contains(retired, k.Id) })
	if len(retired) > 0 && len(answer.Checkpoints) == 0 {
		return nil, errcode.New(errcode.Invalid, "the job has deleted checkpoint %d while it was read; pin one, and verify that", retired[len(retired)-1])
	}
	return answer, err
}

// logFindings tells the store log of lost checkpoints that have proved whole, and of new damage.
func (c *Console) logFindings(ctx context.Context, found []uint64, damage []*pb.Finding) {
	if len(found)+len(damage) == 0 {
		return
	}
	err := c.checkWriter(ctx)
	if err == nil {
		err = epoch.NewVisitor(c.client.Store()).Verified(ctx, found, damage)
	}
	if err == nil {
		err = c.awaitSettled(ctx)
	}
	if err != nil && c.archived {
		c.remark("the archive's log could not be told what this found, so its owner must run `kedge verify` on it before `kedge archive` can mend it: %v", err)
	} else if err != nil {
		c.remark("the store log could not be told what this found, so `kedge list` may differ until agents verify or restore: %v", err)
	}
}

// judgeEmpty fails unless it is right that there are no checkpoints.
func (c *Console) judgeEmpty(ctx context.Context) error {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	entry, err := ledger.Read(ctx, c.client.Store())
	if ledger.HasSaved(entry) {
		return errcode.New(errcode.Unreachable, "the job has saved, but none of its checkpoints is in reach; start agents on the nodes that saved them, or put the store's files back")
	}
	return timedOut(ctx, err)
}

// isLost is false for a pin that was not looked for, since only the nodes can have it.
func isLost(answer *pb.Answer, k *pb.CheckpointInfo) bool {
	return k.State == pb.StateLost && (k.Bundles > 0 || !slices.ContainsFunc(answer.Findings, func(f *pb.Finding) bool { return f.Id == k.Id && f.Unread }))
}

func judge(answer *pb.Answer) error {
	var left, unread, lost int
	for _, f := range answer.Findings {
		if f.Unread {
			unread++
		} else if !f.Mended {
			left++
		}
	}
	for _, k := range answer.Checkpoints {
		if isLost(answer, k) {
			lost++
		}
	}
	const next = "`kedge restore-plan` shows what a restore would use"
	switch {
	case lost > 0:
		return errcode.New(errcode.Lost, "%s lost; %s", health.Count(lost, "checkpoint"), next)
	case left > 0:
		return errcode.New(errcode.Lost, "%s not mended; with its agents running, a node's good copy can mend another, and %s", health.Count(left, "finding"), next)
	case unread > 0:
		return errcode.New(errcode.Unreachable, "no damage was found, but %s could not be read; verify again once `kedge status` shows the nodes and the store to be well", health.Count(unread, "file"))
	case len(answer.Checkpoints) == 0 && len(answer.Unchecked) > 0:
		return errcode.New(errcode.Unreachable, "no checkpoint was read whole, since the job deletes them sooner than they can be read; pin one, and verify that")
	}
	return nil
}

func verifyText(answer *pb.Answer) string {
	var out strings.Builder
	verdicts := map[uint64]string{}
	for _, f := range answer.Findings {
		fate := "not mended"
		if f.Mended {
			fate, verdicts[f.Id] = "mended", cmp.Or(verdicts[f.Id], "was damaged, and is mended")
		} else {
			verdicts[f.Id] = "has a copy that is damaged or cannot be read"
		}
		out.WriteString(line("checkpoint %d, bundle %016x, in %s: %s (%s)", f.Id, f.Bundle, cmp.Or(f.Node, "the store"), f.Detail, fate))
	}
	for _, k := range answer.Checkpoints {
		if isLost(answer, k) {
			verdicts[k.Id] = "is lost"
		}
		out.WriteString(line("%s %s", named(k), cmp.Or(verdicts[k.Id], "is intact")))
	}
	for _, k := range answer.Unchecked {
		out.WriteString(line("%s was not checked, since it was saved or deleted meanwhile", named(k)))
	}
	return cmp.Or(out.String(), "There are no checkpoints.\n")
}
