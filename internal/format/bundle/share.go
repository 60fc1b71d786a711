package bundle

import (
	"crypto/sha256"
	"runtime"
	"sync"
	"unsafe"
	"weak"
)

// lists has each list of regions that a decoded index uses, for as long as one does. A rank seldom
// changes its list, which may be larger than its state, and a node holds many checkpoints of it.
var lists sync.Map // from listKey to list

type listKey struct {
	table      [sha256.Size]byte
	shardBytes int64
}

type list struct {
	first weak.Pointer[Region]
	count int
}

// share returns the regions of an encoded table. It calls decode only if no index has them.
func share(table []byte, shardBytes int64, decode func() ([]Region, error)) ([]Region, error) {
	if len(table) == 0 {
		return nil, nil
	}
	key := listKey{sha256.Sum256(table), shardBytes}
	if known, ok := lists.Load(key); ok {
		if first := known.(list).first.Value(); first != nil {
			return unsafe.Slice(first, known.(list).count), nil
		}
	}
	regions, err := decode()
	if err == nil {
		l := list{weak.Make(&regions[0]), len(regions)}
		lists.Store(key, l)
		runtime.AddCleanup(&regions[0], func(l list) { lists.CompareAndDelete(key, l) }, l)
	}
	return regions, err
}
