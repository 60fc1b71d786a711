package mpi

import (
	"bytes"
	"regexp"
	"strconv"
	"sync"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/launch/supervisor"
)

// firstFailure matches what the launchers say of the rank whose end made them end the others.
var firstFailure = regexp.MustCompile(`(?m)` +
	`srun: error: (?P<hosts>\S+): tasks? [\d,-]+: |` +
	`noticed that process rank (?P<rank>\d+) with PID \d+ on node (?P<hosts>\S+)|` + // Open MPI, after a signal
	`has exited due to process rank (?P<rank>\d+) with PID|` + // and with no MPI_Finalize
	`MPI_ABORT was invoked on rank (?P<rank>\d+) in communicator MPI_COMM_WORLD|` +
	`^ +Process name: \[(?:\[\d+,\d+\]|[^,\]]+),(?P<rank>\d+)\]`) // and with an exit status

// OriginReader reads a launcher's standard error for where a failure began.
type OriginReader struct {
	mu      sync.Mutex
	origin  *supervisor.Origin
	partial []byte
}

func (r *OriginReader) Write(p []byte) (int, error) {
	const longestLine = 4096
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.origin != nil {
		return len(p), nil
	}
	text := append(r.partial, p...) //nolint:gocritic // partial is replaced below
	whole := bytes.LastIndexByte(text, '\n') + 1
	r.partial = bytes.Clone(text[max(whole, len(text)-longestLine):])
	for i, group := range firstFailure.FindSubmatch(text[:whole]) {
		if i == 0 {
			r.origin = &supervisor.Origin{}
		} else if rank, err := strconv.Atoi(string(group)); err == nil && firstFailure.SubexpNames()[i] == "rank" {
			r.origin.Rank = &rank
		} else if len(group) > 0 {
			r.origin.Hosts, _ = topology.Expand(string(group)) // a program may print anything
		}
	}
	return len(p), nil
}

// Explain adds what it has read to an exit. A nil reader has read nothing.
func (r *OriginReader) Explain(e supervisor.Exit) supervisor.Exit {
	if r == nil {
		return e
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.origin != nil {
		e.Origin = *r.origin
	}
	return e
}
