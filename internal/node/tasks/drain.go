package tasks

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/restore"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/store"
)

const (
	// No chunk counts as smaller than bestRatio allows, since what is read ahead takes a whole chunk's room.
	bestRatio = 4
	// So many chunks may be read ahead however small they are. Of more, the window must hold their rooms at bestRatio.
	leastAhead = 64
	// readPatience is how long the disk may take over a chunk, before the reader looks for it elsewhere too.
	readPatience = 3 * time.Second
	// The store is given what it takes in answerTime, however short the beats are. Otherwise it would idle for each of its round trips.
	answerTime = time.Second / 2
	// A sink that sends through sockets is given strideTime's worth. It then fills enough of them to last through the longest beat.
	strideTime = 4 * time.Second
	// lastBeat is the longest that a drain sleeps once all its chunks are read, since others wait for its slot.
	lastBeat = time.Second / 16
)

// drain writes the bundle to the store.
func (t *task) drain(ctx context.Context, key string) error {
	r := t.reader
	if err := r.ReadIndex(ctx); err != nil {
		return err
	}
	before := t.set.Sched.SlowdownBesideSaves()
	defer func() { t.slowed.Store(int64(t.set.Sched.SlowdownBesideSaves() - before)) }()
	// A chunk is never stored larger than it is, and its place takes less than its hash.
	limit := r.Index.Bytes() + 2*r.Index.EncodedBytes() + tier.Block
	t.setbacks.Began = func(err error) { t.set.Log.Warn("sending a part to the store again", "error", err) }
	return t.set.sources.Store.Pour(store.WithSetbacks(store.WithParts(ctx, &t.parts), &t.setbacks), key, limit, func(sink store.Sink) error {
		t.opened.Store(true)
		d := &drain{
			task: t, x: r.Index, file: &outflow{sink: sink, rooms: t.set.held.Pool.Rooms}, todo: r.Index.Refs(), places: map[bundle.Ref]bundle.Place{},
			pace: sched.Pace{Longest: time.Second, Eager: true}, began: time.Now(), last: time.Now(),
		}
		defer d.close()
		if err := d.file.append(bundle.Header(d.x.ID), nil); err != nil {
			return err
		}
		return t.set.Sched.Rounds(ctx, t.set.Sched.Width(d.x.Bytes()), func() (sched.Round, error) { return d.plan(ctx) })
	})
}

// drain works on the job's beat, and sleeps in between. At each beat it hands the store as much as that takes in two,
// verifies what the disk has read since the last, and asks the disk for more. Neither device wakes it.
type drain struct {
	*task
	x        *bundle.Index
	file     *outflow
	todo     []bundle.Ref
	ahead    []*ahead
	filling  []*ahead // in this round
	forsaken []*ahead // whose reads the disk has kept too long; it is asked for no more

	pace        sched.Pace
	period      time.Duration
	began, last time.Time
	taken       int64   // by the store
	lately      float64 // in about the last answerTime
	allowance   float64 // under the task's rate

	mu      sync.Mutex
	places  map[bundle.Ref]bundle.Place
	covered int64        // of the bundle's bytes, by those chunks
	missed  []bundle.Ref // that were not at hand
}

// ahead is a chunk that is next in turn.
type ahead struct {
	ref     bundle.Ref
	reading *tier.Reading // nil unless it comes from the disk
	release func()
	asked   time.Time
}

