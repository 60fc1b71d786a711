package ocean

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"sync"

	"halyard.example/kedge/internal/launch/local"
)

// Log collects the events that rank 0 writes to it. Other lines are ignored.
type Log struct {
	// OnEvent, if it is set, is called with each event in turn.
	OnEvent func(Event)

	mu      sync.Mutex
	partial []byte
	events  []Event
}

func (l *Log) Write(data []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.partial = append(l.partial, data...)
	for {
		line, rest, whole := bytes.Cut(l.partial, []byte("\n"))
		if !whole {
			return len(data), nil
		}
		l.partial = rest
		var event Event
		if json.Unmarshal(line, &event) == nil && event.Kind != "" {
			l.events = append(l.events, event)
			if l.OnEvent != nil {
				l.OnEvent(event)
			}
		}
	}
}

// Events returns the events of some kinds so far, oldest first.
func (l *Log) Events(kinds ...string) []Event {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.events), func(e Event) bool { return !slices.Contains(kinds, e.Kind) })
}

// Last returns the newest event of some kinds, or the zero Event.
func (l *Log) Last(kinds ...string) Event {
	events := l.Events(kinds...)
	if len(events) == 0 {
		return Event{}
	}
	return events[len(events)-1]
}

// Start launches the model on a local cluster, with rank r on nodes[r].
func Start(ctx context.Context, cluster *local.Cluster, nodes []int, cfg Config, log *Log) (*local.Ranks, error) {
	argv := append([]string{cluster.Binary()}, cfg.Args()...)
	return cluster.StartRanks(ctx, nodes, argv, func(rank int, cmd *exec.Cmd) error {
		cmd.Env = append(cmd.Env, local.RankThreads)
		if rank == 0 {
			cmd.Stdout = log
		}
		return nil
	})
}

// RunOn is Start for a run that is left alone until it ends.
func RunOn(ctx context.Context, cluster *local.Cluster, nodes []int, cfg Config) (*Log, error) {
	log := &Log{}
	ranks, err := Start(ctx, cluster, nodes, cfg, log)
	if err == nil {
		err = ranks.Wait()
	}
	if err != nil {
		return nil, fmt.Errorf("the ocean model failed: %w", err)
	}
	return log, nil
}
