//go:build faketime

package hours

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/node/agent"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/store"
)

// A campaign has thousands of checkpoints, so its nodes have fewer real bytes and ranks than a world's.
const (
	smallRanks = 4
	smallBytes = 64 << 10
	smallScale = int64(nodeBytes) / (smallRanks * smallBytes)
)

// host is a node of one allocation, in a rack of its own.
type host struct {
	name, rack, address string
	disk                int64
	in, out             *pipe
	running             sync.WaitGroup

	// These need the campaign's lock.
	power context.Context
	cut   context.CancelFunc
	ranks snapshot.Host   // of its agent
	life  context.Context // likewise
}

func (c *campaign) newHost(a *allocation, i int, keeper bool) *host {
	h := &host{name: fmt.Sprint(a.name, "n", i), rack: fmt.Sprint(a.name, "r", i), address: fmt.Sprint("127.0.1.", i+1),
		in: newPipe(linkRate, smallScale, grain), out: newPipe(linkRate, smallScale, grain)}
	if defaults := agent.Defaults(); slices.Contains(c.lasting, tight) && !slices.Contains(c.lasting, diskless) && !keeper {
		h.disk = sizing.Of(sizing.Job{State: smallRanks * smallBytes, Ranks: smallRanks, Keep: defaults.Keep, Copies: defaults.Copies}).Disk
	}
	c.record(history.Event{Op: history.Node, Node: h.name, Domain: h.rack, Diskless: slices.Contains(c.lasting, diskless)})
	c.powerOn(h)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hosts[h.name] = h
	return h
}

func (c *campaign) powerOn(h *host) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h.power, h.cut = context.WithCancel(context.Background())
}

func (c *campaign) powerOff(h *host, wipe bool) {
	c.mu.Lock()
	h.cut()
	c.mu.Unlock()
	if h.running.Wait(); wipe {
		assert.NoError(c, os.RemoveAll(filepath.Join(c.dir, h.name)))
	}
}

// release is no fault, so it excuses no loss.
func (c *campaign) release(h *host) { c.powerOff(h, true) }

// runAgent has the flags that `kedge run` gives, and otherwise the defaults.
func (c *campaign) runAgent(ctx context.Context, name string, argv []string) {
	c.mu.Lock()
	h := c.hosts[name]
	life, end := context.WithCancel(h.power)
	h.running.Add(1)
	c.mu.Unlock()
	defer h.running.Done()
	defer end()
	defer context.AfterFunc(ctx, end)()
	if life.Err() != nil {
		return
	}
	value := func(flag string) string { return argv[slices.Index(argv, flag)+1] }
	config := agent.Defaults()
	config.Store, config.Name, config.Host, config.Domain, config.Disk = c.store, name, name, h.rack, h.disk
	config.Listen, config.Advertise, config.Allocation = "127.0.0.1:0", h.address, value("--allocation")
	config.Nodes, _ = strconv.Atoi(value("--nodes"))
	config.Tethered, config.TakeOver, config.Keeper = true, slices.Contains(argv, "--take-over"), slices.Contains(argv, "--keeper")
	if config.Diskless = slices.Contains(c.lasting, diskless); !config.Diskless {
		config.Dir = filepath.Join(c.dir, name)
	}
	if slices.Contains(c.lasting, months) {
		assert.NoError(c, config.KeepRule.Set(fmt.Sprintf("2,%dsteps:%d", monthSteps, monthsKept)))
	}
	config.Log = slog.New(slog.NewTextHandler(unlessOutage{c}, &slog.HandlerOptions{Level: slog.LevelWarn, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			a.Value = slog.DurationValue(time.Since(c.began).Round(time.Second))
		}
		return a
	}})).With("node", name)
	shared, err := store.Open(c.store)
	if err == nil {
		err = agent.Simulate(life, config, shared, slowStore{shared, c.bandwidth, smallBytes, new(sync.Mutex)}, false, func(hello *pb.Hello, ranks snapshot.Host) {
			c.mu.Lock()
			defer c.mu.Unlock()
			h.ranks, h.life = ranks, life
			assert.NoError(c, plugIn(life, hello, h.in, h.out))
		})
	}
	if life.Err() == nil {
		c.say("the agent of %s has ended: %v", name, err)
	}
}

// unlessOutage is the agents' log. In an outage each would write a line a second.
type unlessOutage struct{ *campaign }

func (u unlessOutage) Write(line []byte) (int, error) {
	if u.outage.current.Load() != nil {
		return len(line), nil
	}
	return u.Output().Write(line)
}
