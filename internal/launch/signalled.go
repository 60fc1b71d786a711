package launch

import (
	"context"
	"io"
	"sync/atomic"
	"syscall"

	"halyard.example/kedge/internal/format/pb"
)

// Slurm signals a job's steps and not its script, at a preemption and for the --signal of sbatch and scancel.
// So only the agents can tell that the program has had a signal. One that it does not end reports it.

// stepSignals is what the last launch's ranks have had. It outlasts the nodes that told of it.
type stepSignals struct{ any, fatal bool }

func (s *supervisor) hearSignals() {
	s.signalled.any = s.signalled.any || s.witnessSignalled
	before, now := byName(s.before), byName(s.status)
	for _, name := range s.layout.slots {
		was, is := before[name], now[name]
		if was.GetHello().GetIncarnation() != is.GetHello().GetIncarnation() {
			continue // which makes it a lost node
		}
		s.signalled.any = s.signalled.any || is.GetSignals().GetAll() > was.GetSignals().GetAll()
		s.signalled.fatal = s.signalled.fatal || is.GetSignals().GetFatal() > was.GetSignals().GetFatal()
	}
}

// mostSignals returns the most that any agent has outlived.
func mostSignals(status *pb.Status) (most uint32) {
	for _, n := range status.GetNodes() {
		most = max(most, n.Signals.GetAll())
	}
	return most
}

// witness is an idle step, which any such signal ends. It stands in for agents that others
// have started, and that need not be in a step. A nil one has had no signal.
type witness struct {
	rope  io.Closer
	ended atomic.Bool // by a signal
}

// startWitness replaces the last launch's witness.
func (s *site) startWitness(host string) error {
	if s.witness.dismiss(); s.job == nil || s.agents != nil {
		return nil
	}
	cmd := s.ownSrun(context.Background(), "kedge-witness", []string{host}, "cat")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	rope, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	w := &witness{rope: rope}
	s.witness = w
	go func() {
		_ = cmd.Wait() // only its status matters
		w.ended.Store(cmd.ProcessState.ExitCode() > signalled)
		s.limit.refresh() // it may be a preemption's
	}()
	return nil
}

func (w *witness) signalled() bool { return w != nil && w.ended.Load() }

func (w *witness) dismiss() {
	if w != nil {
		w.rope.Close()
	}
}
