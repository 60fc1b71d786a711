package slurm

import (
	"context"
	"io"
	"sync/atomic"
	"syscall"

	"halyard.example/kedge/internal/launch/process"
)

// witnessScript also ends for the signals that a process ignores by default. SIGCONT is left out, since it ends each suspension.
const witnessScript = `trap 'exit 129' URG WINCH CHLD; read -r line; exit 0`

// lastSignal is SIGRTMAX. A higher status is srun's own failure.
const lastSignal = 64

// witness is an idle step, which any signal to the job's steps ends. Agents that others have started need not
// be in a step, and no agent can tell a SIGURG from the Go runtime's own. A nil one has had no signal.
type witness struct {
	rope  io.Closer
	ended atomic.Bool // by a signal
}

// StartWitness replaces the last launch's witness.
func (a *Allocation) StartWitness(host string) error {
	a.witness.dismiss()
	cmd := a.job.OwnSrun(context.Background(), "kedge-witness", []string{host}, "sh", "-c", witnessScript)
	cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Setpgid: true} // the job may have removed this process's directory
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
		status := cmd.ProcessState.ExitCode()
		w.ended.Store(status > process.Signalled && status <= process.Signalled+lastSignal)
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
