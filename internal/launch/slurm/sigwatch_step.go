package slurm

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/waits"
)

// sigwatchScript also ends for the signals that a process ignores by default. SIGCONT is left out, since it ends each suspension.
const sigwatchScript = `trap 'exit 129' URG WINCH CHLD; echo; while read -r line; do echo "$line"; done`

// lastSignal is SIGRTMAX. A higher status is srun's own failure.
const lastSignal = 64

// sigwatch is an idle step, which any signal to the job's steps ends. Agents that others have started need not
// be in a step, and no agent can tell a SIGURG from the Go runtime's own. A nil one has had no signal.
type sigwatch struct {
	host   string
	rope   io.WriteCloser
	begun  atomic.Bool
	echoes chan string // closed once ended is known
	ended  atomic.Bool // by a signal
}

// StartSigwatch keeps the last launch's sigwatch if that is on one of hosts and still answers, since a new step takes two calls.
func (a *Allocation) StartSigwatch(hosts []string) error {
	if w := a.sigwatch; w != nil && w.begun.Load() && slices.Contains(hosts, w.host) && w.answers(waits.AskTimeout) {
		return nil
	}
	a.sigwatch.dismiss()
	host := hosts[0]
	cmd := a.job.OwnSrun(context.Background(), "kedge-sigwatch", []string{host}, "sh", "-c", sigwatchScript)
	cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Setpgid: true} // the job may have removed this process's directory
	rope, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	const unread = 64 // a task prolog may print too
	w := &sigwatch{host: host, rope: rope, echoes: make(chan string, unread)}
	a.sigwatch = w
	go func() {
		defer close(w.echoes)
		for lines := bufio.NewScanner(out); lines.Scan(); w.begun.Store(true) {
			select {
			case w.echoes <- lines.Text():
			default:
			}
		}
		_ = cmd.Wait() // only its status matters
		status := cmd.ProcessState.ExitCode()
		w.ended.Store(status > process.Signalled && status <= process.Signalled+lastSignal)
		if status != 0 { // it may be a preemption's
			a.tracker.Refresh()
		}
	}()
	return nil
}

// answers reports whether the sigwatch has had no signal so far. If it has had one, that is known on return, unless the time was too short.
func (w *sigwatch) answers(limit time.Duration) bool {
	word, late := rand.Text(), time.After(limit)
	fmt.Fprintln(w.rope, word) // its end shows below
	for {
		select {
		case echo, open := <-w.echoes:
			if !open || echo == word {
				return open
			}
		case <-late:
			return false
		}
	}
}

// IsUndisturbed reports whether the job's steps are known to have had no signal since the last launch, as they would at a preemption.
func (a *Allocation) IsUndisturbed() bool {
	return a != nil && a.sigwatch != nil && a.sigwatch.answers(waits.PeekTimeout)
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
