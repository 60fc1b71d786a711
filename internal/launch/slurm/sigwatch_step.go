package slurm

import (
	"context"
	"io"
	"sync/atomic"
	"syscall"

	"halyard.example/kedge/internal/launch/process"
)

// sigwatchScript also ends for the signals that a process ignores by default. SIGCONT is left out, since it ends each suspension.
const sigwatchScript = `trap 'exit 129' URG WINCH CHLD; read -r line; exit 0`

// lastSignal is SIGRTMAX. A higher status is srun's own failure.
const lastSignal = 64

// sigwatch is an idle step, which any signal to the job's steps ends. Agents that others have started need not
// be in a step, and no agent can tell a SIGURG from the Go runtime's own. A nil one has had no signal.
type sigwatch struct {
	rope  io.Closer
	ended atomic.Bool // by a signal
}

// StartSigwatch replaces the last launch's sigwatch.
func (a *Allocation) StartSigwatch(host string) error {
	a.sigwatch.dismiss()
	cmd := a.job.OwnSrun(context.Background(), "kedge-sigwatch", []string{host}, "sh", "-c", sigwatchScript)
	cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Setpgid: true} // the job may have removed this process's directory
	rope, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	w := &sigwatch{rope: rope}
	a.sigwatch = w
	go func() {
		_ = cmd.Wait() // only its status matters
		status := cmd.ProcessState.ExitCode()
		w.ended.Store(status > process.Signalled && status <= process.Signalled+lastSignal)
		a.limit.Refresh() // it may be a preemption's
	}()
	return nil
}

// Signalled reports whether a signal has ended the last launch's sigwatch.
func (a *Allocation) Signalled() bool {
	return a != nil && a.sigwatch != nil && a.sigwatch.ended.Load()
}

func (w *sigwatch) dismiss() {
	if w != nil {
		w.rope.Close()
	}
}
