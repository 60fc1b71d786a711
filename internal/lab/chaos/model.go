package chaos

import (
	"fmt"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
)

// state is what a recording rank computes on.
type state interface {
	fields() []client.Field
	sign(run string)
	advance(step int64)
	shard() string
	state() string
}

func (cfg Rank) newState() (state, error) {
	switch {
	case cfg.Grid != 0:
		return newGrid(cfg.Rank, cfg.Size, cfg.Grid, cfg.NaNsFrom), nil
	case cfg.Even:
		return newModel(cfg.Rank, cfg.Bytes, cfg.Smooth)
	}
	return newModel(cfg.Rank, shardBytes(cfg.Bytes, cfg.Rank), cfg.Smooth)
}

// model is one rank's state. Each step maps every byte one to one, so a wrong
// byte in any restore is still wrong at the end.
type model struct {
	mapping []byte
	field   []byte // most of the state; neither end is on a page boundary
	halo    []byte // small, and of odd length
	stamp   []byte // names the run, so that two runs' shards of one step differ
	smooth  int    // the words at the field's start that compress
}

// roughBits are those of a smooth word that change.
const roughBits = 1<<16 - 1

// shardBytes makes shards uneven: from a sixteenth of mean to nearly three times it.
func shardBytes(mean int64, rank int) int64 {
	sixteenths := [...]int64{44, 3, 12, 1, 36, 20, 4, 8}
	return mean*sixteenths[rank%len(sixteenths)]/16 + int64(rank%97)*8
}

// newModel makes noise. If smooth, only the last third is noise, so that a shard has chunks of both kinds.
func newModel(rank int, bytes int64, smooth bool) (*model, error) {
	const lead = 24
	bytes = max(8, bytes&^7)
	mapping, err := unix.Mmap(-1, 0, lead+int(bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", bytes, err)
	}
	m := &model{mapping: mapping, field: mapping[lead:], halo: make([]byte, 1001+2*(rank%50)), stamp: make([]byte, 32)}
	if smooth {
		m.smooth = len(m.words()) * 2 / 3
	}
	for i, words := 0, m.words(); i < len(words); i++ {
		if words[i] = uint64(rank)<<40 + uint64(i); i >= m.smooth {
			words[i] *= 0x9e3779b97f4a7c15
		}
	}
	return m, nil
}

func (m *model) close() { _ = unix.Munmap(m.mapping) }

func (m *model) fields() []client.Field {
	return []client.Field{{Name: "field", Data: m.field}, {Name: "halo", Data: m.halo}, {Name: "stamp", Data: m.stamp}}
}

func (m *model) words() []uint64 {
	return unsafe.Slice((*uint64)(unsafe.Pointer(&m.field[0])), len(m.field)/8)
}

// advance rewrites everything. Odd steps start at the far end, where a copier
// that works forwards has not been yet.
//
//go:norace
func (m *model) advance(step int64) {
	words := m.words()
	for i := range words {
		if step&1 == 1 {
			i = len(words) - 1 - i
		}
		x := words[i]*0xbf58476d1ce4e5b9 + uint64(step)
		if i < m.smooth {
			words[i] = words[i]&^roughBits | (x+x*x*2)&roughBits
		} else {
			words[i] = x ^ x>>29
		}
	}
	for i := range m.halo {
		m.halo[i] += byte(int(step)+i) | 1
	}
}

func (m *model) sign(run string) {
	copy(m.stamp, fmt.Sprintf("%032x", xxh3.HashString128(run).Bytes()))
}

// state is the digest of what an uninterrupted run would hold too.
func (m *model) state() string { return digest(m.field, m.halo) }

// shard is the digest of all that is protected.
func (m *model) shard() string { return digest(m.field, m.halo, m.stamp) }

func digest(regions ...[]byte) string {
	var sum uint64
	for _, region := range regions {
		sum = xxh3.HashSeed(region, sum)
	}
	return fmt.Sprintf("%016x", sum)
}
