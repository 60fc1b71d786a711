// Package local runs a cluster of real agents and a store server on one machine.
//
// Everything about a cluster is in its directory, so any process can Open it:
//
//	node0/ node1/ ...  the nodes' disks
//	store/             the shared store
//	logs/              one file for each agent, and for the store server
//	run/               the layout, the store's keys, the sockets and the recorded processes
//
// A target is a node ("node3"), a rack ("rack1"), "store", or "all": every node, but not the store.
package local

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/control/operator"
)

const layoutVersion = 1

// layout is what run/cluster.json holds.
type layout struct {
	Version    int
	Config     Config
	Allocation string
	Host       string // a loopback address of this cluster's own
	Servers    []server
	Nodes      []Node
}

// server is the store's. A cluster has at most one.
type server struct{ Name, Dir, Address string }

// Cluster is a handle on a local cluster. Its methods may be called concurrently.
type Cluster struct {
	layout    layout
	attached  bool
	customize func(*Node)

	mu sync.Mutex // guards layout.Nodes

	operatorMu sync.Mutex
	operator   *operator.Client
}

var errNoCluster = errors.New("no local cluster is up")

// Open returns the cluster that is up in dir.
func Open(dir string) (*Cluster, error) {
	if dir == "" {
		return nil, errcode.New(errcode.Invalid, "name the cluster's directory with --dir")
	}
	absent := errcode.New(errcode.NoAgent, "%w in %s; start one with kedge local up", errNoCluster, dir)
	path := filepath.Join(dir, "run", "cluster.json")
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, absent
	} else if err != nil {
		return nil, err
	}
	// It names the programs to run and the processes to end.
	if err := cmp.Or(vfs.CheckOwn(dir, vfs.Shared), vfs.CheckOwn(filepath.Dir(path), vfs.Shared), vfs.CheckOwn(path, vfs.Private)); err != nil {
		return nil, err
	}
	c := &Cluster{}
	if err := json.Unmarshal(data, &c.layout); err != nil || c.layout.Version != layoutVersion {
		return nil, errcode.New(errcode.Invalid, "%s is damaged or from another version of kedge; stop that cluster's processes and remove the file", path)
	}
	// A copy of a running cluster's directory must give no power over the original's processes.
	if resolved, err := resolve(dir); err != nil {
		return nil, err
	} else if resolved != c.Dir() {
		return nil, absent
	}
	return c, nil
}

func resolve(dir string) (string, error) {
	absolute, err := vfs.Abs(dir)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

// save needs c.mu, unless c is not shared yet.
func (c *Cluster) save() error {
	data, err := json.MarshalIndent(&c.layout, "", " ")
	if err != nil {
		return err
	}
	path := c.runPath("cluster.json")
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Dir returns the cluster's directory, as an absolute path.
func (c *Cluster) Dir() string { return c.layout.Config.Dir }

// Binary returns the kedge program that the cluster runs.
func (c *Cluster) Binary() string { return c.layout.Config.Binary }

// Disk returns the directory that is a node's disk.
func (c *Cluster) Disk(node int) string { return filepath.Join(c.Dir(), NodeName(node)) }

// Socket returns where a node's ranks connect.
func (c *Cluster) Socket(node int) string { return c.runPath("sockets", NodeName(node)) }

// StoreDir returns the directory with the store's files.
func (c *Cluster) StoreDir() string { return filepath.Join(c.Dir(), "store") }

// LogPath returns the log of the node or store server called name.
func (c *Cluster) LogPath(name string) string { return filepath.Join(c.Dir(), "logs", name+".log") }

func (c *Cluster) runPath(elements ...string) string {
	return filepath.Join(c.Dir(), "run", filepath.Join(elements...))
}

// NodeName returns the name of the node with an index.
func NodeName(node int) string { return fmt.Sprint("node", node) }

// Nodes returns every node, living or not, by index.
func (c *Cluster) Nodes() []Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.layout.Nodes)
}

// Pid returns the process ID of a node's agent, or 0 if it is not running.
func (c *Cluster) Pid(node int) int {
	if agents, _ := c.recorded(roleServer, NodeName(node)); len(agents) > 0 {
		return agents[0].PID
	}
	return 0
}

// selection is the nodes and store servers that some targets name.
type selection struct {
	nodes   []Node
	servers []server
}

func (s selection) names() []string {
	var names []string
	for _, node := range s.nodes {
		names = append(names, node.Name)
	}
	for _, server := range s.servers {
		names = append(names, server.Name)
	}
	return names
}

func (c *Cluster) selectTargets(targets []string) (selection, error) {
	nodes := c.Nodes()
	wantNode, wantServer := make([]bool, len(nodes)), make([]bool, len(c.layout.Servers))
	for _, typed := range targets {
		target, found := strings.TrimSpace(typed), false
		is := func(name string) bool { return strings.EqualFold(target, name) }
		for i, node := range nodes {
			if is("all") || is(node.Name) || is(node.Rack) {
				wantNode[i], found = true, true
			}
		}
		for i, server := range c.layout.Servers {
			if is("store") || is(server.Name) {
				wantServer[i], found = true, true
			}
		}
		if last := nodes[len(nodes)-1]; !found && is("store") {
			return selection{}, errcode.New(errcode.Invalid, "this cluster has no server for its store; bring it up without --plain-store or --store-at")
		} else if !found {
			return selection{}, errcode.New(errcode.Invalid, "this cluster has no %q; name one of node0 to %s, rack0 to %s, store or all", typed, last.Name, last.Rack)
		}
	}
	return selection{chosen(nodes, wantNode), chosen(c.layout.Servers, wantServer)}, nil
}

func chosen[T any](items []T, want []bool) []T {
	var result []T
	for i, item := range items {
		if want[i] {
			result = append(result, item)
		}
	}
	return result
}
