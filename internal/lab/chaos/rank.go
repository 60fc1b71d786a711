package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/lab/history"
)

// Rank is a recording rank: a small simulation that writes every call and answer
// to a history. It needs nothing from other ranks but the same Run, Size, Bytes and Pace.
type Rank struct {
	History      string // the file to append to
	Run          string
	Rank, Size   int
	Node, Domain string
	Socket       string
	Mode         string        // cow, deferred, copy or auto; mixed takes the last three by turns
	Bytes        int64         // the mean size of a shard
	Even         bool          // every shard has that size
	Smooth       bool          // most of the state compresses
	Steps        int64         // to take in this run; negative for no end
	LastStep     int64         // if not 0, no run goes beyond it
	Pace         time.Duration // between checkpoints
	Lockstep     bool          // each checkpoint also waits for the last one's outcome
	PinEvery     int64         // steps; 0 for never
	WrongStep    bool          // every third checkpoint names a step that the other ranks do not
	Start        string        // restore; or a user's mistake: blind, probe or rewind
	Replace      bool          // checkpoints may push out work that the run does not continue
	Heedless     bool          // it waits for no checkpoint, and goes on to exit with 0 whatever they return
	Patience     time.Duration // for the agent to appear, and for a checkpoint that is waited for
	Barrier      []string      // every rank's HOST:PORT, if they meet at barriers
	BarrierEvery time.Duration
	Grid         uint64 // if not 0, the state is blocks of global arrays, and this picks their layout
	NaNsFrom     int64  // the step at which those arrays blow up; 0 for never
	ByValue      bool   // it saves and loads as Fortran and Python do, and protects nothing
	Spin         bool   // keep one core busy
	Outputs      string // if not empty, the directory of the ranks' outputs
	SetUps       string // if not empty, it has a remembered set-up, which the files in this directory steer
}

// The ways in which a rank can start.
const (
	StartRestore = "restore"
	startBlind   = "blind"  // it neither probes nor restores
	startProbe   = "probe"  // it probes, and does not restore
	startRewind  = "rewind" // it restores, and counts its steps from 1 again
)

// What a rank prints besides history.Op names. Each line is a word, an ID, a step and perhaps a remark.
const calling = "calling"

type recordingRank struct {
	Rank
	out      io.Writer
	record   *history.Recorder
	kedge    *client.Client
	model    state
	output   string        // the run's own file, if it has one
	work     time.Duration // see history.Event
	threads  threads
	reported map[history.Op]uint64
}

// Main restores the newest checkpoint, if any, and steps on from it until Steps
// are done, ctx ends or a newer run takes over.
func (cfg Rank) Main(ctx context.Context, out io.Writer) (err error) {
	if cfg.SetUps != "" { // a set-up is recalled only with the same arguments
		cfg.Run, cfg.Node = os.Getenv("KEDGE_RUN"), filepath.Base(os.Getenv("KEDGE_SOCKET"))
	}
	if cfg.Run == "" || cfg.Rank < 0 || cfg.Rank >= cfg.Size {
		return errcode.New(errcode.Invalid, "a rank needs --run, and a --rank from 0 to below --size")
	}
	if !slices.Contains([]string{StartRestore, startBlind, startProbe, startRewind}, cfg.Start) {
		return errcode.New(errcode.Invalid, "a rank cannot start by %q; give --start restore, blind, probe or rewind", cfg.Start)
	}
	if cfg.Barrier != nil && len(cfg.Barrier) != cfg.Size {
		return errcode.New(errcode.Invalid, "--barrier has %d addresses; give one for each of the %d ranks", len(cfg.Barrier), cfg.Size)
	}
	r := &recordingRank{Rank: cfg, out: out, reported: map[history.Op]uint64{}}
	if r.record, err = history.Append(cfg.History); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- r.live() }()
	select {
	case err = <-done:
	case <-ctx.Done(): // a call may hang, and the record must show for how long
	}
	r.record.Note(r.result(r.event(history.Exit), err))
	return errors.Join(err, r.record.Close())
}

