package local

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/store"
)

const (
	pollInterval = 10 * time.Millisecond
	// Above crowdedNodes, each agent gets two threads to run on: a thousand Go
	// runtimes that each size themselves for the whole machine waste its memory.
	crowdedNodes = 64
)

// Start starts the targets that are not running, and returns when their sockets
// answer, quorum or not.
func (c *Cluster) Start(ctx context.Context, targets ...string) error {
	selected, err := c.selectTargets(targets)
	if err != nil {
		return err
	}
	return c.start(ctx, selected, nil)
}

func (c *Cluster) startLimit(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, startTimeout,
		errcode.New(errcode.Timeout, "not ready after %v; see the logs in %s/logs", startTimeout, c.Dir()))
}

// start launches the selection and then calls ready, if it is not nil. A process
// that exits meanwhile ends the wait, with its own last words as the error.
func (c *Cluster) start(ctx context.Context, selected selection, ready func(context.Context) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	ctx, cancel := c.startLimit(ctx)
	defer cancel()

	for _, server := range selected.servers {
		if err := c.launch(server.Name, c.serverCommand(server), fail); err != nil {
			return err
		}
	}
	for _, server := range selected.servers {
		if err := awaitListener(ctx, dialTCP, server.Address); err != nil {
			return err
		}
	}
	for _, node := range selected.nodes {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err := os.MkdirAll(c.Disk(node.Index), 0o700); err != nil {
			return err
		}
		if err := c.launch(node.Name, c.agentCommand(node), fail); err != nil {
			return err
		}
	}
	for _, node := range selected.nodes {
		if err := awaitListener(ctx, snapshot.Dial, c.Socket(node.Index)); err != nil {
			return err
		}
	}
	if ready == nil {
		return nil
	}
	return ready(ctx)
}

func (c *Cluster) agentCommand(node Node) *exec.Cmd {
	cfg := &c.layout.Config
	argv := slices.Concat(node.Prefix, []string{cfg.Binary, "agent",
		"--store", c.Store(), "--name", node.Name, "--domain", node.Rack,
		"--socket", c.Socket(node.Index), "--listen", node.Listen,
		"--allocation", c.layout.Allocation, "--nodes", strconv.Itoa(cfg.Nodes + cfg.Spares)})
	if cfg.Diskless {
		argv = append(argv, "--diskless")
	} else {
		argv = append(argv, "--dir", c.Disk(node.Index))
	}
	argv = slices.Concat(argv, cfg.agentFlags(), node.Args)
	cmd := exec.Command(argv[0], argv[1:]...)
	if cfg.Nodes > crowdedNodes {
		cmd.Env = []string{"GOMAXPROCS=2"}
	}
	cmd.Env = slices.Concat(cmd.Env, serverEnv(), node.Env)
	return cmd
}

// serverEnv leaves out the user's KEDGE_ settings, which are meant for a real cluster. It keeps those about this machine's files.
func serverEnv() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return strings.HasPrefix(name, "KEDGE_") && name != "KEDGE_STAGING" && name != medium.TrustEnv && name != store.KeyFileEnv
	})
}

// launch starts an agent or a store server, unless it runs already. It gets its
// own session and none of this process's pipes, so it can outlive the command.
func (c *Cluster) launch(name string, cmd *exec.Cmd, exited func(error)) error {
	if running, err := c.recorded(roleServer, name); err != nil || len(running) > 0 {
		return err
	}
	log, err := os.OpenFile(c.LogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr, cmd.Dir = log, log, c.Dir()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := c.spawn(name, roleServer, cmd); err != nil {
		return err
	}
	go func() {
		_ = cmd.Wait()
		exited(fmt.Errorf("%s stopped (%v): %s (its log is %s)", name, cmd.ProcessState, c.lastWords(name), c.LogPath(name)))
	}()
	return nil
}

// lastWords returns the error with which a process ended, or else its last line.
func (c *Cluster) lastWords(name string) string {
	for _, line := range slices.Backward(strings.Split(c.LogTail(name, 3), "\n")) {
		if message, ok := strings.CutPrefix(line, "kedge: "); ok {
			return message
		}
	}
	return c.LogTail(name, 1)
}

// LogTail returns the last lines that a node or a store server logged.
func (c *Cluster) LogTail(name string, lines int) string {
	data, err := os.ReadFile(c.LogPath(name))
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

func dialTCP(address string) (net.Conn, error) { return net.DialTimeout("tcp", address, time.Second) }

func awaitListener(ctx context.Context, dial func(string) (net.Conn, error), address string) error {
	for {
		if conn, err := dial(address); err == nil {
			return conn.Close()
		}
		if !rpc.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
}
