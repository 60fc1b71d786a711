package agent

import (
	"context"
	"crypto/ed25519"
	"errors"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/usher"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/transfer"
	"halyard.example/kedge/internal/store"
)

// Run is an agent, until ctx ends.
func Run(ctx context.Context, config Config) error {
	shared, err := store.Open(config.Store)
	if err != nil {
		return err
	}
	defer shared.Close()
	if err := config.complete(); err != nil {
		return err
	}
	group, life := errgroup.WithContext(ctx)
	a, err := newAgent(life, config, shared)
	if err != nil {
		return err
	}
	defer a.close()
	go a.countSignals()
	group.Go(func() error { return a.Sched.Run(life, a.Log) })
	group.Go(func() error {
		return snapshot.Serve(life, snapshot.Config{Socket: config.Socket, Allocation: config.Allocation, Store: config.Store, StoreStamp: &a.StoreStamp, Log: config.Log,
			Signalled: func() { a.countSignal(false) }}, a.runs)
	})
	group.Go(func() error { return a.serve(cluster.Run) })
	if err := group.Wait(); errors.Is(err, epoch.ErrReleased) {
		a.Log.Info("released", "reason", err)
		a.leaveDisk()
	} else if ctx.Err() == nil {
		return err
	}
	return nil
}

// serve answers peers, and has join keep the agent in its cluster.
func (a *Agent) serve(join func(context.Context, cluster.Config, cluster.Node) error) error {
	c := &a.config
	go a.held.Pool.Watch(a.Life, a.runs.YieldMemory)
	control, data, err := listen(c.Listen)
	if err != nil {
		return errcode.New(errcode.Invalid, "cannot use --listen %s: %w; give HOST:PORT with PORT and PORT+1 free, or port 0", c.Listen, err)
	}
	defer control.Close()
	defer data.Close()
	addresses, err := c.dataAddresses(data)
	if err != nil {
		return err
	}
	hello := c.hello(c.advertised(control), transfer.Join(addresses))
	hello.Gateway = a.store.Properties().Gateway
	guest := &usher.Guest{Store: a.store, Hello: hello}
	defer guest.Leave()
	known, records, err := a.connect(a.Life, guest)
	if err != nil {
		return err
	}
	a.StoreStamp.Store(known.Stamp())
	hello.Room = a.held.KeeperRoom()
	credentials := known.credentials
	peers := transfer.NewClient(credentials, a.Log)
	peers.Wire, peers.Need = c.Wire, a.held.Pool.Need
	defer peers.Close()
	a.saver.Peers, a.sources.Peers, a.memos.Peers = peers, peers, peers
	membership, refuse := context.WithCancelCause(a.Life)
	defer refuse(nil)
	if hello.DiskSite, err = a.disk.begin(records, refuse); err != nil {
		return err
	}
	if known.isNew {
		go func() {
			if err := creds.CheckRace(membership, a.store, credentials); err != nil {
				refuse(err)
			}
		}()
	}
	a.serving.Go(func() {
		c.Wire.Serve(a.Life, data, transfer.Named(credentials, hello.DataAddress), transfer.WithMemos(a.held, a.memos), a.Sched, c.AttemptDeadline)
	})
	go func() {
		if err := a.sounder.Run(membership, c.Name, data.Addr(), credentials.Certificates[0].PrivateKey.(ed25519.PrivateKey).Seed(), a.Notify); err != nil {
			a.Log.Info("this agent cannot tell whether its links lose packets", "error", err)
		}
	}()
	a.Log.Info("agent started", "domain", c.Domain, "socket", c.Socket, "address", hello.DataAddress, "control", hello.ControlAddress, "dir", c.Dir, "memory", c.Memory,
		"wire", c.Wire.String(), "cipher", mtls.Cipher())
	err = join(membership, cluster.Config{Hello: hello, Listener: control, Store: a.store, TLS: credentials, Identity: known.Identity, View: known.view, Guest: guest,
		Compare: a.saver.Habits.Compare, Widen: a.Sched.Widen, TakeOver: c.TakeOver, Departure: c.Departure, Dir: records, Log: a.Log}, a)
	if membership.Err() != nil && a.Life.Err() == nil {
		return context.Cause(membership)
	}
	return err
}

// leaveDisk notes what the last orders have left for other jobs to delete.
func (a *Agent) leaveDisk() {
	a.Lock()
	ids := a.Orders.Dispensable
	a.Unlock()
	if a.held.Disk == nil || len(ids) == 0 {
		return
	}
	if err := a.held.Disk.MarkDispensable(ids); err != nil {
		a.Log.Warn("cannot note that this node's copies are no longer needed", "error", err)
	}
}

// close is called once the agent's context has ended.
func (a *Agent) close() {
	a.serving.Wait()
	a.held.Close()
}
