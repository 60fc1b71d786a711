package run

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/store"
)

// openAlone gives the job an agent on this machine, unless the store has agents of its own.
func (s *site) openAlone(ctx context.Context, emit func(Event)) error {
	if s.launcher == mpi.Srun || len(s.Shell) > 0 {
		return nil // the ranks are meant for other machines
	}
	host, err := os.Hostname()
	if err != nil {
		return err
	}
	if theirs, err := startedByHand(ctx, s.Store, host); theirs || err != nil || isServed(ctx, s.Store, s.Spares > 0) {
		return err
	}
	s.alone = true
	s.AgentFlags = slices.Concat([]string{"--domain", host, "--listen", "127.0.0.1:0"}, s.AgentFlags)
	return s.startAgents(ctx, []string{host}, newAllocation(), ownAgent, emit)
}

// startedByHand reports whether the store's last agents belonged to no allocation. They
// may be about to return, with checkpoints that an agent here would pass over. A sole agent on this
// host has left none if the job has never saved.
func startedByHand(ctx context.Context, location, host string) (bool, error) {
	st, err := store.Open(location)
	if err != nil {
		return false, err
	}
	defer st.Close()
	entry, err := ledger.Read(ctx, st)
	if err != nil || entry.Number == 0 {
		return false, err
	}
	if len(entry.Roster) == 1 && entry.Roster[0].Name == host && entry.Job == "" {
		return false, nil
	}
	here, err := st.Location(ctx)
	return entry.Location == here && entry.Allocation == "", err
}

func ownAgent(hosts, argv []string) ([]tethered, error) {
	cmd := exec.Command(argv[0], slices.Concat(argv[1:], []string{"--name", hosts[0]})...)
	rope, err := cmd.StdinPipe()
	return []tethered{{Cmd: cmd, rope: rope, hosts: hosts}}, err
}

// isServed reports whether a leader answers. For a job that one agent cannot serve, it asks again while a voter's port is open, since
// they may be paused, or electing one. Any other job learns of them from its own agent.
func isServed(ctx context.Context, location string, needed bool) bool {
	for began := time.Now(); peek(ctx, location) == nil; {
		if !needed || knockAtVoters(ctx, location) != operator.Listening || time.Since(began) > waits.JoinWait || !rpc.Sleep(ctx, waits.PollEvery) {
			return false
		}
	}
	return true
}

func knockAtVoters(ctx context.Context, location string) operator.Voters {
	voters := operator.Unknown
	_ = reach.WithStore(ctx, location, waits.AskTimeout, func(ctx context.Context, st store.Store) error { // a new agent reports a store that fails
		voters = operator.Knock(ctx, st)
		return nil
	})
	return voters
}
