package tier

// Window pins an empty buffer of so many bytes, through which to restore a shard that lies compressed in another.
// That one then stays as it is. The window is freed with its last pin. It is nil if there is no such shard, or no room to spare.
func (p *Pool) Window(key Key, bytes int64) *Buffer {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure()
	source := p.byKey[key]
	if source == nil || !source.whole || source.forms == nil || p.used()+bytes > p.ceiling() || !p.withdraw(source) {
		return nil
	}
	s, err := p.fit(nil, key.Rank, bytes)
	if err != nil {
		return nil
	}
	source.staged, s.rank = true, nobody
	p.pages.add(s.touched, s.domain, needNow)
	return p.pin(s)
}

// nobody is the rank of a window, so that no rank takes it for its own buffer.
const nobody = ^uint32(0)