func (d *drain) plan(ctx context.Context) (round sched.Round, err error) {
	if err := d.catchUp(ctx); err != nil {
		return round, err
	}
	progress, err := d.file.progress()
	taken := progress.Sent
	moved := taken - d.taken
	d.taken = taken
	d.stored.Store(taken)
	d.set.storeWritten.Add(moved)
	counted := taken
	if d.rate.Load() > 0 { // a part may take long to fill, which is no stall
		counted += wholePieces(max(0, min(d.file.handed, progress.Awaited)-taken) / 2)
	}
	done, before := int64(float64(d.covered)*(float64(counted)/float64(d.file.end))), d.drained.Load()
	// The store waits for a whole piece or part, though that may stand for gigabytes of a state that hardly varies.
	if d.file.end < progress.Awaited {
		done = max(done, d.covered-bestRatio*wholePieces(d.file.end-counted))
	}
	// Rounds are sized by what chunks are expected to take, so the pace must count them alike, or the store would seem slow.
	moved = max(moved, (done-before)/bestRatio)
	d.drained.Store(max(before, done))
	if err != nil || d.file.ended && progress.Freed == d.file.end {
		return round, err
	}

	most, elapsed := d.set.Sched.Need(d.x.Bytes()).Window(), time.Since(d.last)
	growth := 1 / max(d.period, elapsed).Seconds()
	kept := math.Exp(-elapsed.Seconds() / answerTime.Seconds())
	d.lately = d.lately*kept + float64(moved)
	// Writes end in bunches, and a beat between two is no sign that the store has slowed.
	used, starved := max(float64(moved), d.lately*(1-kept))/float64(min(most/2, cmp.Or(progress.Stride, most))), progress.Idle && d.rate.Load() == 0 && d.canGoOn()
	if starved {
		used = 1
	}
	d.period, d.last = d.pace.Next(used), time.Now()
	growth *= d.period.Seconds()
	window := min(most, max(sizing.LeastWindow, int64(d.lately), int64(2*float64(moved)*max(1, growth))))
	if progress.Stride > 0 {
		window = min(most, max(window, int64(d.lately*(1-kept)*float64(strideTime)/float64(elapsed))))
	}
	// More than a beat's worth is made ready, since the next beat may be longer, or the store faster.
	hand, next := min(max(taken+window, progress.Awaited), progress.Awaited+most)-d.file.handed, max(min(most*3/4, 2*window), progress.Awaited-d.file.end)
	if rate := float64(d.rate.Load()); rate > 0 {
		d.allowance = min(d.allowance+rate*elapsed.Seconds(), 2*rate+store.PieceAlignment)
		hand, next = min(hand, int64(d.allowance)), min(next, int64(1.25*rate*min(1, 4*d.period.Seconds()))+store.PieceAlignment)
	}
	handed := d.file.handed
	round.Jobs = d.file.hand(hand)
	d.allowance = max(0, d.allowance-float64(d.file.handed-handed))
	fromDisk := d.onDisk()
	if fromDisk != nil {
		d.putBack()
	}
	round.Jobs = append(round.Jobs, d.fill(ctx, d.file.handed+next)...)
	round.Jobs = append(round.Jobs, d.readAhead(fromDisk, next)...)
	if round.Period = d.period; len(d.ahead) == 0 && d.file.end-d.file.handed <= next {
		round.Period = sched.Beat(sched.Patience(min(d.period, lastBeat), d.began))
	}
	if d.crowded() && d.file.end-d.file.handed < next { // small chunks need many rounds to feed the store
		round.Period = min(round.Period, sched.Beat(lastBeat))
	}
	if starved {
		round.Period = sched.Beat(0)
	}
	return round, nil
}

// canGoOn reports whether the disk has the next chunk ready.
func (d *drain) canGoOn() bool { return len(d.ahead) == 0 || d.ahead[0].isReady() }

func wholePieces(bytes int64) int64 { return bytes - bytes%store.PieceAlignment }

// catchUp has the reader get the chunks that the last round lacked, which finds out whose fault that is. After the last chunk it ends the file.
func (d *drain) catchUp(ctx context.Context) error {
	d.set.Sched.AwaitPauses(ctx)
	if order := (&restore.Order{Refs: d.missed, Sealed: d.put}); len(d.missed) > 0 {
		d.missed = nil
		if err := d.reader.Read(ctx, order); err != nil {
			return err
		}
	}
	if d.file.ended || len(d.ahead)+len(d.todo) > 0 {
		return nil
	}
	if err := (&bundle.Layout{Index: d.x, Places: d.places}).WriteTail(d.file); err != nil {
		return err
	}
	d.file.finish()
	return nil
}

// onDisk returns the file from which chunks should be read ahead, if there is one.
func (d *drain) onDisk() *tier.Stored {
	held := d.set.held
	if h := held.Get(d.x.ID); h != nil && h.File != nil && !held.InBuffers(d.x) && held.Disk.Trouble() == nil && len(d.forsaken) == 0 {
		return h.File
	}
	return nil
}

// putBack takes those chunks out of the line that were to come from buffers, which the next checkpoint has now taken.
// They would all be missed, and be read one by one between the beats.
func (d *drain) putBack() {
	var refs []bundle.Ref
	d.ahead = slices.DeleteFunc(d.ahead, func(a *ahead) bool {
		if a.reading == nil {
			refs = append(refs, a.ref)
		}
		return a.reading == nil
	})
	d.todo = slices.Insert(d.todo, 0, refs...)
}

