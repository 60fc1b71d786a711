package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	joinLimit  = 5 * time.Minute
	clockPings = 30
)

// hosts keeps the machines in step. Each makes the same calls, and the first has a connection to every other.
// After a failure, calls do nothing and err says why.
type hosts struct {
	first bool
	links []link
	err   error
}

type link struct {
	net.Conn
	in *json.Decoder
}

func hostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

func joinHosts(ctx context.Context, cfg *Config) (*hosts, error) {
	h := &hosts{first: cfg.Host == 0}
	if !cfg.manyHosts() {
		return h, nil
	}
	joining, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	count, connect := 1, func() (net.Conn, error) { return dial(joining, "tcp", hostPort(cfg.Hosts[0], cfg.Port)) }
	if h.first {
		listener, err := net.Listen("tcp", hostPort("", cfg.Port))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(joining, func() { listener.Close() })
		count, connect = len(cfg.Hosts)-1, listener.Accept
	}
	for range count {
		conn, err := connect()
		if err != nil {
			h.close()
			return nil, fmt.Errorf("not every machine of --hosts has started: %w", err)
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		h.links = append(h.links, link{conn, json.NewDecoder(conn)})
	}
	return h, nil
}

// dial tries until something listens.
func dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	stopped := await(ctx, func() bool {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err == nil
	})
	return conn, errors.Join(stopped, err)
}

func (h *hosts) close() {
	for _, l := range h.links {
		l.Close()
	}
}

func (h *hosts) fail(err error) {
	if err != nil {
		h.err = fmt.Errorf("another machine has failed: %w", err)
	}
}

func (h *hosts) tell(l link, value any) {
	if h.err == nil {
		h.fail(json.NewEncoder(l).Encode(value))
	}
}

func hear[T any](h *hosts, l link) (value T) {
	if h.err == nil {
		h.fail(l.in.Decode(&value))
	}
	return value
}

// combine waits for every machine, and joins their values.
func (h *hosts) combine(value float64, join func(a, b float64) float64) float64 {
	if !h.first {
		h.tell(h.links[0], value)
		return hear[float64](h, h.links[0])
	}
	for _, l := range h.links {
		value = join(value, hear[float64](h, l))
	}
	for _, l := range h.links {
		h.tell(l, value)
	}
	return value
}

func (h *hosts) max(value float64) float64 { return h.combine(value, math.Max) }

func (h *hosts) sum(value float64) float64 {
	return h.combine(value, func(a, b float64) float64 { return a + b })
}

// now is this machine's monotonic clock, which the ranks and the kernel's records use too.
func now() time.Duration { return readClock(unix.CLOCK_MONOTONIC) }

func readClock(id int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(id, &t) // a process that has gone reads as 0, and its end is noticed elsewhere
	return time.Duration(t.Nano())
}

// offset is how far the first machine's clock was ahead of this one's at some moment, give or take doubt.
type offset struct{ at, ahead, doubt time.Duration }

// compareClocks keeps the quickest of several round trips. The first machine serves one other at a time.
func (h *hosts) compareClocks() offset {
	trips := []offset{{at: now()}}
	if h.first {
		for _, l := range h.links {
			for range clockPings {
				hear[bool](h, l)
				h.tell(l, now())
			}
		}
		return trips[0]
	}
	trips = nil
	for range clockPings {
		sent := now()
		h.tell(h.links[0], true)
		theirs := hear[time.Duration](h, h.links[0])
		half := (now() - sent) / 2
		trips = append(trips, offset{sent + half, theirs - sent - half, half})
	}
	return slices.MinFunc(trips, func(a, b offset) int { return int(a.doubt - b.doubt) })
}

// between converts this machine's times to the first one's, for clocks that drift evenly from one offset to another.
func between(before, after offset) func(time.Duration) time.Duration {
	drift := float64(after.ahead-before.ahead) / float64(after.at-before.at)
	return func(t time.Duration) time.Duration {
		return t + before.ahead + time.Duration(drift*float64(t-before.at))
	}
}
