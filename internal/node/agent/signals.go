package agent

import (
	"os"
	"slices"
	"syscall"

	"halyard.example/kedge/internal/format/pb"
)

// These are the signals with which a scheduler warns a job, and those with which it asks one to end.
var (
	Warnings = []os.Signal{syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM, syscall.SIGXCPU}
	Endings  = []os.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP}
)

// countSignals reports each signal, so that `kedge run` can tell a program that has left for one from a program that has finished.
func (a *Agent) countSignals() {
	for {
		select {
		case <-a.Life.Done():
			return
		case signal := <-a.config.Signals:
			a.countSignal(slices.Contains(Endings, signal))
			a.Log.Info("going on after a signal", "signal", signal.String())
		}
	}
}

func (a *Agent) countSignal(fatal bool) {
	a.Lock()
	defer a.Unlock()
	a.signals = &pb.Signals{All: a.signals.GetAll() + 1, Fatal: a.signals.GetFatal()}
	if fatal {
		a.signals.Fatal++
	}
	a.Notify()
}
