//go:build faketime

package hours

import (
	"context"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
)

const (
	listEvery = 10 * time.Minute
	pinsKept  = 3
)

// command has the leader do something, and records that as e, if that has an Op.
func (c *campaign) command(ctx context.Context, limit time.Duration, e history.Event, command *pb.Command) (answer *pb.Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	e.Call = now()
	leader, err := operator.Dial(ctx, c.store)
	if err == nil {
		defer leader.Close()
		answer, err = leader.Do(ctx, command)
	}
	if err != nil {
		e.Code, e.Error = int(errcode.CodeOf(err)), err.Error()
	}
	if e.Op == history.List {
		for _, k := range answer.GetCheckpoints() {
			e.Entries = append(e.Entries, history.Entry{ID: int64(k.Id), Step: k.Step, State: k.State, Pinned: k.Pinned, Short: int(k.BundlesShort)})
		}
		if !slices.ContainsFunc(e.Entries, func(x history.Entry) bool { return x.Short > 0 }) && err == nil {
			onNodes := slices.DeleteFunc(slices.Clone(e.Entries), func(x history.Entry) bool { return x.State != pb.StateSaved }) // the nodes need not have the others
			c.record(history.Event{Op: history.Repaired, Call: e.Call, Entries: onNodes})
		} else if len(c.running()) > 1 { // the list counts no copy on a donor, and the history knows nothing of hand-overs
			for i := range e.Entries {
				e.Entries[i].Short = 0
			}
		}
	}
	if e.Op != "" {
		c.record(e)
	}
	return answer, err
}

func (c *campaign) list(ctx context.Context) []*pb.CheckpointInfo {
	answer, _ := c.command(ctx, 10*time.Second, history.Event{Op: history.List}, &pb.Command{Verb: pb.Command_LIST}) // often no allocation runs
	return answer.GetCheckpoints()
}

func (c *campaign) watchList(ctx context.Context) {
	for rpc.Sleep(ctx, listEvery) {
		c.judgeList(c.list(ctx))
		if answer, err := c.command(ctx, 10*time.Second, history.Event{}, &pb.Command{Verb: pb.Command_STATUS}); err == nil {
			c.judgeStatus(answer.Status)
		}
	}
}

// pinSome pins the newest checkpoint now and then, and gives up the oldest pins once they are durable.
func (c *campaign) pinSome(d dice, a *allocation) {
	for rpc.Sleep(a.life, d.about(c.allocationTime/2)) {
		list := c.list(a.life)
		if len(list) == 0 {
			continue
		}
		id := list[len(list)-1].Id
		_, err := c.command(a.life, 5*time.Minute, history.Event{Op: history.Pin, ID: int64(id)}, &pb.Command{Verb: pb.Command_PIN, Id: id})
		c.say("pinned %d (step %d): %v", id, list[len(list)-1].Step, err)
		old := slices.DeleteFunc(list, func(k *pb.CheckpointInfo) bool { return !k.Pinned || k.State != pb.StateDurable })
		for _, k := range old[:max(0, len(old)-pinsKept)] {
			_, _ = c.command(a.life, 5*time.Minute, history.Event{Op: history.Unpin, ID: int64(k.Id)}, &pb.Command{Verb: pb.Command_UNPIN, Id: k.Id})
		}
	}
}

// verifyAll has one kept checkpoint read, or all of them, which may outlast the allocation.
func (c *campaign) verifyAll(d dice, a *allocation) {
	for rpc.Sleep(a.life, d.about(c.allocationTime/2)) {
		var id uint64
		if list := c.list(a.life); oneOf(d, false, true) && len(list) > 0 {
			id = list[0].Id
		}
		began := now()
		c.say("verifying %d", id)
		// No file is damaged, so a verify excuses nothing, and the history needs none.
		answer, err := c.command(a.life, c.allocationTime, history.Event{}, &pb.Command{Verb: pb.Command_VERIFY, Id: id})
		c.say("verified %d of %d checkpoints in %v: %v", len(answer.GetCheckpoints()), len(answer.GetCheckpoints())+len(answer.GetUnchecked()), now().Sub(began).Round(time.Second), err)
		c.judgeVerify(id, began, answer)
	}
}
