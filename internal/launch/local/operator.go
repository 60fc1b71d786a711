package local

import (
	"context"
	"fmt"
	"slices"

	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

// Do sends a command to the leader, and retries until ctx ends.
func (c *Cluster) Do(ctx context.Context, command *pb.Command) (*pb.Answer, error) {
	client, err := c.Operator(ctx)
	if err != nil {
		return nil, err
	}
	return client.Do(ctx, command)
}

// Operator returns the cluster's operator client, which Down closes.
func (c *Cluster) Operator(ctx context.Context) (*operator.Client, error) {
	c.operatorMu.Lock()
	defer c.operatorMu.Unlock()
	if c.operator == nil {
		client, err := operator.Dial(ctx, c.Store())
		if err != nil {
			return nil, err
		}
		c.operator = client
	}
	return c.operator, nil
}

func (c *Cluster) closeOperator() {
	c.operatorMu.Lock()
	defer c.operatorMu.Unlock()
	if c.operator != nil {
		c.operator.Close()
		c.operator = nil
	}
}

// Status returns the leader's view, with its recent events.
func (c *Cluster) Status(ctx context.Context) (*pb.Status, error) {
	answer, err := c.Do(ctx, &pb.Command{Verb: pb.Command_STATUS})
	return answer.GetStatus(), err
}

// WaitReady returns when the leader sees every running agent, has its voters and can serve.
func (c *Cluster) WaitReady(ctx context.Context) error {
	ctx, cancel := c.startLimit(ctx)
	defer cancel()
	obstacle := "no leader has answered"
	for {
		answer, err := c.Do(ctx, &pb.Command{Verb: pb.Command_STATUS, Brief: true})
		if err == nil {
			if obstacle = c.obstacle(answer.GetStatus()); obstacle == "" {
				return nil
			}
		} else if ctx.Err() == nil {
			obstacle = err.Error()
		}
		if !rpc.Sleep(ctx, 5*pollInterval) {
			return fmt.Errorf("the cluster did not come up (%s): %w", obstacle, context.Cause(ctx))
		}
	}
}

// obstacle says why the cluster is not ready, or returns "".
func (c *Cluster) obstacle(status *pb.Status) string {
	if status.GetWaiting() != "" {
		return status.GetWaiting()
	}
	up, voters := map[string]bool{}, 0
	for _, node := range status.GetNodes() {
		up[node.GetHello().GetName()] = node.GetUp()
		if node.GetUp() && node.GetVoter() {
			voters++
		}
	}
	running := map[string]int{}
	for _, node := range c.Nodes() {
		if c.Pid(node.Index) == 0 {
			continue
		}
		if !up[node.Name] {
			return node.Name + " has not joined"
		}
		running[node.Rack]++
	}
	if want := roles.VoterCount(running); voters < want {
		return fmt.Sprintf("%d of %d voters are in place", voters, want)
	}
	return ""
}

// AwaitEvent returns the newest of the leader's recent events that has a kind and
// a checkpoint's ID, once there is one.
func (c *Cluster) AwaitEvent(ctx context.Context, kind string, id uint64) (*pb.Event, error) {
	for {
		status, err := c.Status(ctx)
		for _, event := range slices.Backward(status.GetEvents()) {
			if event.GetKind() == kind && event.GetId() == id {
				return event, nil
			}
		}
		if err == nil && !rpc.Sleep(ctx, 2*pollInterval) {
			err = context.Cause(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("wait for the %s event of checkpoint %d: %w", kind, id, err)
		}
	}
}
