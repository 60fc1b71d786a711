package console

import (
	"context"
	"fmt"

	"halyard.example/kedge/internal/plainjson"
)

// Status prints the state of the job.
func (c *Console) Status(ctx context.Context) error {
	s, err := c.Look(ctx, true)
	if err != nil {
		return err
	}
	rows := [][]string{{"NODE", "DOMAIN", "UP", "RANKS"}}
	for _, n := range s.Nodes {
		rows = append(rows, []string{n.Hello.GetName(), n.Hello.GetDomain(), fmt.Sprint(n.Up), fmt.Sprint(n.Connected)})
	}
	return c.print(plainjson.Object(s), line("job %q, epoch %d, leader %s %s%s", s.Job, s.Epoch, s.Leader, s.Waiting, s.StoreError)+table(rows))
}
