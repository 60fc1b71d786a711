package coordinator

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// poll returns a command's answer, or nil while it is not finished.
type poll func() *pb.Answer

type request struct {
	id           uint64
	command      *pb.Command
	poll         poll
	version      uint64 // must be confirmed before the answer goes out
	draining     uint64
	verification *verification
}

// Command starts an operator's request. Its answer comes in an Output.
func (c *Coordinator) Command(id uint64, command *pb.Command) {
	c.requests = append(c.requests, &request{id: id, command: command})
}

// Cancel forgets a request that nobody waits for. What it has changed stays changed.
func (c *Coordinator) Cancel(id uint64) {
	c.requests = slices.DeleteFunc(c.requests, func(r *request) bool { return r.id == id })
}

func (c *Coordinator) stepRequests() {
	var open []*request
	for _, r := range c.requests {
		answer := c.stepRequest(r)
		if answer == nil {
			open = append(open, r)
			continue
		}
		if c.out.Answers == nil {
			c.out.Answers = map[uint64]*pb.Answer{}
		}
		c.out.Answers[r.id] = answer
	}
	c.requests = open
}

func (c *Coordinator) stepRequest(r *request) *pb.Answer {
	switch verb := r.command.Verb; {
	case verb == pb.Command_STATUS:
		return &pb.Answer{Status: c.status(r.command.Brief)}
	case verb == pb.Command_RECOVER && !c.cat.Recalled:
		c.recover, c.again = true, true
		return nil
	case !c.cat.Active && c.since(c.started) > c.restoreWait():
		return failure(fault.New(fault.Unreachable, "the cluster cannot serve yet: %s", c.blocker()))
	case !c.cat.Recalled, !c.gathered() && verb != pb.Command_STAGE && verb != pb.Command_HALT:
		return nil
	}
	if r.poll == nil {
		// The barrier proves that this is still the leader, and the confirmation that its epoch stands.
		c.log(&pb.Entry{Op: &pb.Entry_Barrier{Barrier: true}})
		var err error
		if r.poll, err = c.start(r); err != nil {
			r.poll = answer(failure(err))
		}
		c.needConfirmation()
		r.version, c.again = c.cat.Version, true
	}
	if r.version > c.confirmed {
		return nil
	}
	return r.poll()
}

func failure(err error) *pb.Answer {
	return &pb.Answer{Error: err.Error(), ErrorCode: int32(fault.CodeOf(err))}
}

func answer(a *pb.Answer) poll { return func() *pb.Answer { return a } }

func (c *Coordinator) start(r *request) (poll, error) {
	command := r.command
	switch command.Verb {
	case pb.Command_LIST, pb.Command_RECOVER:
		return func() *pb.Answer { return &pb.Answer{Checkpoints: c.list()} }, nil
	case pb.Command_PLAN_RESTORE:
		plan, err := c.planRestore(command.AssumeDead)
		return answer(&pb.Answer{Plan: plan}), err
	case pb.Command_PIN, pb.Command_UNPIN:
		return c.setPin(command.Id, command.Verb == pb.Command_PIN)
	case pb.Command_DRAIN:
		return c.drainNewest(r)
	case pb.Command_CLEAN:
		return c.clean(r)
	case pb.Command_VERIFY:
		return c.verify(r)
	case pb.Command_HALT:
		return c.halt()
	case pb.Command_ROLLBACK:
		return c.rollback(command.Id)
	case pb.Command_RESET:
		c.endCurrentRun()
		c.log(&pb.Entry{Op: &pb.Entry_ResetJob{ResetJob: true}})
		c.event(&pb.Event{Kind: "reset"})
		c.tellAll = true
		return c.onceStored(0), nil
	case pb.Command_STAGE:
		return c.stage(command.Node, command.Ranks)
	}
	return nil, fault.New(fault.Invalid, "the leader does not know command %v; use the same release of kedge everywhere", command.Verb)
}

// onceStored answers, with checkpoint id if there is one, when the store log has everything so far.
func (c *Coordinator) onceStored(id uint64) poll {
	version := c.cat.Version
	return func() *pb.Answer {
		if !c.cat.Flushed(version) {
			return nil
		}
		return c.describeOne(id)
	}
}

func (c *Coordinator) describeOne(id uint64) *pb.Answer {
	if k := c.cat.Find(id); k != nil {
		return &pb.Answer{Checkpoints: []*pb.CheckpointInfo{c.info(k)}}
	}
	return &pb.Answer{}
}

func (c *Coordinator) find(id uint64) (*pb.Checkpoint, error) {
	if k := c.cat.Find(id); k != nil && c.visible(k) {
		return k, nil
	}
	return nil, fault.New(fault.Invalid, "there is no checkpoint %d; `kedge list` shows those that are kept", id)
}

func (c *Coordinator) setPin(id uint64, pin bool) (poll, error) {
	k, err := c.find(id)
	switch {
	case !pin && (err == nil || c.cat.Pinned(id)):
		c.log(&pb.Entry{Op: &pb.Entry_Unpin{Unpin: id}})
		c.event(&pb.Event{Kind: "unpin", Id: id})
	case err != nil:
		return nil, err
	case c.lost(k):
		return nil, fault.New(fault.Lost, "checkpoint %d is lost; `kedge list` shows the others", id)
	default:
		c.log(&pb.Entry{Op: &pb.Entry_Pin{Pin: id}})
		c.event(&pb.Event{Kind: "pin", Id: id, Step: k.Record.Step})
	}
	return c.onceStored(id), nil
}

