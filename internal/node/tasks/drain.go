package tasks

import (
	"cmp"
	"context"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/codec"
	"halyard.example/kedge/internal/node/holdings"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/store"
)

const (
	// The store is handed leastWindow at first. It may come to have that, and one part in windowShare of the bundle.
	leastWindow = 4 * bundle.ChunkBytes
	mostWindow  = 16 * bundle.ChunkBytes
	windowShare = 32
)

// drain writes the bundle to the store.
func (t *task) drain(ctx context.Context, key string) error {
	r := t.reader
	if err := r.ReadIndex(ctx); err != nil {
		return err
	}
	// A chunk is never stored larger than it is, and its place takes less than its hash.
	limit := r.Index.Bytes() + 2*int64(len(r.Index.Encode())) + tier.Block
	return store.Pour(ctx, t.set.sources.Store, key, limit, func(sink store.Sink) error {
		d := &drain{task: t, x: r.Index, file: &outflow{sink: sink}, todo: r.Index.Refs(), places: map[bundle.Ref]bundle.Place{}}
		defer d.close()
		return d.run(ctx)
	})
}

// drain works on the job's beat, and sleeps in between. At each beat it verifies what the disk has read since the last, hands
// the store as much as that takes in two beats, and asks the disk for more. Neither device wakes it.
type drain struct {
	*task
	x     *bundle.Index
	file  *outflow
	todo  []bundle.Ref
	ahead []ahead

	mu      sync.Mutex
	places  map[bundle.Ref]bundle.Place
	covered int64 // of the bundle's bytes, by those chunks
}

// ahead is a chunk that is next in turn.
type ahead struct {
	ref     bundle.Ref
	reading *tier.Reading // nil unless it comes from the disk
	release func()
}

func (d *drain) run(ctx context.Context) error {
	most := mostWindow + d.x.Bytes()/windowShare
	pace, last, period := sched.Pace{Longest: time.Second}, time.Now(), time.Duration(0)
	var taken int64
	var allowance float64 // under the task's rate
	if err := d.file.append(bundle.Header(d.x.ID), nil); err != nil {
		return err
	}
	for {
		now, err := d.file.taken()
		if err != nil {
			return err
		}
		moved := now - taken
		taken = now
		d.note(moved, taken)
		if d.file.ended && taken == d.file.end {
			d.stored.Store(taken)
			return nil
		}
		before := max(period, time.Since(last))
		period = pace.Next(2 * float64(moved) / float64(most))
		window := min(most, max(leastWindow, int64(2*float64(moved)*max(1, period.Seconds()/before.Seconds()))))
		hand := window - (d.file.handed - taken)
		if rate := float64(d.rate.Load()); rate > 0 {
			allowance = min(allowance+rate*time.Since(last).Seconds(), rate+store.PieceAlignment)
			hand, window = min(hand, int64(allowance)), min(window, int64(rate*period.Seconds())+bundle.ChunkBytes)
		}
		last = time.Now()
		if err := d.fill(ctx, d.file.handed+hand); err != nil {
			return err
		}
		allowance = max(0, allowance-float64(d.file.hand(d.set.Sched, hand)))
		d.readAhead(window)
		if d.file.ended && d.file.handed == d.file.end {
			period = min(period, lastBeat) // others wait for the slot
		}
		if !d.set.Sched.Sleep(ctx, period) {
			return context.Cause(ctx)
		}
	}
}

// lastBeat is the longest that a drain sleeps once the store has been handed all.
const lastBeat = time.Second / 16

// note tells of the bytes that the store has taken: since the last beat, and in all.
func (d *drain) note(moved, taken int64) {
	d.set.storeWritten.Add(moved)
	d.drained.Store(max(d.drained.Load(), int64(float64(d.covered)*(float64(taken)/float64(d.file.end)))))
}

