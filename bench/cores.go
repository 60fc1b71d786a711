package main

import (
	"fmt"
	"os"

	"halyard.example/kedge/internal/node/affinity"
)

// divideCores gives each node a core for each rank and its spare ones, unless nothing is to be bound.
// This process moves to any cores that are left, and with it mpirun and Kedge's store, which is no part of a node.
func (o *options) divideCores() error {
	all, err := affinity.Of(os.Getpid())
	o.Cores = len(all)
	if err != nil || o.SpareCores < 0 {
		return err
	}
	each := o.Ranks/o.Nodes + o.SpareCores
	if each*o.Nodes > len(all) {
		return fmt.Errorf("%d nodes of %d cores need %d cores, and there are %d; lower --spare-cores, --ranks or --nodes",
			o.Nodes, each, each*o.Nodes, len(all))
	}
	o.bound = all[:each*o.Nodes]
	if len(o.bound) == len(all) {
		return nil
	}
	return all.Without(o.bound).Confine()
}

// coresOf returns a node's cores, or none if nothing is bound.
func (o *options) coresOf(node int) affinity.Cores {
	each := len(o.bound) / o.Nodes
	return o.bound[node*each:][:each]
}

// hasSpareCores reports whether each node has a core that no rank needs.
func (o *options) hasSpareCores() bool {
	return o.SpareCores > 0 || o.SpareCores < 0 && o.Cores >= o.Ranks+o.Nodes
}