func (c *Coordinator) halt() (poll, error) {
	if c.cat.Running() == nil || c.connectedRanks() == 0 {
		return nil, fault.New(fault.Invalid, "no run is going on; `kedge drain --wait` makes the newest checkpoint durable")
	}
	c.log(&pb.Entry{Op: &pb.Entry_Halt{Halt: true}})
	c.event(&pb.Event{Kind: "halt"})
	c.tellAll = true
	return answer(&pb.Answer{}), nil
}

func (c *Coordinator) endCurrentRun() {
	if run := c.cat.Running(); run != nil {
		c.endRun(run.Id)
	}
}

// drainNewest makes the newest checkpoint durable, or a later one if the job goes on.
func (c *Coordinator) drainNewest(r *request) (poll, error) {
	asked := c.now
	return func() *pb.Answer {
		if r.draining == 0 && c.since(asked) < c.attemptDeadline() && c.finishing(asked) {
			return nil
		}
		k, passed := c.cat.Choose(c.whole)
		switch {
		case r.draining != 0 && k != nil && c.newestDurable() >= r.draining:
			return c.describeOne(c.newestDurable())
		case len(passed) > 0 && c.anyAbsent() && !c.waitedSince(asked):
			return nil
		case k == nil && c.cat.Next.Job == "":
			return failure(fault.New(fault.Invalid, "there is nothing to drain: the job has not saved a checkpoint"))
		case k == nil:
			return failure(c.nothingToRestore(passed))
		case k.Durable:
			return c.describeOne(k.Record.Id)
		}
		if !k.Manifest && !c.cat.Drainable(k) && c.connectedRanks() == 0 {
			c.endCurrentRun()
		}
		if target := c.cat.Find(r.draining); target == nil || !target.Manifest && (!c.cat.Drainable(target) || !c.whole(target)) {
			r.draining, c.again = k.Record.Id, true
		} else if !r.command.Wait {
			return c.describeOne(r.draining)
		}
		return nil
	}, nil
}

func (c *Coordinator) newestDurable() uint64 { return c.cat.Stored.Floor }

func (c *Coordinator) verify(r *request) (poll, error) {
	id := r.command.Id
	checkpoints := slices.DeleteFunc(slices.Clone(c.cat.Checkpoints), func(k *pb.Checkpoint) bool { return !c.visible(k) || k.Lost })
	if id != 0 {
		k, err := c.find(id)
		if err != nil {
			return nil, err
		} else if k.Lost {
			return nil, fault.New(fault.Lost, "checkpoint %d is lost; `kedge list` shows the others", id)
		}
		checkpoints = []*pb.Checkpoint{k}
	}
	v := c.newVerification(checkpoints)
	r.verification = v
	return func() *pb.Answer {
		if !c.stepVerification(v) {
			return nil
		}
		all := slices.DeleteFunc(c.list(), func(info *pb.CheckpointInfo) bool { return id != 0 && info.Id != id })
		return &pb.Answer{Findings: v.findings, Checkpoints: all}
	}, nil
}

// rollback commits an old checkpoint's bundles again under a new ID, and ends the current run.
func (c *Coordinator) rollback(id uint64) (poll, error) {
	source, err := c.find(id)
	if err != nil {
		return nil, err
	} else if !c.whole(source) {
		return nil, fault.New(fault.Lost, "checkpoint %d is not whole; bring back its nodes, or pick another from `kedge list`", id)
	}
	c.endCurrentRun()
	record := proto.CloneOf(source.Record)
	record.Parent, record.Run, record.Pin = id, 0, false
	c.log(&pb.Entry{Op: &pb.Entry_Commit_{Commit: &pb.Entry_Commit{Record: record, CopyOf: id, Branches: true}}})
	newID := c.cat.LastId
	c.event(&pb.Event{Kind: "rollback", Id: newID, Step: record.Step, Detail: fmt.Sprint("to checkpoint ", id)})
	var stored poll
	return func() *pb.Answer {
		// Going back to a durable checkpoint is finished only when it would outlive every node.
		k := c.cat.Find(newID)
		if k != nil && (!k.Saved || source.Manifest && c.cat.Drainable(k)) {
			return nil
		}
		if stored == nil {
			stored = c.onceStored(newID)
		}
		return stored()
	}, nil
}

// stage has a spare fetch the shards that it is about to be given.
func (c *Coordinator) stage(name string, spans []*pb.Span) (poll, error) {
	n := c.nodes[name]
	if n == nil || !n.live() {
		return nil, fault.New(fault.Invalid, "node %q is not up", name)
	}
	if k, _ := c.cat.Choose(c.whole); k != nil {
		owners, _ := ranks.Owners(k.Record.Bundles, k.Record.Size) // checked at the commit
		for _, position := range positionsOf(owners, spans) {
			c.startTask(&task{kind: pb.Task_STAGE, node: n, checkpoint: k, position: position, ranks: spans})
		}
	}
	return answer(&pb.Answer{}), nil
}
