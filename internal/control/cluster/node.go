// Package cluster keeps an agent in its cluster: it finds the leader through the
// store, starts an epoch when there is none, and votes and leads when it is
// its turn.
package cluster

import (
	"crypto/tls"
	"log/slog"
	"net"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/usher"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Node is the part of an agent that holds data.
type Node interface {
	// Report returns the node's state in a message that the node will not change.
	Report() *pb.Report
	// Changed receives a value when a Report would tell the leader something new.
	// While a task runs or the store is wanted, reports also go out at every heartbeat.
	Changed() <-chan struct{}
	// Obey replaces the node's orders, and must not block. When it returns, no
	// later Report lists a dropped holding. The last orders stand while there is no leader.
	Obey(orders *pb.Orders)
}

// Config is what Run needs.
type Config struct {
	Hello    *pb.Hello    // Run fills in Incarnation
	Listener net.Listener // plain TCP, reached at Hello.ControlAddress
	Store    store.Store
	TLS      *tls.Config  // for both ends of a connection
	Identity []byte       // of the store, as creds.Identity gave it at the start
	View     epoch.View   // if set, the epoch to join without a look at the store
	Guest    *usher.Guest // if set, the one through which the agent has learnt of its store
	TakeOver bool         // as in epoch.Watcher
	Dir      string       // where commit records are kept; empty on a diskless node
	Clock    *tick.Clock  // which it keeps with the leader's, and which the others follow while it leads; nil for tick.Job
	// Compare, if set, is called at each heartbeat with the medians of what it has returned on all nodes: the
	// seconds a byte of their copies to partners, and the sizes of those. Each is 0 if there is none. It must not block.
	Compare func(pace, bytes float64) (ownPace, ownBytes float64)
	// Departure, if set, is how the agent asks whether it may end.
	Departure *Departure
	// Widen, if set, gives the process all of its threads until end.
	Widen func() (end func())
	Log   *slog.Logger
}
