package agent

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/creds"
	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/transfer"
	"halyard.example/kedge/internal/store"
)

const (
	storeRetryDelay = 250 * time.Millisecond
	storeTryTimeout = 10 * time.Second
	// storeWarnInterval is the time between warnings that the store is away.
	storeWarnInterval = 30 * time.Second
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
	host, err := onSpareCores(life, a, config.Log)
	if err != nil {
		return err
	}
	group.Go(func() error {
		return snapshot.Serve(life, snapshot.Config{Socket: config.Socket, Log: config.Log}, host)
	})
	group.Go(func() error { return a.serve(cluster.Run) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// serve answers peers, and has join keep the agent in its cluster.
func (a *Agent) serve(join func(context.Context, cluster.Config, cluster.Node) error) error {
	c := &a.config
	control, data, err := listen(c.Listen)
	if err != nil {
		return fault.New(fault.Invalid, "cannot use --listen %s: %w; give HOST:PORT with PORT and PORT+1 free, or port 0", c.Listen, err)
	}
	defer control.Close()
	defer data.Close()
	credentials, records, err := a.connect(a.ctx)
	if err != nil {
		return err
	}
	defer a.peers.Close()
	a.background.Go(func() { transfer.Serve(a.ctx, data, credentials, a, c.AttemptDeadline) })
	hello := c.hello(c.advertised(control), c.advertised(data))
	a.log.Info("agent started", "domain", c.Domain, "socket", c.Socket, "address", hello.ControlAddress, "dir", c.Dir, "memory", c.Memory)
	return join(a.ctx, cluster.Config{Hello: hello, Listener: control, Store: a.store, TLS: credentials, Dir: records, Log: a.log}, a)
}

// close is called once the agent's context has ended.
func (a *Agent) close() {
	a.background.Wait()
	a.pool.Close()
	if a.disk != nil {
		a.disk.Close()
	}
}

// listen opens the control port, and the data port after it.
func listen(address string) (control, data net.Listener, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, nil, err
	}
	if control, err = net.Listen("tcp", address); err != nil {
		return nil, nil, err
	}
	if port != "0" {
		port = strconv.Itoa(control.Addr().(*net.TCPAddr).Port + 1)
	}
	if data, err = net.Listen("tcp", net.JoinHostPort(host, port)); err != nil {
		control.Close()
		return nil, nil, err
	}
	return control, data, nil
}

// advertised returns the address at which other nodes reach a listener.
func (c *Config) advertised(l net.Listener) string {
	address := l.Addr().(*net.TCPAddr)
	host := c.Host
	if !address.IP.IsUnspecified() {
		host = address.IP.String()
	}
	return net.JoinHostPort(cmp.Or(c.Advertise, host), strconv.Itoa(address.Port))
}

// connect waits for the store, and takes up the bundles that the disk has for
// it. It returns the credentials, and the directory for commit records.
func (a *Agent) connect(ctx context.Context) (*tls.Config, string, error) {
	var warned time.Time
	for {
		credentials, identity, err := identify(ctx, a.store)
		if err == nil {
			records, err := a.goOnline(credentials, identity)
			return credentials, records, err
		}
		if code := fault.CodeOf(err); code == fault.Invalid || code == fault.Denied || code == fault.NoRoom {
			return nil, "", err
		}
		if time.Since(warned) > storeWarnInterval {
			warned = time.Now()
			a.log.Warn("waiting for the store", "error", err)
		}
		select {
		case <-time.After(storeRetryDelay):
		case <-ctx.Done():
			return nil, "", ctx.Err()
		}
	}
}

// identify returns a name that differs for a copy of the store, and for a new store in the same place.
func identify(ctx context.Context, s store.Store) (*tls.Config, string, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTryTimeout)
	defer cancel()
	credentials, err := creds.Ensure(ctx, s)
	if err != nil {
		return nil, "", err
	}
	location, err := s.Location(ctx)
	sum := sha256.Sum256(append([]byte(location), credentials.Certificates[0].Certificate[0]...))
	return credentials, fmt.Sprintf("%x", sum[:8]), err
}

func (a *Agent) goOnline(credentials *tls.Config, identity string) (records string, err error) {
	a.peers = transfer.NewClient(credentials)
	if a.disk != nil {
		found, err := a.disk.Mount(identity)
		if err != nil {
			return "", fault.New(fault.Invalid, "cannot use --dir: %w", err)
		}
		records = found.Records
		for dir, bytes := range found.Others {
			a.log.Warn("--dir also has copies that belong to another store; delete them if that job is over", "dir", dir, "bytes", bytes)
		}
		for id, cause := range found.Damaged {
			a.reportDamage(id, a.config.Name, cause)
		}
		a.mu.Lock()
		for _, file := range found.Files {
			a.holdFile(file, file.Index.Root())
		}
		a.mu.Unlock()
	}
	close(a.online)
	return records, nil
}
