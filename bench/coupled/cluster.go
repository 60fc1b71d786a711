package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"halyard.example/kedge/internal/node/affinity"
)

const (
	secretVariable = "KEDGE_STORE_SECRET"
	startLimit     = 2 * time.Minute
)

var secret = cmp.Or(os.Getenv(secretVariable), rand.Text())

// cluster is a node's agent and, on the first node, the store.
type cluster struct {
	*node
	build     int
	dir       string
	agent     *exec.Cmd
	stopStore func() error
	log       bytes.Buffer // the agent's
}

func (n *node) ownCores() affinity.Cores { return n.cores[n.index%n.nodes] }

func (c *cluster) storeURL() string { return "kedge://" + c.storeAddress() }
func (c *cluster) socket() string   { return filepath.Join(c.dir, "socket") }

// env is for ranks and commands.
func (c *cluster) env() []string {
	return []string{secretVariable + "=" + secret, "KEDGE_STORE=" + c.storeURL(), "KEDGE_SOCKET=" + c.socket()}
}

// command runs on these cores, or with none on this process's, and dies with this process.
func command(ctx context.Context, cores affinity.Cores, env []string, args ...string) *exec.Cmd {
	if len(cores) > 0 {
		args = slices.Concat([]string{"taskset", "--cpu-list", cores.String()}, args)
	}
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), env...), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (c *cluster) kedge(ctx context.Context, cores affinity.Cores, args ...string) *exec.Cmd {
	return command(ctx, cores, c.env(), slices.Concat([]string{c.kedgeProgram(c.build)}, args)...)
}

// withCluster calls use while a build's agents run on a new store.
func (n *node) withCluster(ctx context.Context, build int, args []string, use func(*cluster) error) (err error) {
	c := &cluster{node: n, build: build, dir: filepath.Join(n.dir, fmt.Sprint("node", n.index))}
	if err := os.Mkdir(c.dir, 0o700); err != nil {
		return err
	}
	if err = c.start(ctx, args); err == nil {
		err = use(c)
	}
	if err == nil {
		err = n.meet()
	}
	if c.agent != nil && c.agent.Process != nil {
		_, _ = c.agent.Process.Kill(), c.agent.Wait()
	}
	if c.stopStore != nil {
		err = errors.Join(err, c.stopStore())
	}
	if log := c.log.Bytes(); err != nil {
		return fmt.Errorf("%w\nthe log of node %d ends:\n%s", err, n.index, log[max(0, len(log)-2000):])
	}
	err = os.RemoveAll(c.dir)
	syscall.Sync() // or the next run pays for the deletion
	return errors.Join(err, n.meet())
}

func (c *cluster) start(ctx context.Context, args []string) (err error) {
	if c.index == 0 {
		if c.stopStore, err = c.newStore(ctx, c.build); err != nil {
			return err
		}
		if err := awaitListener(ctx, "tcp", c.storeAddress()); err != nil {
			return err
		}
	}
	if err := c.meet(); err != nil {
		return err
	}
	host, port := c.address(c.index)
	c.agent = c.kedge(ctx, c.ownCores(), slices.Concat([]string{
		"agent", "--dir", filepath.Join(c.dir, "disk"), "--socket", c.socket(), "--listen", hostPort("", port+1), "--advertise", host,
		"--name", fmt.Sprint("node", c.index), "--domain", fmt.Sprint("rack", c.index%racks), "--nodes", fmt.Sprint(c.allNodes()),
	}, args, c.agentArgs)...)
	c.agent.Stderr = &c.log
	if err := c.agent.Start(); err != nil {
		return err
	}
	if err := awaitListener(ctx, "unix", c.socket()); err != nil {
		return err
	}
	return c.meet()
}

func awaitListener(ctx context.Context, network, address string) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			return conn.Close()
		} else if ctx.Err() != nil {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (c *cluster) storeWritten(ctx context.Context) (float64, error) {
	var counters struct {
		Written float64 `json:"bytes_written"`
	}
	out, err := c.kedge(ctx, nil, "store", "counters", c.storeURL()).Output()
	if err == nil {
		err = json.Unmarshal(out, &counters)
	}
	return counters.Written, err
}
