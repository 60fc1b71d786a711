package local

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/store"
)

const (
	defaultRestoreWait = 10 * time.Second
	startTimeout       = 3 * time.Minute
	stopGrace          = 5 * time.Second
)

// Up starts a cluster as a new allocation, and returns when it is ready to save
// and restore. Disks and a store that are already in the directory are kept.
// On failure nothing is left running.
func Up(ctx context.Context, cfg Config) (*Cluster, error) {
	racks, err := cfg.rackSizes()
	if err != nil {
		return nil, err
	}
	if err := cfg.prepare(); err != nil {
		return nil, err
	}
	unlock, err := lockDir(cfg.Dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if err := clearOld(cfg.Dir); err != nil {
		return nil, err
	}
	c := &Cluster{attached: cfg.Attached, customize: cfg.Customize, layout: layout{
		Version:    layoutVersion,
		Config:     cfg,
		Allocation: "local-" + rand.Text(),
		// No outgoing connection takes a port on this address, so a killed store finds its own free again.
		Host: fmt.Sprintf("127.%d.%d.%d", 1+mathrand.N(254), mathrand.N(256), 1+mathrand.N(254)),
	}}
	for rack, size := range racks {
		c.appendNodes(size, rackName(rack), false)
	}
	c.layout.Config.Nodes = len(c.layout.Nodes)
	c.appendNodes(cfg.Spares, rackName(len(racks)), true)
	if err := c.boot(ctx); err != nil {
		return nil, errors.Join(err, c.Down())
	}
	return c, nil
}

// prepare fills in defaults and makes the directory.
func (cfg *Config) prepare() (err error) {
	cfg.RestoreWait = cmp.Or(cfg.RestoreWait, defaultRestoreWait)
	if cfg.Binary == "" {
		cfg.Binary, err = os.Executable()
	} else {
		cfg.Binary, err = vfs.Abs(cfg.Binary)
	}
	if err != nil {
		return err
	}
	if store.IsPath(cfg.Store) {
		if cfg.Store, err = vfs.Abs(cfg.Store); err != nil {
			return err
		}
	}
	if err := vfs.MakeOwnDir(cfg.Dir, vfs.Shared); err != nil {
		return errcode.New(errcode.Invalid, "%w; choose a --dir that you can write", err)
	}
	if cfg.Dir, err = resolve(cfg.Dir); err != nil {
		return err
	}
	if flaw := medium.Check(cfg.Dir); !cfg.Diskless && flaw != "" {
		return errcode.New(errcode.Unsafe, "%s is %s, so it cannot hold the nodes' disks; choose a --dir on a disk, such as one under /var/tmp, or add --diskless", cfg.Dir, flaw)
	}
	return nil
}

// lockDir keeps two Ups out of one directory.
func lockDir(dir string) (unlock func(), err error) {
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		return nil, errcode.New(errcode.Invalid, "another kedge local up is at work in %s (%w); wait for it, or choose another --dir", dir, err)
	}
	return func() {
		// A child that another goroutine has just forked shares the lock until it execs.
		_ = unix.Flock(int(file.Fd()), unix.LOCK_UN)
		file.Close()
	}, nil
}

// clearOld ends what is left of an earlier cluster whose agents are all dead.
func clearOld(dir string) error {
	old, err := Open(dir)
	if errors.Is(err, errNoCluster) {
		return (&Cluster{layout: layout{Config: Config{Dir: dir}}}).forget()
	} else if err != nil {
		return err
	}
	if agents, err := old.recorded(roleServer, selection{nodes: old.Nodes()}.names()...); err != nil {
		return err
	} else if len(agents) > 0 {
		return errcode.New(errcode.Invalid, "a cluster is already up in %s; stop it with kedge local down, or choose another --dir", dir)
	}
	return old.Down()
}

// appendNodes needs c.mu, unless c is not shared yet.
func (c *Cluster) appendNodes(count int, rack string, spare bool) []Node {
	first := len(c.layout.Nodes)
	for index := first; index < first+count; index++ {
		node := Node{Index: index, Name: NodeName(index), Rack: rack, Spare: spare, Listen: c.layout.Host + ":0"}
		if c.customize != nil {
			c.customize(&node)
		}
		c.layout.Nodes = append(c.layout.Nodes, node)
	}
	return c.layout.Nodes[first:]
}

func (c *Cluster) boot(ctx context.Context) error {
	for _, dir := range []string{c.runPath(""), c.runPath("sockets"), c.StoreDir(), filepath.Dir(c.LogPath(""))} {
		if err := vfs.MakeOwnDir(dir, vfs.Shared); err != nil {
			return errcode.New(errcode.Invalid, "%w; choose a --dir that you can write", err)
		}
	}
	if err := c.planStore(); err != nil {
		return err
	}
	if err := c.save(); err != nil {
		return err
	}
	if err := c.start(ctx, selection{servers: c.layout.Servers}, c.makeStore); err != nil {
		return err
	}
	return c.start(ctx, selection{nodes: c.Nodes()}, c.WaitReady)
}

// Add starts count fresh nodes in a rack, old or new, and returns their indexes
// once their sockets answer. They count as spares.
func (c *Cluster) Add(ctx context.Context, count int, rack string) ([]int, error) {
	c.mu.Lock()
	added := selection{nodes: append([]Node(nil), c.appendNodes(count, rack, true)...)}
	err := c.save()
	c.mu.Unlock()
	if err != nil {
		return nil, err
	}
	var indexes []int
	for _, node := range added.nodes {
		indexes = append(indexes, node.Index)
	}
	return indexes, c.start(ctx, added, nil)
}

// Down stops every process of the cluster. The disks, the store and the logs stay.
func (c *Cluster) Down() error {
	c.closeOperator()
	nodes, servers := selection{nodes: c.Nodes()}, selection{servers: c.layout.Servers}
	// Agents go before the store, so that the leader can give up its lease.
	for _, group := range []selection{nodes, servers} {
		processes, err := c.processes(group)
		if err != nil {
			return err
		}
		if err := errors.Join(signalAll(processes, unix.SIGTERM), signalAll(processes, unix.SIGCONT)); err != nil {
			return err
		}
		if !allExited(processes, stopGrace) {
			if err := kill(processes); err != nil {
				return err
			}
		}
	}
	return c.forget()
}

// forget removes what describes a running cluster.
func (c *Cluster) forget() error {
	return errors.Join(os.RemoveAll(c.runPath("cluster.json")), os.RemoveAll(c.runPath("pids")), os.RemoveAll(c.runPath("sockets")))
}

// Down stops the cluster in dir. That none is up there is no error.
func Down(dir string) error {
	c, err := Open(dir)
	if errors.Is(err, errNoCluster) {
		_, err = os.Stat(dir)
		return err
	} else if err != nil {
		return err
	}
	return c.Down()
}
