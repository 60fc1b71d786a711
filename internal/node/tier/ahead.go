package tier

import (
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// StageAhead is Stage for a shard that a rank, which has yet to start, is likely to want. It returns nil if a buffer
// has all of the shard. It takes only memory that the pool could do without, and evicts no shard that is kept for another rank.
func (p *Pool) StageAhead(key Key, bytes int64) (*Buffer, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s := p.byKey[key]; s != nil && (s.whole || !p.withdraw(s)) {
		return nil, nil
	} else if s != nil {
		return p.pin(s), nil
	}
	p.measure()
	room := p.affordable() - p.committed()
	for _, s := range p.slabs {
		if s.pins > 0 || p.whose(s, key.Rank, bytes) == others {
			room -= s.size()
		}
	}
	if room < Round(bytes) {
		return nil, ErrFull
	}
	for _, s := range p.slabs {
		s.guessed = s.guessed && s.rank != key.Rank // the new guess takes the place of the last
	}
	b, err := p.take(key.Rank, bytes, true)
	if err == nil {
		p.label(b.slab, contents{key: key})
		b.slab.guessed = true
	}
	return b, err
}

// AwaitRanks says that ranks are starting which will want these shards. Those that are here are kept for them, and no
// longer any for other ranks. They take their memory before they connect, so Watch must look as often as if they had.
func (p *Pool) AwaitRanks(coming []*pb.Span, wanted []Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.slabs {
		s.staged = s.staged && ranks.Contains(coming, s.rank)
	}
	for _, key := range wanted {
		if s := p.byKey[key]; s != nil {
			s.staged = true
		}
	}
	p.budget.ranks = max(p.budget.ranks, ranks.Count(coming))
	p.budget.wake()
}

// dropGuesses makes ordinary buffers of those with shards that were read ahead, and that no rank has restored in place.
func (p *Pool) dropGuesses() {
	for _, s := range p.slabs {
		if s.guessed {
			s.guessed, s.staged = false, false
		}
	}
}