// readAhead lines up about so many bytes, and starts to read them if there is a file.
func (d *drain) readAhead(file *tier.Stored, bytes int64) (jobs []func() error) {
	held, fromDisk := d.set.held, file != nil
	for _, a := range d.ahead {
		bytes -= d.expected(a.ref)
	}
	for ; bytes > 0 && len(d.todo) > 0 && (!fromDisk || !d.crowded()); d.todo = d.todo[1:] {
		a := &ahead{ref: d.todo[0], release: func() {}, asked: time.Now()}
		if d.ahead, bytes = append(d.ahead, a), bytes-d.expected(a.ref); fromDisk {
			jobs = append(jobs, func() error {
				room, release, err := held.Pool.Rooms.Take()
				if err == nil {
					a.reading, a.release = file.ReadAhead(a.ref, room), sync.OnceFunc(release)
				}
				return err
			})
		}
	}
	return jobs
}

// crowded reports whether the chunks ahead have all the rooms that a drain may take.
func (d *drain) crowded() bool {
	return int64(len(d.ahead)) >= max(leastAhead, d.set.Sched.Need(d.x.Bytes()).Window()*bestRatio/bundle.ChunkBytes)
}

// expected guesses a chunk's size in the store from those so far.
func (d *drain) expected(ref bundle.Ref) int64 {
	length := float64(d.x.Len(ref))
	return 1 + int64(max(length/bestRatio, length*min(1, float64(d.file.end)/float64(d.covered+1))))
}

// fill appends the chunks that are at hand, until the file is about so long.
func (d *drain) fill(ctx context.Context, end int64) (jobs []func() error) {
	vfs.Reap()
	d.filling = nil
	for lacking := end - d.file.end; lacking > 0 && len(d.ahead) > 0; d.ahead = d.ahead[1:] {
		a := d.ahead[0]
		if lacking -= d.expected(a.ref); !a.isReady() {
			if time.Since(a.asked) < readPatience {
				break
			}
			d.forsaken, d.missed = append(d.forsaken, a), append(d.missed, a.ref)
			continue
		}
		d.filling = append(d.filling, a)
		jobs = append(jobs, func() error {
			defer a.release()
			if p, release, ok := d.fromHere(ctx, a); ok {
				defer release()
				return d.put(a.ref, p)
			}
			d.mu.Lock()
			defer d.mu.Unlock()
			d.missed = append(d.missed, a.ref)
			return nil
		})
	}
	return jobs
}

func (a *ahead) isReady() bool {
	if a.reading == nil {
		return true
	}
	_, ended, _ := a.reading.Result()
	return ended
}

// fromHere returns a chunk, if that takes no wait.
func (d *drain) fromHere(ctx context.Context, a *ahead) (chunk bundle.Sealed, release func(), ok bool) {
	held, release := d.set.held, func() {}
	var p bundle.Packed
	var err error
	if a.reading != nil {
		p, _, err = a.reading.Result()
	} else if h := held.Get(d.x.ID); h != nil && h.Kept != nil {
		p, release, err = held.ReadHeld(ctx, d.x, a.ref)
	} else {
		p, release, err = held.ReadBuffer(nil)(ctx, d.x, a.ref)
	}
	if err != nil {
		return chunk, nil, false
	}
	if chunk, err = held.Seal(d.x, a.ref, p); err != nil {
		release()
	}
	return chunk, release, err == nil
}

func (d *drain) put(ref bundle.Ref, chunk bundle.Sealed) error {
	return d.set.held.WithPacked(chunk, func(chunk bundle.Sealed) error {
		return d.file.append(chunk.Bytes(), func(offset int64) {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.places[ref] = bundle.Place{Offset: offset, Form: chunk.Form()}
			d.covered += int64(d.x.Len(ref))
		})
	})
}

func (d *drain) close() {
	d.file.close()
	go func() {
		for _, a := range slices.Concat(d.filling, d.ahead, d.forsaken) {
			for vfs.Reap(); !a.isReady(); vfs.Reap() {
				time.Sleep(lastBeat)
			}
			a.release()
		}
	}()
}
