package powercut

import (
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"halyard.example/kedge/internal/base/vfs"
)

// sectorBytes is the most that a disk writes whole.
const sectorBytes = 4096

// inode is a file or a directory, under whatever names.
type inode struct {
	file *os.File // held open, so that its number is not used again
	info os.FileInfo

	// Of a directory: what each name has led to since its last sync, starting
	// with what was synced. A nil stands for no such name.
	names map[string][]*inode

	// Of a file.
	synced, bytes []byte
	serverSynced  bool // Lustre's lli_synced_to_mds
}

// model learns of changes by looking, so it also sees those that bypass vfs.
type model struct{ inodes []*inode }

func (m *model) close() {
	for _, n := range m.inodes {
		n.file.Close()
	}
}

func (m *model) find(info os.FileInfo) *inode {
	if i := slices.IndexFunc(m.inodes, func(n *inode) bool { return os.SameFile(n.info, info) }); i >= 0 {
		return m.inodes[i]
	}
	return nil
}

// scan records the state of path, and of all under it, as not yet synced.
func (m *model) scan(path string) (*inode, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	n := m.find(info)
	if n == nil {
		n = &inode{info: info, names: map[string][]*inode{}}
		if n.file, err = os.Open(path); err != nil {
			return nil, err
		}
		m.inodes = append(m.inodes, n)
	}
	if !info.IsDir() {
		n.bytes, err = io.ReadAll(io.NewSectionReader(n.file, 0, math.MaxInt64))
		return n, err
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	now := map[string]*inode{}
	for _, e := range entries {
		if now[e.Name()], err = m.scan(filepath.Join(path, e.Name())); err != nil {
			return nil, err
		}
		if n.names[e.Name()] == nil {
			n.names[e.Name()] = []*inode{nil}
		}
	}
	for name, history := range n.names {
		n.names[name] = slices.Compact(append(history, now[name]))
	}
	return n, nil
}

// apply records what an operation has made durable.
func (m *model) apply(op vfs.Op, system FileSystem) error {
	if op.Verb != vfs.Synced && op.Verb != vfs.Chmoded {
		return nil
	}
	info, err := op.File.Stat()
	if err != nil {
		return err
	}
	switch n := m.find(info); {
	case op.Verb == vfs.Chmoded:
		n.serverSynced = false
	case info.IsDir():
		if system == POSIX {
			n.syncNames()
		}
	default:
		if system == Lustre && !n.serverSynced {
			for _, other := range m.inodes {
				other.syncNames()
			}
		}
		n.synced, n.serverSynced = n.bytes, true
	}
	return nil
}

func (n *inode) syncNames() {
	for name, history := range n.names {
		n.names[name] = history[len(history)-1:]
	}
}

// unsyncedNames counts the names under n that have changed since their last sync.
func (n *inode) unsyncedNames() (count int) {
	for _, history := range n.names {
		count += min(1, len(history)-1)
		if child := history[len(history)-1]; child != nil {
			count += child.unsyncedNames()
		}
	}
	return count
}

// outcome chooses what a cut leaves. Each function picks one of n versions, of
// which the first is synced, for one name or one sector.
type outcome struct {
	keeps        string
	name, sector func(n int) int
}

func (o outcome) write(path string, n *inode) error {
	if !n.info.IsDir() {
		versions := [][]byte{n.synced, n.bytes}
		data := make([]byte, len(versions[o.sector(2)]))
		for at := 0; at < len(data); at += sectorBytes {
			from := versions[o.sector(2)]
			copy(data[at:], from[min(at, len(from)):min(at+sectorBytes, len(from))])
		}
		return os.WriteFile(path, data, 0o600)
	}
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(n.names)) {
		if child := n.names[name][o.name(len(n.names[name]))]; child != nil {
			if err := o.write(filepath.Join(path, name), child); err != nil {
				return err
			}
		}
	}
	return nil
}
