//go:build faketime

package agent

import (
	"context"

	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/store"
)

// Simulate is Run for ranks that are goroutines of this process. Bundles go to paced, a view of the shared store.
// It calls ready before the agent joins its cluster. Without sounds, the agent does not look for loss on its links.
func Simulate(ctx context.Context, config Config, shared, paced store.Store, sounds bool, ready func(*pb.Hello, snapshot.Host)) error {
	if err := config.complete(); err != nil {
		return err
	}
	a, err := newAgent(ctx, config, paced)
	if err != nil {
		return err
	}
	defer a.close()
	a.store, a.sounder.Silent = shared, !sounds
	a.held.Pool.Simulate(tier.Memory{Limit: 256 << 30, Free: 128 << 30, Source: "the simulation"})
	return a.serve(func(ctx context.Context, c cluster.Config, n cluster.Node) error {
		ready(c.Hello, a.runs)
		return cluster.Run(ctx, c, n)
	})
}
