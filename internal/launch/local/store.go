package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/launch/served"
)

// planStore gives the server an address, which it keeps for the cluster's life. It takes the last
// allocation's if that is free, so that commands which follow the job, such as the dashboard, find it again.
func (c *Cluster) planStore() error {
	cfg := &c.layout.Config
	if _, err := os.Stat(filepath.Join(c.StoreDir(), "stripe0")); err == nil {
		return errcode.New(errcode.Invalid, "an earlier release has striped the store in %s. Run `kedge drain --wait` on that release's cluster, and stop it. "+
			"Then join the stripes, in that directory: cp -a stripe*/. . && rm -r stripe*", c.StoreDir())
	}
	if cfg.PlainStore || cfg.Store != "" {
		return nil
	}
	dir, err := resolve(c.StoreDir())
	if err != nil {
		return err
	}
	// The key is the directory's, and may have been deleted or replaced since. The server shows that one's certificate.
	if err := os.RemoveAll(filepath.Join(dir, served.CertificateFile)); err != nil {
		return err
	}
	last, _ := os.ReadFile(c.runPath("store-addresses")) // there is none at first
	fresh := net.JoinHostPort(cmp.Or(cfg.StoreHost, c.layout.Host), "0")
	// A copy of the directory must not answer for the original.
	address, own := strings.CutPrefix(string(last), c.Dir()+"\n")
	if !own || cfg.StoreHost != "" && !strings.HasPrefix(address, net.JoinHostPort(cfg.StoreHost, "")) {
		address = ""
	}
	// A child forked meanwhile would keep this listener until its exec, and be taken for the server.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", cmp.Or(address, fresh))
	if err != nil {
		listener, err = net.Listen("tcp", fresh)
	}
	if err != nil {
		return fmt.Errorf("find a port for the store: %w", err)
	}
	defer listener.Close()
	address = listener.Addr().String()
	c.layout.Servers = []server{{Name: "store", Dir: dir, Address: address}}
	return os.WriteFile(c.runPath("store-addresses"), []byte(c.Dir()+"\n"+address), 0o600)
}

// makeStore leaves a store that is there, or what is left of one, for the agents to judge.
func (c *Cluster) makeStore(ctx context.Context) error {
	if err := setup.InitAt(ctx, c.Store()); !errors.Is(err, setup.ErrUsed) {
		return err
	}
	return nil
}

func (c *Cluster) serverCommand(s server) *exec.Cmd {
	cfg := &c.layout.Config
	args := []string{"store", "serve", "--dir", s.Dir, "--listen", s.Address, "--credentials-file", c.runPath("store-keys")}
	if cfg.StoreRate != "" {
		args = append(args, "--rate", cfg.StoreRate)
	}
	cmd := exec.Command(cfg.Binary, slices.Concat(args, cfg.StoreArgs)...)
	cmd.Env = serverEnv()
	return cmd
}

// Store returns the store's location, which is all that store.Open needs.
func (c *Cluster) Store() string {
	if len(c.layout.Servers) == 0 {
		return cmp.Or(c.layout.Config.Store, c.StoreDir())
	}
	s := c.layout.Servers[0]
	return served.URL(s.Address, s.Dir, c.runPath("store-keys"))
}
