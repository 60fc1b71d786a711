// Package operator sends commands to a job's leader, which it finds through the store.
package operator

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

const (
	// retryEvery is the pause between tries to reach a leader: too short for a person to notice.
	retryEvery = 100 * time.Millisecond
	// lookTimeout bounds a look at the store, so that a leader that is already
	// known is still reached during an outage.
	lookTimeout = 3 * time.Second
	// pingTimeout is how long a leader may be silent before another is looked for.
	pingTimeout = 2 * time.Second
)

// Client is safe for concurrent use.
type Client struct {
	// Patience is how long Do looks for a leader. Zero means until its context ends.
	Patience time.Duration
	// Absence, if set, is the known reason why there is no leader.
	Absence string

	store   store.Store
	tls     atomic.Pointer[tls.Config]
	doubted atomic.Bool // a call to leader has timed out

	mu       sync.Mutex
	known    []string      // addresses from the last lease read
	lookTook time.Duration // the last, while there were none
	voters   []string      // from the last status, which outdates the lease while the store is down
	leader   string        // its address, if it is known
	idle     *rpc.Link     // to it, between commands
}

// Dial opens the store. The cluster need not be running yet.
func Dial(_ context.Context, location string) (*Client, error) {
	st, err := store.Open(location)
	if err != nil {
		return nil, err
	}
	return &Client{store: st}, nil
}

// Store returns the job's store, which Close closes.
func (c *Client) Store() store.Store { return c.store }

// Close ends the client's connections.
func (c *Client) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget()
	return c.store.Close()
}

// forget drops the leader. The caller holds the lock.
func (c *Client) forget() {
	if c.idle != nil {
		c.idle.Close()
	}
	c.leader, c.idle = "", nil
}

// Stamp gives a rollback or a reset its nonce, unless it has one. However often it is then sent, it takes effect once.
func Stamp(command *pb.Command) {
	if command.Nonce == 0 && (command.Verb == pb.Command_ROLLBACK || command.Verb == pb.Command_RESET) {
		command.Nonce = rand.Uint64() | 1
	}
}

// Do stamps a command and runs it, again if the leader changes meanwhile. An error in the
// answer is returned as an error with its errcode.Code. If no leader is found the
// code is errcode.NoAgent; after errcode.Timeout the command may still take effect.
func (c *Client) Do(ctx context.Context, command *pb.Command) (*pb.Answer, error) {
	Stamp(command)
	for sent := false; ; sent = true {
		leader, err := c.connect(ctx)
		if err != nil && sent && ctx.Err() != nil {
			return nil, unfinished(command, ctx.Err())
		} else if err != nil {
			return nil, err
		}
		answer, err := c.call(ctx, leader, command)
		switch {
		case err == nil && answer.Error != "":
			return answer, errcode.New(errcode.Code(answer.ErrorCode), "%s", answer.Error)
		case err == nil:
			c.learnVoters(answer.Status)
			return answer, nil
		case ctx.Err() != nil:
			c.doubted.Store(true)
			return nil, unfinished(command, ctx.Err())
		}
		c.mu.Lock()
		if c.leader == leader {
			c.forget()
		}
		c.mu.Unlock()
	}
}

func (c *Client) learnVoters(s *pb.Status) {
	var voters []string
	for _, n := range s.GetNodes() {
		if n.Up && n.Voter {
			voters = append(voters, n.Hello.ControlAddress)
		}
	}
	if len(voters) > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.voters = voters
	}
}

func unfinished(command *pb.Command, cause error) error {
	if command.Verb == pb.Command_STATUS { // which a leader answers at once
		return errcode.New(errcode.Timeout, "no leader answers: %w; check that the agents are running", cause)
	}
	return errcode.New(errcode.Timeout, "the leader did not finish in time, and may yet do so; `kedge status` shows what it waits for: %w", cause)
}

// call runs a command on the idle link, or on a new one if that is in use.
func (c *Client) call(ctx context.Context, leader string, command *pb.Command) (*pb.Answer, error) {
	c.mu.Lock()
	link := c.idle
	c.idle = nil
	c.mu.Unlock()
	if link == nil {
		var err error
		if link, err = c.open(ctx, leader, rpc.Commands); err != nil {
			return nil, err
		}
	}
	answer, err := exchange(ctx, link, command)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.idle == nil && c.leader == link.Address {
		c.idle = link
	} else {
		link.Close()
	}
	return answer, err
}

func (c *Client) open(ctx context.Context, address string, kind rpc.Kind) (*rpc.Link, error) {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	return rpc.Open(ctx, address, c.tls.Load(), kind)
}

// exchange sends a command and waits for its answer. Only a leader answers, and at once if the command is empty.
func exchange(ctx context.Context, link *rpc.Link, command *pb.Command) (*pb.Answer, error) {
	if err := link.Send(command); err != nil {
		return nil, err
	}
	return listen(ctx, link, func(*pb.News) {})
}

