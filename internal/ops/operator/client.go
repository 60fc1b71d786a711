// Package operator sends commands to a job's leader, which it finds through the store.
package operator

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"halyard.example/kedge/internal/base/creds"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/rpc"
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

	store   store.Store
	doubted atomic.Bool // a call to leader has timed out

	mu     sync.Mutex
	tls    *tls.Config
	known  []string // addresses from the last lease read
	voters []string // from the last status, which outdates the lease while the store is down
	leader *grpc.ClientConn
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
	if c.leader != nil {
		c.leader.Close()
	}
	return c.store.Close()
}

// Do runs a command, again if the leader changes meanwhile. An error in the
// answer is returned as an error with its errcode.Code. If no leader is found the
// code is errcode.NoAgent; after errcode.Timeout the command may still take effect.
func (c *Client) Do(ctx context.Context, command *pb.Command) (*pb.Answer, error) {
	for sent := false; ; sent = true {
		conn, err := c.connect(ctx)
		if err != nil && sent && ctx.Err() != nil {
			return nil, unfinished(ctx.Err())
		} else if err != nil {
			return nil, err
		}
		answer, err := call(ctx, conn, command)
		switch {
		case err == nil && answer.Error != "":
			return answer, errcode.New(errcode.Code(answer.ErrorCode), "%s", answer.Error)
		case err == nil:
			c.learnVoters(answer.Status)
			return answer, nil
		case ctx.Err() != nil, status.Code(err) == codes.DeadlineExceeded:
			c.doubted.Store(true)
			return nil, unfinished(err)
		}
		c.mu.Lock()
		if c.leader == conn {
			c.leader = nil
		}
		c.mu.Unlock()
		conn.Close()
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

func unfinished(cause error) error {
	return errcode.New(errcode.Timeout, "the leader did not finish in time, and may yet do so; `kedge status` shows what it waits for: %w", cause)
}

// call gives up once the leader stops answering pings.
func call(ctx context.Context, conn *grpc.ClientConn, command *pb.Command) (*pb.Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for rpc.Sleep(ctx, pingTimeout/2) && ping(ctx, conn) == nil {
		}
	}()
	return rpc.NewOperatorClient(conn).Do(ctx, command)
}

// ping succeeds only at a leader.
func ping(ctx context.Context, conn *grpc.ClientConn) error {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	_, err := rpc.NewOperatorClient(conn).Do(ctx, &pb.Command{})
	return err
}

func (c *Client) connect(ctx context.Context) (*grpc.ClientConn, error) {
	if c.Patience > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.Patience)
		defer cancel()
	}
	var cause error
	for {
		conn, err := c.find(ctx)
		if err == nil {
			return conn, nil
		}
		if cause == nil || ctx.Err() == nil {
			cause = err
		}
		if !rpc.Sleep(ctx, retryEvery) {
			if errors.Is(cause, context.DeadlineExceeded) && c.Patience >= lookTimeout {
				return nil, errcode.New(errcode.NoAgent, "no leader can be found while the store does not answer (%w): mend the store. The job may still be saving to its nodes", cause)
			}
			return nil, errcode.New(errcode.NoAgent, "no leader answers: %w; check --store, and that the agents are running", cause)
		}
	}
}

// find returns the connection in hand, or looks for the leader.
func (c *Client) find(ctx context.Context) (*grpc.ClientConn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leader != nil {
		if !c.doubted.Swap(false) || ping(ctx, c.leader) == nil {
			return c.leader, nil
		}
		c.leader.Close()
		c.leader = nil
	}
	if len(c.voters) > 0 {
		// Only the store knows of a newer epoch, but one that is down must not hold up the search.
		glance, cancel := context.WithTimeout(ctx, lookTimeout/10)
		defer cancel()
		if c.look(glance) == nil {
			c.leader = c.ask(ctx, c.known)
		}
		if c.leader == nil {
			c.leader = c.ask(ctx, c.voters)
		}
		if c.leader != nil {
			return c.leader, nil
		}
	}
	if err := c.look(ctx); len(c.known) == 0 {
		return nil, cmp.Or(err, errors.New("no agent has started since the store was last changed"))
	}
	if c.leader = c.ask(ctx, c.known); c.leader == nil {
		return nil, fmt.Errorf("the store last listed %v", c.known)
	}
	return c.leader, nil
}

// ask pings every address at once, and returns a connection to the leader if it is at one.
func (c *Client) ask(ctx context.Context, addresses []string) (leader *grpc.ClientConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first sync.Once
	var pings sync.WaitGroup
	for _, address := range addresses {
		conn, err := rpc.Dial(address, c.tls)
		if err != nil {
			continue
		}
		pings.Go(func() {
			if ping(ctx, conn) == nil {
				first.Do(func() { leader, conn = conn, nil; cancel() })
			}
			if conn != nil {
				conn.Close()
			}
		})
	}
	pings.Wait()
	return leader
}

func (c *Client) look(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	errUnused := errors.New("no agent has used this store")
	if c.tls == nil {
		config, err := creds.Load(ctx, c.store)
		if errors.Is(err, fs.ErrNotExist) {
			return errUnused
		} else if err != nil {
			return err
		}
		c.tls = config
	}
	entry, err := ledger.Read(ctx, c.store)
	if err != nil {
		return err
	}
	location, err := c.store.Location(ctx)
	if err != nil {
		return err
	}
	if entry.Location != location {
		// It may be a copy, whose lease names the original's cluster.
		return fmt.Errorf("%w as %s, only as %q", errUnused, location, entry.Location)
	}
	lease, err := ledger.ReadLease(ctx, c.store, entry)
	if err == nil {
		c.known = lease.Addresses
	}
	return err
}
