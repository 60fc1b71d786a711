package holdings

import (
	"context"
	"slices"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/rlimit"
	"halyard.example/kedge/internal/base/tick"
)

const (
	// stallCheck is how often a copy that is being written looks whether it should do without the disk.
	stallCheck = time.Second / 4
	// diskRest is the time between tries of a disk that has failed, for a copy that has nowhere else to go.
	diskRest = time.Second
)

// run gets the bundle out of the buffers.
func (o *Own) run() {
	set := o.set
	defer close(o.ended)
	defer o.abort()
	set.Lock()
	defer set.Unlock()
	defer func() {
		if o.toDisk != nil {
			o.toDisk.abort()
		}
		o.loan.End()
		for _, buffer := range o.buffers {
			buffer.Release()
		}
	}()
	if set.Await(o.ctx, func() bool { return o.index != nil }) != nil {
		return
	}
	if set.Disk == nil {
		o.moveToMemory()
	} else {
		o.moveToDisk()
	}
}

// moveToDisk falls back on memory while the disk fails.
func (o *Own) moveToDisk() {
	set := o.set
	if o.failed = time.Now(); o.diskErr == nil {
		o.startWrite()
	}
	// The save may push out an older checkpoint, whose memory this one then gets.
	due := func() bool { return o.settled() || o.hurried }
	for o.moved == nil && set.Await(o.ctx, func() bool { return o.diskErr != nil }) == nil && !o.GivenUp() {
		stays := !o.betterAway()
		// The newest copy needs no memory of its own while later calls are skipped, and from here it goes on trying the disk.
		waits := !due() || !o.Followed && set.LacksDisk(o.index.Bytes())
		set.Unlock()
		if !stays || waits || o.keep() != nil {
			rest(o.ctx, stallCheck)
		}
		if set.Lock(); o.GivenUp() {
			continue
		}
		switch {
		// A node with neither disk nor memory for it must not keep its ranks from their buffers, once the store has the bundle.
		case stays && slices.Contains(set.Orders.Dispensable, o.id):
			set.Drop(o.id)
		// No later checkpoint would try the disk, since none is admitted without these buffers.
		case !o.writing && time.Since(o.failed) > diskRest:
			o.toDisk = set.newIntake(o.id, nil)
			o.startWrite()
		}
	}
	if o.moved != nil && o.moved.File != nil {
		o.diskErr = nil
	}
}

func rest(ctx context.Context, period time.Duration) {
	select {
	case <-tick.After(period):
	case <-ctx.Done():
	}
}

// betterAway reports whether the bundle should wait to be handed over, though it may fit in memory. Copies there would come to many
// times the state, and cannot be given back to the job. That is not for memory which the user has set aside, or for small bundles.
func (o *Own) betterAway() bool {
	return o.takers && o.set.Caps.frugal() && o.index.Bytes() > smallBundle
}

// keep moves the bundle to memory of its own.
func (o *Own) keep() error {
	in := o.set.newIntake(o.id, o.diskErr)
	err := o.moveTo(in)
	if err != nil {
		in.abort()
	}
	return err
}

// startWrite moves the bundle to the disk, in the background. A disk that stalls is no longer counted on,
// but it keeps the write until the bundle has gone elsewhere, since it may be the only way out.
func (o *Own) startWrite() {
	set, in := o.set, o.toDisk
	o.writing = true
	ended := make(chan error, 1)
	start := sync.OnceFunc(func() { go func() { ended <- o.moveTo(in) }() })
	set.background.Go(func() {
		defer in.abort()
		for crawls := set.Disk.Gauge(); ; {
			stall := set.Disk.Stalled()
			set.Lock()
			o.crawls = crawls()
			in.file.Yields.Store(!o.settled() && !o.hurried)
			if o.settled() {
				o.blameDisk(stall)
			}
			set.Unlock()
			if stall == nil {
				start()
			}
			select {
			case err := <-ended:
				set.Lock()
				defer set.Unlock()
				o.writing, o.failed = false, time.Now()
				o.blameDisk(err)
				return
			case <-o.ctx.Done():
				return
			case <-tick.After(stallCheck):
			}
		}
	})
}

func (o *Own) blameDisk(err error) {
	if err != nil && o.diskErr == nil && !o.GivenUp() {
		o.diskErr = rlimit.Name(err)
		o.set.Log.Error("cannot write a bundle to the disk", "bundle", Name(o.id), "error", err)
		o.set.Notify()
	}
}

func (o *Own) moveTo(in *Intake) error {
	set, x := o.set, o.index
	for _, s := range x.Shards {
		in.mu.Lock()
		err := in.reserve(s.Rank, s.Bytes, packedBytes(o.chunks[s.Rank]))
		in.mu.Unlock()
		if err != nil {
			return err
		}
	}
	refs := x.Refs()
	err := set.Sched.Each(len(refs), set.Sched.Width(x.Bytes()), func(i int) error {
		if set.cramped.Load() == 0 { // or else a restore waits for this
			set.Sched.Restoring.GiveWay(in.ctx)
		}
		chunk := o.chunks[refs[i].Rank][refs[i].Chunk]
		return in.take(ChunkOf(x, refs[i], chunk), func() error { return in.backing.Add(in.ctx, refs[i], chunk) })
	})
	if err != nil {
		return err
	}
	return in.seal(o.ctx, x, func(old *Holding) bool { return old != nil && old.Own == o && in.ctx.Err() == nil })
}