// readAhead lines up about so many bytes.
func (d *drain) readAhead(bytes int64) {
	held, first := d.set.held, len(d.ahead)
	h := held.Get(d.x.ID)
	for i := 0; bytes > 0 && (i < len(d.ahead) || len(d.todo) > 0); i++ {
		if i == len(d.ahead) {
			d.ahead, d.todo = append(d.ahead, ahead{ref: d.todo[0], release: func() {}}), d.todo[1:]
		}
		bytes -= d.expected(d.ahead[i].ref)
	}
	if h == nil || h.File == nil || held.InBuffers(d.x) || held.Disk.Trouble() != nil {
		return
	}
	fresh := d.ahead[first:]
	_ = d.set.Sched.Each(len(fresh), 1+len(fresh)/cheapPieces, func(i int) error {
		room, release, err := tier.Room()
		if err == nil {
			fresh[i].reading, fresh[i].release = h.File.ReadAhead(fresh[i].ref, room), release
		}
		return err
	})
}

// expected guesses a chunk's size in the store from those so far.
func (d *drain) expected(ref bundle.Ref) int64 {
	const bestRatio = 4 // what is read ahead takes a whole chunk's room
	length := float64(d.x.Len(ref))
	return 1 + int64(max(length/bestRatio, length*min(1, float64(d.file.end)/float64(d.covered+1))))
}

// fill appends the chunks that are at hand, until the file is about so long, and after the last of all its tail.
func (d *drain) fill(ctx context.Context, end int64) error {
	vfs.Reap()
	n := 0
	for lacking := end - d.file.end; lacking > 0 && n < len(d.ahead) && d.ahead[n].isReady(); n++ {
		lacking -= d.expected(d.ahead[n].ref)
	}
	due, width := d.ahead[:n], d.set.Sched.Width(d.x.Bytes())
	d.ahead = d.ahead[n:]
	d.set.Sched.AwaitPauses(ctx)
	order := &restore.Order{Packed: d.put}
	for _, a := range due {
		defer a.release()
	}
	err := d.set.Sched.Each(len(due), width, func(i int) error {
		if p, release, ok := d.fromHere(ctx, due[i]); ok {
			defer release()
			return d.put(due[i].ref, p)
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		order.Refs = append(order.Refs, due[i].ref)
		return nil
	})
	if err == nil && len(order.Refs) > 0 { // the reader finds out whose fault it is, and where else the chunks are
		err = d.reader.Read(ctx, order)
	}
	if err != nil || d.file.ended || len(d.ahead)+len(d.todo) > 0 {
		return err
	}
	tail, err := (&bundle.Layout{Index: d.x, Places: d.places}).Tail()
	d.file.ended = true
	return cmp.Or(err, d.file.append(tail, nil))
}

func (a ahead) isReady() bool {
	if a.reading == nil {
		return true
	}
	_, ended, _ := a.reading.Result()
	return ended
}

// fromHere returns a verified chunk, if that takes no wait.
func (d *drain) fromHere(ctx context.Context, a ahead) (_ bundle.Packed, release func(), ok bool) {
	held := d.set.held
	if a.reading != nil {
		p, _, err := a.reading.Result()
		return p, func() {}, err == nil && holdings.Check(d.x, a.ref, &p) == nil
	}
	read := held.ReadBuffer(nil)
	if h := held.Get(d.x.ID); h != nil && h.Kept != nil {
		read = held.ReadHeld
	}
	p, release, err := read(ctx, d.x, a.ref)
	if err == nil && holdings.Check(d.x, a.ref, &p) != nil {
		release()
		return p, nil, false
	}
	return p, release, err == nil
}

// put appends a verified chunk, which it compresses if the save has not.
func (d *drain) put(ref bundle.Ref, p bundle.Packed) error {
	write := func(p bundle.Packed) error {
		return d.file.append(p.Data, func(offset int64) {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.places[ref] = bundle.Place{Offset: offset, Form: p.Form}
			d.covered += int64(d.x.Len(ref))
		})
	}
	if p.Codec == codec.Raw {
		return d.set.held.Pack(p.Data, d.x.Hash(ref), write)
	}
	return write(p)
}

func (d *drain) close() {
	d.file.close()
	go func() {
		for _, a := range d.ahead {
			for vfs.Reap(); !a.isReady(); vfs.Reap() {
				time.Sleep(lastBeat)
			}
			a.release()
		}
	}()
}