func (r *recordingRank) live() (err error) {
	runtime.LockOSThread() // for its wait for a core
	if r.model, err = r.newState(); err != nil {
		return err
	}
	if r.Spin {
		if err := spin(r.Rank.Rank); err != nil {
			return err
		}
	}
	if r.Mode == "mixed" {
		r.Mode = [...]string{"auto", "deferred", "copy"}[r.Rank.Rank%3]
	}
	run := r.runByClock
	if r.Barrier != nil {
		team, err := r.join()
		if err != nil {
			return err
		}
		defer team.Close()
		run = func(first, end int64) error { return r.runCoupled(team, first, end) }
	}
	if err := r.open(); err != nil {
		return fmt.Errorf("open: %w", err)
	}
	if err := r.setUp(); err != nil {
		return fmt.Errorf("set-up: %w", err)
	}
	if err := r.protect(); err != nil {
		return err
	}
	if err := r.nameOutput(); err != nil {
		return err
	}
	from, err := r.start()
	if err != nil {
		return fmt.Errorf("restore: %w", err)
	}
	r.recordRows(from.Step)
	r.model.sign(r.Run)
	r.threads = findThreads()
	clock := r.threads.start()
	unpreempted(func() { r.model.advance(from.Step + 1) })
	// A step reads and writes every byte, so it takes no less than a copy. A pause has one of each, and one more read.
	took, starved := clock.stop()
	r.work = 3 * max(0, took-starved)

	end := from.Step + 1 + r.Steps
	if r.Steps < 0 {
		end = math.MaxInt64
	}
	if r.LastStep > 0 {
		end = min(end, max(r.LastStep, from.Step)+1)
	}
	if err := run(from.Step+1, end); err != nil {
		return err
	}
	final := r.event(history.Final)
	final.Step, final.Digest = end, r.model.state()
	r.record.Note(final)
	r.say(history.Final, client.Info{Step: end}, final.Digest)
	if err := r.kedge.Close(); !r.Heedless {
		return err
	}
	return nil
}

// runByClock keeps ranks together from a moment that they share: the end of
// the restore, or else the outcome of the first checkpoint.
func (r *recordingRank) runByClock(first, end int64) error {
	due := time.Now()
	for step := first; step < end; step++ {
		due = due.Add(r.Pace)
		listen := due
		waits := (r.Lockstep || step == 1 || step == end-1) && !r.Heedless
		if waits {
			listen = time.Now().Add(r.Patience)
		}
		err := r.checkpoint(step)
		if err == nil {
			err = r.listen(step, max(0, time.Until(listen)))
		}
		if err = r.goOn(step, err); err != nil && !r.Heedless {
			return err
		}
		if now := time.Now(); waits && now.After(due) {
			due = now
		}
		time.Sleep(time.Until(due))
	}
	return nil
}

func (r *recordingRank) open() (err error) {
	options := client.Options{Run: r.Run, Rank: r.Rank.Rank, Size: r.Size, Socket: r.Socket, Snapshot: r.Mode}
	if r.Mode == "deferred" {
		options.Snapshot = "copy"
	}
	e := r.event(history.Open)
	e.Call, e.Size, e.Node, e.Domain = r.record.Now(), r.Size, r.Node, r.Domain
	for limit := time.Now().Add(r.Patience); ; time.Sleep(100 * time.Millisecond) {
		if r.kedge, err = client.Open(options); !errors.Is(err, client.ErrNoAgent) || time.Now().After(limit) {
			r.record.End(r.result(e, err))
			return err
		}
	}
}

// start returns the checkpoint whose step the rank goes on from.
func (r *recordingRank) start() (from client.Info, err error) {
	switch r.Start {
	case StartRestore:
		return r.restore()
	case startProbe:
		_, err = r.ask(history.Probe, r.kedge.Probe)
	case startRewind:
		_, err = r.restore()
	}
	return from, err
}

// restore probes again for as long as checkpoints turn out to be lost.
func (r *recordingRank) restore() (client.Info, error) {
	for {
		info, err := r.ask(history.Probe, r.kedge.Probe)
		if errors.Is(err, client.ErrNone) {
			return client.Info{}, nil
		} else if err != nil {
			return info, err
		}
		if info, err = r.ask(history.Restore, r.load); !errors.Is(err, client.ErrLost) {
			return info, err
		}
	}
}

