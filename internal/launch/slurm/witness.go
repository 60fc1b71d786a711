package slurm

import (
	"context"
	"io"
	"sync/atomic"
	"syscall"

	"halyard.example/kedge/internal/launch/process"
)

// witness is an idle step, which any such signal ends. It stands in for agents that others
// have started, and that need not be in a step. A nil one has had no signal.
type witness struct {
	rope  io.Closer
	ended atomic.Bool // by a signal
}

// StartWitness replaces the last launch's witness.
func (a *Allocation) StartWitness(host string) error {
	a.witness.dismiss()
	cmd := a.job.OwnSrun(context.Background(), "kedge-witness", []string{host}, "cat")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	rope, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	w := &witness{rope: rope}
	a.witness = w
	go func() {
		_ = cmd.Wait() // only its status matters
		w.ended.Store(cmd.ProcessState.ExitCode() > process.Signalled)
		a.limit.Refresh() // it may be a preemption's
	}()
	return nil
}

// Signalled reports whether a signal has ended the last launch's witness.
func (a *Allocation) Signalled() bool { return a != nil && a.witness != nil && a.witness.ended.Load() }

func (w *witness) dismiss() {
	if w != nil {
		w.rope.Close()
	}
}
