package transfer

import (
	"context"
	"crypto/tls"
	"strings"
	"sync"
	"time"
)

// A peer's address may list several, the fastest network first, since only a try shows which of them this
// node can reach. The last is the peer's name in the handshake: a private address may lead to another agent.
const separator = ","

// Join makes one address of several, the best first.
func Join(addresses []string) string { return strings.Join(addresses, separator) }

// NameOf returns the last of an agent's addresses, at which every node must reach it.
func NameOf(address string) string { return address[strings.LastIndex(address, separator)+1:] }

// Named returns config for the two ends of a connection to the agent at address.
func Named(config *tls.Config, address string) *tls.Config {
	if name := NameOf(address); name != address {
		config = config.Clone()
		config.NextProtos = []string{name}
	}
	return config
}

// route is what one try of a peer's addresses has found. The client's lock guards it.
type route struct {
	began   time.Time
	decided chan struct{} // closed when requests may go on
	best    int           // the first address that has answered, or -1
	err     error         // of the last address
}

// resolve returns the best of a peer's addresses that answers.
func (c *Client) resolve(ctx context.Context, peer string) (string, error) {
	addresses := strings.Split(peer, separator)
	if len(addresses) == 1 {
		return peer, nil
	}
	c.mu.Lock()
	r := c.routes[peer]
	if r == nil || r.best > 0 && time.Since(r.began) > routeLife {
		r = &route{began: time.Now(), decided: make(chan struct{}), best: -1}
		c.routes[peer] = r
		go c.explore(r, peer, addresses)
	}
	c.mu.Unlock()
	select {
	case <-r.decided:
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.best < 0 {
		return "", r.err
	}
	return addresses[r.best], nil
}

// explore outlives the request that started it, so a fast network that was late to answer is still found.
func (c *Client) explore(r *route, peer string, addresses []string) {
	type answer struct {
		index int
		err   error
	}
	answers := make(chan answer)
	for i, address := range addresses {
		go func() {
			conn, err := c.dial(context.Background(), destination{peer, address})
			if err == nil {
				conn.close()
			}
			answers <- answer{i, err}
		}()
	}
	decide := sync.OnceFunc(func() { close(r.decided) })
	defer decide()
	errs := make([]error, len(addresses))
	for range addresses {
		a := <-answers
		c.mu.Lock()
		if errs[a.index] = a.err; a.err == nil && (r.best < 0 || a.index < r.best) {
			r.best = a.index
		}
		r.err = errs[len(errs)-1]
		c.mu.Unlock()
		if a.err == nil && a.index == 0 {
			decide()
		} else if a.err == nil {
			time.AfterFunc(routeGrace, decide)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case r.best < 0:
		delete(c.routes, peer)
	case r.best > 0 && !c.warned:
		c.warned = true
		c.log.Warn("copies to a peer take a slower network; mend the faster one, or choose with --network", "address", addresses[r.best], "error", errs[0])
	}
}

// forget has the next request try all of a peer's addresses.
func (c *Client) forget(peer string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.routes, peer)
}
