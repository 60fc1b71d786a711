package store

import (
	"cmp"
	"context"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/errcode"
)

// Dial is Open for kedge://host:port[,host:port...]. An empty secret is taken
// from the file that a final ?secret-file=PATH names, or else from the environment.
func Dial(url, secret string) (Store, error) {
	list, ok := strings.CutPrefix(url, Scheme)
	list, secretFile, _ := strings.Cut(list, "?secret-file=")
	var addresses []string
	for address := range strings.SplitSeq(strings.TrimSuffix(list, "/"), ",") {
		address = strings.TrimPrefix(strings.TrimSpace(address), Scheme)
		_, port, _ := net.SplitHostPort(address)
		if _, err := strconv.ParseUint(port, 10, 16); !ok || err != nil || slices.Contains(addresses, address) {
			return nil, errcode.New(errcode.Invalid, "%q is not a store: give a directory, or kedge://host:port with any further servers after commas, each once", url)
		}
		addresses = append(addresses, address)
	}
	if secret == "" {
		var err error
		if secret, err = findSecret(secretFile); err != nil {
			return nil, err
		}
	}
	config, err := SecretConfig(secret)
	if err != nil {
		return nil, err
	}
	s := &striped{}
	for _, address := range addresses {
		s.clients = append(s.clients, newClient(address, config))
	}
	if len(addresses) == 1 {
		return s.clients[0], nil
	}
	return s, nil
}

// ReadCounters returns the counters of a served store. For stripes it adds them
// up, except that Busy is that of the busiest.
func ReadCounters(ctx context.Context, s Store) (total Counters, err error) {
	var clients []*client
	switch s := s.(type) {
	case *client:
		clients = []*client{s}
	case *striped:
		clients = s.clients
	default:
		return total, errcode.New(errcode.Invalid, "only a kedge:// store has counters")
	}
	for _, c := range clients {
		var one Counters
		if err := c.fetchJSON(ctx, "counters", "", &one); err != nil {
			return total, err
		}
		total.BytesRead += one.BytesRead
		total.BytesWritten += one.BytesWritten
		total.Operations += one.Operations
		total.PeakClients += one.PeakClients
		total.Busy = max(total.Busy, one.Busy)
	}
	return total, nil
}

// striped keeps each file whole on one of several servers.
type striped struct {
	clients []*client
	stripes atomic.Pointer[[]stripe]
}

type stripe struct {
	location string
	*client
}

// layout orders the servers by directory, so that a key stays with its file
// when the URL lists them in another order, or they restart on other ports.
func (s *striped) layout(ctx context.Context) ([]stripe, error) {
	if known := s.stripes.Load(); known != nil {
		return *known, nil
	}
	stripes := make([]stripe, len(s.clients))
	if err := s.each(func(i int, c *client) (err error) {
		stripes[i].client = c
		stripes[i].location, err = c.Location(ctx)
		return err
	}); err != nil {
		return nil, err
	}
	slices.SortFunc(stripes, func(a, b stripe) int {
		return cmp.Or(cmp.Compare(a.location, b.location), cmp.Compare(a.address, b.address))
	})
	s.stripes.Store(&stripes)
	return stripes, nil
}

func (s *striped) each(call func(int, *client) error) error {
	var group errgroup.Group
	for i, c := range s.clients {
		group.Go(func() error { return call(i, c) })
	}
	return group.Wait()
}

func (s *striped) holder(ctx context.Context, key string) (*client, error) {
	stripes, err := s.layout(ctx)
	if err != nil {
		return nil, err
	}
	return stripes[spread(key)%uint64(len(stripes))].client, nil
}

// dealt matches a key that tells its position: in two hex digits as its directory's
// name, unless the file's name ends with the position in decimal.
var dealt = regexp.MustCompile(`^(.*/)([0-9a-f]{2})/[^/]*?(?:-(\d+)\.bundle)?$`)

// spread hashes a key, except that those with a position go round the stripes in
// turn, as a parallel file system deals out new files. By hash alone, the fullest
// of 32 stripes would get 1.4 times its share of 1,000 bundles.
func spread(key string) uint64 {
	match := dealt.FindStringSubmatch(key)
	if match == nil {
		return xxh3.HashString(key)
	}
	position, err := strconv.ParseUint(match[3], 10, 32)
	if err != nil {
		position, _ = strconv.ParseUint(match[2], 16, 8)
	}
	return xxh3.HashString(match[1])>>1 + position
}

// Stripes returns the number of servers that a store's files are dealt out to.
func Stripes(s Store) int {
	if s, ok := s.(*striped); ok {
		return len(s.clients)
	}
	return 1
}

func (s *striped) Location(ctx context.Context) (string, error) {
	stripes, err := s.layout(ctx)
	var locations []string
	for _, stripe := range stripes {
		locations = append(locations, stripe.location)
	}
	return strings.Join(locations, ","), err
}

func (s *striped) Put(ctx context.Context, key string, body io.Reader) error {
	c, err := s.holder(ctx, key)
	if err != nil {
		return err
	}
	return c.Put(ctx, key, body)
}

func (s *striped) Create(ctx context.Context, key string, data []byte) error {
	c, err := s.holder(ctx, key)
	if err != nil {
		return err
	}
	return c.Create(ctx, key, data)
}

func (s *striped) Get(ctx context.Context, key string) ([]byte, error) {
	c, err := s.holder(ctx, key)
	if err != nil {
		return nil, err
	}
	return c.Get(ctx, key)
}

func (s *striped) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	c, err := s.holder(ctx, key)
	if err != nil {
		return nil, err
	}
	return c.Read(ctx, key, offset, length)
}

func (s *striped) List(ctx context.Context, dir string) ([]string, error) {
	lists := make([][]string, len(s.clients))
	if err := s.each(func(i int, c *client) (err error) {
		lists[i], err = c.List(ctx, dir)
		return err
	}); err != nil {
		return nil, err
	}
	names := slices.Concat(lists...)
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (s *striped) Delete(ctx context.Context, key string) error {
	if strings.HasSuffix(key, "/") {
		return s.each(func(_ int, c *client) error { return c.Delete(ctx, key) })
	}
	c, err := s.holder(ctx, key)
	if err != nil {
		return err
	}
	return c.Delete(ctx, key)
}

func (s *striped) Close() error {
	return s.each(func(_ int, c *client) error { return c.Close() })
}
