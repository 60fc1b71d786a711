//go:build faketime

package hours

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/node/snapshot"
)

const (
	launchTime, setUpTime = time.Minute, 4 * time.Minute
	modelStep             = 30 * time.Second
	monthSteps            = 360 // three hours
	monthsKept            = 12
	pinSteps              = 1000
	requiredTimeout       = 10 * time.Minute // the default of KEDGE_REQUIRED_TIMEOUT
)

// model is one launch of a program that follows the manual. It takes Kedge's advice, and requires its last checkpoint and each month's.
type model struct {
	*campaign
	allocation *allocation
	run        string
	ranks      []*rank
	calls      uint64
	listeners  sync.WaitGroup
}

type rank struct {
	snapshot.Rank
	number int
	status atomic.Pointer[snapshot.Status]
}

func (c *campaign) launch(ctx context.Context, a *allocation, run string, nodes []*pb.Hello) (err error) {
	m := &model{campaign: c, allocation: a, run: run}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	c.mu.Lock()
	a.launches++
	c.mu.Unlock()
	if !rpc.Sleep(ctx, launchTime) {
		return ctx.Err()
	}
	defer func() {
		c.record(history.Event{Op: history.Stop, Note: run})
		abort(nil)
		m.listeners.Wait()
		for _, k := range m.ranks {
			k.Close(err == nil)
			c.record(m.event(history.Exit, k))
		}
	}()
	for i, hello := range nodes {
		c.mu.Lock()
		h := c.hosts[hello.Name]
		agent, life := h.ranks, h.life
		c.mu.Unlock()
		if life.Err() != nil {
			return errors.New("a rank found no agent")
		}
		defer context.AfterFunc(life, func() { abort(errors.New("a rank was killed")) })()
		k := &rank{number: i}
		k.status.Store(&snapshot.Status{})
		if k.Rank, err = agent.Open(snapshot.Hello{Job: "job", Run: run, Rank: uint32(i), Size: uint32(len(nodes))}, func(s snapshot.Status) { k.status.Store(&s) }); err != nil {
			return err
		}
		m.ranks = append(m.ranks, k)
		open := m.event(history.Open, k)
		open.Size, open.Node, open.Domain = len(nodes), h.name, h.rack
		c.record(open)
	}
	if !rpc.Sleep(ctx, setUpTime) {
		return context.Cause(ctx)
	}
	return m.compute(ctx)
}

func (m *model) compute(ctx context.Context) error {
	var from atomic.Int64
	if err := m.each(func(k *rank) error {
		step, err := m.restore(ctx, k)
		from.Store(step)
		_, release := k.Prepare(ctx, smallBytes)
		release()
		return err
	}); err != nil {
		return err
	}
	m.say("%s: the ranks go on from step %d", m.allocation.name, from.Load())
	m.judgeResume(from.Load())
	for step := from.Load() + 1; rpc.Sleep(ctx, modelStep); step++ {
		m.noteStep(m.allocation)
		advice := m.ranks[0].status.Load()
		call := snapshot.Request{Step: step, Pin: m.allocation.has(pins) && step%pinSteps == 0, Bytes: smallBytes, Regions: []snapshot.Region{{Name: "u", Bytes: smallBytes}}}
		call.Required = call.Pin || advice.Stop || slices.Contains(m.lasting, months) && step%monthSteps == 0
		if !call.Required && (advice.Due.IsZero() || time.Now().Before(advice.Due)) {
			continue
		}
		m.calls++
		call.Seq = m.calls
		if err := m.each(func(k *rank) error { return m.checkpoint(ctx, k, call) }); err != nil {
			return err
		} else if advice.Stop {
			return m.listen(ctx, call)
		}
		m.listeners.Go(func() { _ = m.listen(ctx, call) }) // the record has the outcome
	}
	return context.Cause(ctx)
}

func (m *model) each(do func(*rank) error) error {
	var all errgroup.Group
	for _, k := range m.ranks {
		all.Go(func() error { return do(k) })
	}
	return all.Wait()
}

func (m *model) event(op history.Op, k *rank) history.Event {
	return history.Event{Op: op, Run: m.run, Rank: k.number, Call: now()}
}

// answered records what a call has returned, unless its rank was killed in it.
func (m *model) answered(ctx context.Context, e history.Event, err error) {
	if errors.As(err, new(*snapshot.Skipped)) {
		e.Code, e.Error = history.Skipped, err.Error()
	} else if err != nil {
		e.Code, e.Error = int(errcode.CodeOf(err)), err.Error()
	}
	if err == nil || ctx.Err() == nil {
		m.record(e)
	}
}

func digest(state []byte) string { return fmt.Sprint(crc32.ChecksumIEEE(state)) }

func (m *model) restore(ctx context.Context, k *rank) (int64, error) {
	e := m.event(history.Probe, k)
	info, _, err := k.Probe(ctx)
	if e.ID, e.Step = int64(info.ID), info.Step; err == nil && info.ID == 0 {
		e.Code = history.None
	}
	if m.answered(ctx, e, err); err != nil || info.ID == 0 {
		return 0, err
	}
	e.Op, e.Call = history.Restore, now()
	buffer, _, release, err := k.Prefetch(ctx, smallBytes)
	if err == nil {
		e.Digest = digest(buffer.Bytes()[:smallBytes])
		release()
		err = k.Restored(ctx, false, nil)
	}
	if errcode.CodeOf(err) == errcode.Overtaken {
		return m.restore(ctx, k)
	}
	m.answered(ctx, e, err)
	return info.Step, err
}

// awaitRoom ends once no drain has been making room for requiredTimeout, as the library's wait does.
func (k *rank) awaitRoom(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for beat := k.status.Load().RoomBeat; rpc.Sleep(ctx, requiredTimeout) && k.status.Load().RoomBeat != beat; {
			beat = k.status.Load().RoomBeat
		}
	}()
	return ctx, cancel
}

func (m *model) checkpoint(ctx context.Context, k *rank, call snapshot.Request) error {
	e := m.event(history.Checkpoint, k)
	e.Step, e.Pinned = call.Step, call.Pin
	waiting, cancel := k.awaitRoom(ctx)
	defer cancel()
	capture, err := k.Begin(waiting, call)
	if err != nil && ctx.Err() == nil && waiting.Err() != nil {
		err = &snapshot.Skipped{Cause: "stall", Detail: "no room came within KEDGE_REQUIRED_TIMEOUT"}
	}
	if err == nil {
		state := capture.Buffer().Bytes()[:smallBytes]
		_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, m.run, k.number, " ", call.Step))).Read(state)
		e.Digest = digest(state)
		capture.Ready(0)
		capture.Complete(100*time.Millisecond, 0)
		capture.Release()
	}
	if call.Required { // the bound on a pause is not for such a call
		e.Work = now().Sub(e.Call)
		e.Starved = e.Work
	}
	if m.answered(ctx, e, err); errors.As(err, new(*snapshot.Skipped)) {
		return nil
	}
	return err
}

// listen records the outcome of a call.
func (m *model) listen(ctx context.Context, call snapshot.Request) error {
	k, called := m.ranks[0], now()
	info, err := k.Wait(ctx, call.Seq, false)
	e := m.event(history.Saved, k)
	if e.ID, e.Step = int64(info.ID), info.Step; err == nil {
		m.record(e)
		m.noteSave(info.Step)
	} else if errors.As(err, new(*snapshot.Skipped)) {
		e.Op, e.Step = history.Skip, call.Step
		m.answered(ctx, e, err)
		m.noteSkip(call, called, err)
		return nil
	}
	return err
}
