package console

import (
	"context"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
	"halyard.example/kedge/internal/ops/stored"
)

// ShowRule prints the store's rule for durable checkpoints.
func (c *Console) ShowRule(ctx context.Context) error {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	rule, err := stored.Rule(ctx, c.client.Store())
	if errcode.CodeOf(err) == errcode.NoAgent {
		err = setup.Check(ctx, c.client.Store())
	}
	if err != nil {
		return timedOut(ctx, err)
	} else if rule == "" {
		return c.print(map[string]string{"rule": ""}, "The store has no rule yet; the next agents give it theirs.\n")
	}
	return c.print(map[string]string{"rule": rule}, line("The store keeps %s.", rule))
}

// Keep replaces the store's rule. If that deletes checkpoints, it needs a yes.
func (c *Console) Keep(ctx context.Context, rule string, yes bool) error {
	if _, err := retention.Parse(rule); err != nil {
		return err
	}
	if _, err := c.amend(ctx, &pb.Command{Verb: pb.Command_KEEP, Rule: rule, Yes: yes}); err != nil {
		return err
	}
	return c.ShowRule(ctx)
}
