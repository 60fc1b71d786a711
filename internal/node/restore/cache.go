package restore

import (
	"context"
	"errors"
	"sync/atomic"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/transfer"
)

// Caches only spare the store. Their chunks are verified like any others, but what they lack or get wrong
// is no answer about the bundle: nobody is blamed for it, and it never makes a checkpoint lost or out of reach.

// ownCache returns this node's cache of the bundle, or nil.
func (r *Reader) ownCache() *holdings.Cached {
	if c := r.src.held.Cache.Find(r.Bundle.Id); c != nil && r.checkRoot(c.Index) == nil {
		return c
	}
	return nil
}

// cachers returns the other nodes that cache the bundle, apart from those that have given one of its readers no answer.
func (r *Reader) cachers(t *try) (peers []*pb.Peer) {
	for _, p := range t.source.Cachers {
		if _, silent := r.known.silentCachers.Load(p.Name); !silent && p.Name != r.src.Name {
			peers = append(peers, p)
		}
	}
	return peers
}

func (r *Reader) noteCacher(name string, failure error) {
	if failure != nil && !answered(failure) {
		r.known.silentCachers.Store(name, true)
	}
}

// cachedIndex returns the bundle's index from another node's cache, or nil.
func (r *Reader) cachedIndex(ctx context.Context, t *try) *bundle.Index {
	for _, peer := range r.cachers(t) {
		asking, cancel := context.WithTimeout(ctx, storeHedges*r.src.HedgeDelay)
		x, err := r.src.Peers.Index(asking, peer.DataAddress, r.Bundle.Id)
		cancel()
		if err == nil && r.checkRoot(x) == nil {
			return x
		} else if ctx.Err() == nil {
			r.noteCacher(peer.Name, err)
		}
	}
	return nil
}

// ownCachePass is pass for this node's cache. It gives up on a disk that crawls.
func (r *Reader) ownCachePass(ctx context.Context, o *Order) error {
	if _, silent := r.known.silentCachers.Load(r.src.Name); silent || o.FromOthers || len(o.Refs) == 0 {
		return nil
	}
	c := r.ownCache()
	if c == nil {
		return nil
	}
	read, tier := r.turns(r.src.Name).Limit(c.Read), &r.tiers.memory
	if !c.InMemory {
		read, tier = r.unlessDiskCrawls(read), &r.tiers.disk
	}
	return r.cachePass(ctx, o, cacheOrigin(r.src.Name, tier, read))
}

func (r *Reader) unlessDiskCrawls(read holdings.Read) holdings.Read {
	patience := storeHedges * r.src.HedgeDelay
	return func(ctx context.Context, x *bundle.Index, ref bundle.Ref) (bundle.Packed, func(), error) {
		ctx, cancel := r.src.held.WhileDiskDelivers(ctx, int64(transfer.CrawlRate*patience.Seconds()), patience, holdings.ErrSlowDisk)
		defer cancel()
		return read(ctx, x, ref)
	}
}

// peerCachePass is pass for the caches of other nodes: all together, and then each for what another lacked.
func (r *Reader) peerCachePass(ctx context.Context, t *try, o *Order) error {
	var all []*origin
	for _, peer := range r.cachers(t) {
		all = append(all, cacheOrigin(peer.Name, &r.tiers.peer, r.peer(peer, true).read))
	}
	err := r.cachePass(ctx, o, all...)
	for _, from := range all {
		if err == nil && len(all) > 1 {
			err = r.cachePass(ctx, o, from)
		}
	}
	return err
}

func cacheOrigin(node string, tier *atomic.Int64, read holdings.Read) *origin {
	return &origin{node: node, tier: tier, read: read, cache: true}
}

func (r *Reader) cachePass(ctx context.Context, o *Order, origins ...*origin) error {
	if len(o.Refs) == 0 || len(origins) == 0 {
		return nil
	}
	aside := &try{answers: map[string]error{}}
	err := r.pass(ctx, aside, o, origins)
	for _, from := range origins {
		if failure := aside.answers["node "+from.node]; !errors.Is(failure, context.Canceled) {
			r.noteCacher(from.node, failure)
		}
	}
	return err
}