func (r *recordingRank) ask(op history.Op, call func() (client.Info, error)) (client.Info, error) {
	e := r.record.Begin(r.event(op))
	info, err := call()
	e.Return, e.ID, e.Step = r.record.Now(), int64(info.ID), info.Step
	if op == history.Restore && err == nil {
		e.Digest = r.model.shard()
	}
	r.record.Write(r.result(e, err))
	if err == nil || errors.Is(err, client.ErrNone) {
		r.say(op, info, "")
	}
	return info, err
}

// checkpoint snapshots step, and at once overwrites it with the next.
func (r *recordingRank) checkpoint(step int64) error {
	if err := r.appendRow(step); err != nil {
		return err
	}
	e := r.event(history.Checkpoint)
	e.Step, e.Digest, e.Pinned = step, r.model.shard(), r.PinEvery > 0 && step%r.PinEvery == 0
	if r.WrongStep && step%3 == 0 {
		e.Step += 1e9
	}
	var flags client.Flags
	if e.Pinned {
		flags |= client.Pin
	}
	if e.Replaces = r.Replace; r.Replace {
		flags |= client.Replace
	}
	r.say(calling, client.Info{Step: step}, "")
	e = r.record.Begin(e)
	clock := r.threads.start()
	over := r.tellOfStall(e, clock)
	err := r.save(e.Step, flags)
	unpreempted(func() { r.model.advance(step + 1) })
	// The record's own writes are no part of the pause.
	took, starved := clock.stop()
	over()
	e.Return, e.Starved, e.Work = e.Call.Add(took), starved, r.work
	r.record.Write(r.result(e, err))
	if errors.Is(err, client.ErrUnrecorded) {
		return nil
	}
	return err
}

// tellOfStall records how long a call has lasted, again and again until it is over, since the rank may be killed in it.
func (r *recordingRank) tellOfStall(e history.Event, clock stopwatch) (over func()) {
	done := make(chan struct{})
	go func() {
		for wait := history.Defaults.MaxPause; ; wait = 50 * time.Millisecond {
			select {
			case <-done:
				return
			case <-time.After(wait):
			}
			if took, starved, known := clock.soFar(); known {
				e.Lasted, e.Starved, e.Work = took, starved, r.work
				r.record.Write(e)
			}
		}
	}()
	return func() { done <- struct{}{} }
}

// listen waits so long for the outcome of the checkpoint of step.
func (r *recordingRank) listen(step int64, limit time.Duration) error {
	info, err := r.kedge.Wait(client.Saved, limit)
	if errors.Is(err, client.ErrUnrecorded) { // it is saved, and the record has the same word from the call
		err = nil
	}
	if err == nil {
		r.report(history.Saved, info)
	} else if errors.Is(err, client.ErrSkipped) {
		skip := r.result(r.event(history.Skip), err)
		skip.Step = step
		r.record.Note(skip)
	}
	return err
}

// goOn records where the checkpoints stand after err, and returns it if it ends the run.
func (r *recordingRank) goOn(step int64, err error) error {
	if errors.Is(err, client.ErrSkipped) {
		r.say(history.Skip, client.Info{Step: step}, err.Error())
	}
	status := r.kedge.Status()
	r.report(history.Saved, status.Saved)
	r.report(history.Durable, status.Durable)
	// An application goes on through these, as the agent may come back.
	if errors.Is(err, client.ErrSkipped) || errors.Is(err, client.ErrTimeout) || errors.Is(err, client.ErrNoAgent) {
		return nil
	}
	return err
}

func (r *recordingRank) report(level history.Op, info client.Info) {
	if info.ID == 0 || info.ID == r.reported[level] {
		return
	}
	r.reported[level] = info.ID
	e := r.event(level)
	e.ID, e.Step = int64(info.ID), info.Step
	r.record.Note(e)
	r.say(level, info, r.kedge.Status().Mode)
}

func (r *recordingRank) say(what history.Op, info client.Info, remark string) {
	fmt.Fprintln(r.out, what, info.ID, info.Step, remark)
}

func (r *recordingRank) event(op history.Op) history.Event {
	return history.Event{Op: op, Run: r.Run, Rank: r.Rank.Rank, Global: r.Grid != 0}
}

func (r *recordingRank) result(e history.Event, err error) history.Event {
	if err != nil {
		code := client.ErrSystem
		errors.As(err, &code)
		e.Code, e.Error = int(code), err.Error()
	}
	return e
}
