package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/setup"
)

// planStore gives each stripe a directory and an address, which it keeps for the cluster's life. It takes
// the last allocation's if that is free, so that commands which follow the job, such as the dashboard, find it again.
func (c *Cluster) planStore() error {
	cfg := &c.layout.Config
	// With another number of stripes, the files that are there would not be found.
	if old := c.stripesOnDisk(); old != 0 && old != max(1, cfg.Stripes) {
		return errcode.New(errcode.Invalid, "the store in %s has another layout; give --stripes %d, or choose another --dir", c.StoreDir(), old)
	}
	if cfg.PlainStore {
		return nil
	}
	last, _ := os.ReadFile(c.runPath("store-addresses")) // there is none at first
	var addresses []string
	// A copy of the directory must not answer for the original.
	if own, found := strings.CutPrefix(string(last), c.Dir()+"\n"); found {
		addresses = strings.Fields(own)
	}
	addresses = append(addresses, make([]string, max(1, cfg.Stripes))...)[:max(1, cfg.Stripes)]
	// A child forked meanwhile would keep these listeners until its exec, and be taken for the server.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for stripe, old := range addresses {
		// The ports stay taken until all are chosen, so that they differ.
		fresh := net.JoinHostPort(cmp.Or(cfg.StoreHost, c.layout.Host), "0")
		if cfg.StoreHost != "" && !strings.HasPrefix(old, net.JoinHostPort(cfg.StoreHost, "")) {
			old = ""
		}
		listener, err := net.Listen("tcp", cmp.Or(old, fresh))
		if err != nil {
			listener, err = net.Listen("tcp", fresh)
		}
		if err != nil {
			return fmt.Errorf("find a port for the store: %w", err)
		}
		defer listener.Close()
		s := server{Name: "store", Dir: c.StoreDir(), Address: listener.Addr().String()}
		if cfg.Stripes > 1 {
			s.Name, s.Dir = fmt.Sprint("store", stripe), c.stripeDir(stripe)
		}
		c.layout.Servers, addresses[stripe] = append(c.layout.Servers, s), s.Address
	}
	return os.WriteFile(c.runPath("store-addresses"), []byte(c.Dir()+"\n"+strings.Join(addresses, " ")), 0o600)
}

// makeStore leaves a store that is there, or what is left of one, for the agents to judge.
func (c *Cluster) makeStore(ctx context.Context) error {
	if err := setup.InitAt(ctx, c.Store()); !errors.Is(err, setup.ErrUsed) {
		return err
	}
	return nil
}

func (c *Cluster) stripeDir(stripe int) string {
	return filepath.Join(c.StoreDir(), fmt.Sprint("stripe", stripe))
}

// stripesOnDisk returns 0 for an empty store.
func (c *Cluster) stripesOnDisk() int {
	entries, _ := os.ReadDir(c.StoreDir())
	stripes, _ := fs.Glob(os.DirFS(c.StoreDir()), "stripe*")
	return max(len(stripes), min(1, len(entries)))
}

func (c *Cluster) serverCommand(s server) *exec.Cmd {
	cfg := &c.layout.Config
	args := []string{"store", "serve", "--dir", s.Dir, "--listen", s.Address, "--secret-file", c.runPath("secret")}
	if cfg.StoreRate != "" {
		args = append(args, "--rate", cfg.StoreRate)
	}
	cmd := exec.Command(cfg.Binary, slices.Concat(args, cfg.StoreArgs)...)
	cmd.Env = serverEnv()
	return cmd
}

// Store returns the store's location, which is all that store.Open needs.
func (c *Cluster) Store() string {
	if c.layout.Config.PlainStore {
		return c.StoreDir()
	}
	var addresses []string
	for _, s := range c.layout.Servers {
		addresses = append(addresses, s.Address)
	}
	return "kedge://" + strings.Join(addresses, ",") + "?secret-file=" + c.runPath("secret")
}

// StoreCounters returns what the store's servers have done since they last started.
func (c *Cluster) StoreCounters(ctx context.Context) (store.Counters, error) {
	shared, err := store.Open(c.Store())
	if err != nil {
		return store.Counters{}, err
	}
	defer shared.Close()
	return store.ReadCounters(ctx, shared)
}