// listen passes on a leader's news until one has an answer. It closes the link if ctx ends, or if a heartbeat is missed.
func listen(ctx context.Context, link *rpc.Link, hear func(*pb.News)) (*pb.Answer, error) {
	defer context.AfterFunc(ctx, link.Close)()
	for news := (&pb.News{}); ; hear(news) {
		heard := tick.AfterFunc(time.Duration(news.HeartbeatMs)*time.Millisecond+pingTimeout, link.Close)
		err := link.Receive(news)
		if heard(); err != nil || news.Answer != nil {
			return news.Answer, err
		}
	}
}

func (c *Client) connect(ctx context.Context) (leader string, err error) {
	if c.Patience > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.Patience)
		defer cancel()
	}
	var cause error
	for {
		if leader, err = c.find(ctx); err == nil {
			return leader, nil
		} else if errors.Is(err, rpc.ErrOtherRelease) {
			return "", err
		} else if errors.Is(err, creds.ErrOtherKey) || errors.Is(err, setup.ErrOtherServer) {
			return "", errcode.New(errcode.NoAgent, "no leader can be asked: %w", err)
		}
		if cause == nil || ctx.Err() == nil {
			cause = err
		}
		if !rpc.Sleep(ctx, retryEvery) {
			if errors.Is(cause, context.DeadlineExceeded) && c.Patience >= lookTimeout {
				return "", errcode.New(errcode.NoAgent, "no leader can be found while the store does not answer (%w): mend the store. The job may still be saving to its nodes", cause)
			} else if c.Absence != "" {
				return "", errcode.New(errcode.NoAgent, "no leader answers, since %s", c.Absence)
			}
			return "", errcode.New(errcode.NoAgent, "no leader answers: %w; check --store, and that the agents are running", cause)
		}
	}
}

// find returns the address of the leader in hand, or looks for one.
func (c *Client) find(ctx context.Context) (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leader != "" && (!c.doubted.Swap(false) || c.ask(ctx, c.leader) == nil) {
		return c.leader, nil
	}
	if len(c.voters) > 0 {
		// Only the store knows of a newer epoch, but one that is down must not hold up the search.
		glance, cancel := context.WithTimeout(ctx, lookTimeout/10)
		defer cancel()
		if c.look(glance) == nil && c.ask(ctx, c.known...) == nil || c.ask(ctx, c.voters...) == nil {
			return c.leader, nil
		}
	}
	if err := c.look(ctx); len(c.known) == 0 {
		return "", cmp.Or(err, errors.New("no agent has started since the store was last changed"))
	}
	err := c.ask(ctx, c.known...)
	return c.leader, err
}

// ask pings every address at once, and fails unless the leader is at one. The caller holds the lock.
func (c *Client) ask(ctx context.Context, addresses ...string) error {
	c.forget()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first sync.Once
	var pings sync.WaitGroup
	var otherRelease atomic.Bool
	for _, address := range addresses {
		pings.Go(func() {
			link, err := c.open(ctx, address, rpc.Commands)
			if errors.Is(err, rpc.ErrOtherRelease) {
				otherRelease.Store(true)
			}
			if err != nil {
				return
			}
			if _, err := exchange(ctx, link, &pb.Command{}); err == nil {
				first.Do(func() { c.leader, c.idle, link = address, link, nil; cancel() })
			}
			if link != nil {
				link.Close()
			}
		})
	}
	pings.Wait()
	switch {
	case c.leader != "":
		return nil
	case otherRelease.Load():
		return rpc.ErrOtherRelease
	}
	return fmt.Errorf("the store last listed %v", c.known)
}

func (c *Client) look(ctx context.Context) error {
	limit := lookTimeout
	if len(c.known) == 0 { // there is no other way to a leader, so a slow store gets longer each time
		began := time.Now()
		limit = min(max(limit, 2*c.lookTook), timing.StoreWork)
		defer func() { c.lookTook = time.Since(began) }()
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	errUnused := errors.New("no agent has used this store")
	// The key may change between two allocations. One that has been purged is still that of any agents which are running.
	if config, err := creds.Load(ctx, c.store); err == nil {
		c.tls.Store(config)
	} else if !errors.Is(err, fs.ErrNotExist) && (c.tls.Load() == nil || ctx.Err() != nil) {
		return err
	} else if c.tls.Load() == nil {
		return errUnused
	}
	entry, err := ledger.Read(ctx, c.store)
	if err != nil {
		return err
	}
	location, err := c.store.Location(ctx)
	if err != nil {
		return err
	}
	if entry.Number == 0 {
		return errUnused
	} else if entry.Location != location {
		if err := setup.CheckServer(ctx, c.store, location); err != nil {
			return err
		}
		// It may be a copy, whose lease names the original's cluster.
		return fmt.Errorf("%w as %s, only as %q", errUnused, location, entry.Location)
	}
	lease, err := ledger.ReadLease(ctx, c.store, entry)
	if err == nil {
		c.known = lease.Addresses
	}
	return err
}
