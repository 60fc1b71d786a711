package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/store"
)

// ownStore keeps another job's ranks from reading or overwriting this job's checkpoints.
type ownStore struct {
	name       string   // from storeName
	allocation string   // the agent's
	aliases    sync.Map // other names that were found to mean this store
}

// check reads the name of a rank's store, which may be none, and fails if that is
// another store. It reaches for the stores only if the names differ. A rank with none gives its config file in the server's place.
func (s *ownStore) check(ctx context.Context, named *os.File, run string, pid int) error {
	text, err := io.ReadAll(io.NewSectionReader(named, 0, 2*unix.PathMax))
	if err != nil {
		return errMalformed
	}
	name, server, _ := strings.Cut(string(text), "\x00")
	// Such a rank has taken the only agent that it found.
	if name == "" && !strings.HasPrefix(run, rankenv.LaunchPrefix) {
		const wayOn = "start this program with `kedge run --store DIR`, on a store of its own"
		if strings.HasPrefix(s.allocation, rankenv.LaunchPrefix) {
			return errcode.New(errcode.Mismatch, "this rank names no store, and the agent that it found serves a `kedge run` on %s that did not launch it; %s", s.name, wayOn)
		} else if job, ok := strings.CutPrefix(s.allocation, "slurm-"); ok && !inSlurmJob(pid, job) {
			return errcode.New(errcode.Mismatch, "this rank names no store, and the agent that it found serves %s for a Slurm job that the rank is no part of; "+
				"%s, or set KEDGE_STORE if it does belong to that job", s.name, wayOn)
		} else if settings := server; settings != "" && !isOwnConfig(settings) {
			return errcode.New(errcode.Mismatch, "this rank has the settings %s, and the agent that it found serves %s with others; "+
				"set KEDGE_STORE to this job's store, so that the rank waits for its own agent", settings, s.name)
		}
	}
	if name == "" || s.name == "" {
		return nil
	}
	meant := name
	// A launcher need not pass on the server, where `kedge run` has chosen the rank's agent.
	if server != "" || !strings.HasPrefix(run, rankenv.LaunchPrefix) {
		// The agent's own server must not stand in for one that the rank lacks.
		meant = store.AsSeenBy(func(string) string { return cmp.Or(server, "none") }, name)
	}
	if meant != name && store.ServerOf(meant) == "" {
		return errcode.New(errcode.Mismatch, "this rank names the store %s but no server for it, so the agent at its socket may be another job's; "+
			"give the rank its job's AWS_ENDPOINT_URL", name)
	}
	if _, known := s.aliases.Load(meant); known || meant == s.name {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	own, err := locate(ctx, s.name)
	if err == nil {
		var other string
		if other, err = locate(ctx, meant); err == nil && other == own {
			s.aliases.Store(meant, nil)
			return nil
		} else if store.OnAnotherServer(other, own) {
			return errcode.New(errcode.Mismatch, "this rank names the store %s, but the agent at its socket serves %s, on another server; "+
				"give this job's agent a --socket of its own, and the rank that KEDGE_SOCKET; if they are one job's, add ?endpoint=URL to KEDGE_STORE", other, own)
		}
	}
	refusal := errcode.New(errcode.Mismatch, "this rank names the store %s, but the agent at its socket serves %s; "+
		"start an agent for the rank's store, or correct KEDGE_STORE or KEDGE_SOCKET", name, s.name)
	if err != nil {
		return errcode.New(errcode.Mismatch, "%v (they could not be compared: %v)", refusal, err)
	}
	return refusal
}

// isOwnConfig reports whether this process has its settings from a file. The flag --config sets the variable too.
func isOwnConfig(path string) bool {
	own, _ := os.Stat(os.Getenv("KEDGE_CONFIG"))
	other, _ := os.Stat(path)
	return os.SameFile(own, other)
}

// inSlurmJob reports whether a process is known to be of the job JOB.RESTARTS. A component of
// a heterogeneous job has an ID of its own too, which the agent on its node shares.
func inSlurmJob(pid int, job string) bool {
	id, _, _ := strings.Cut(job, ".")
	environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid)) // what cannot be read proves nothing
	for variable := range strings.SplitSeq(string(environment), "\x00") {
		if its, ok := strings.CutPrefix(variable, "SLURM_JOB_ID="); ok && its != "" {
			return its == id || its == os.Getenv("SLURM_JOB_ID")
		}
	}
	return false
}

func locate(ctx context.Context, name string) (string, error) {
	if location := store.BucketLocation(name); location != "" { // which takes no keys
		return location, nil
	}
	s, err := store.Open(name)
	if err != nil {
		return "", err
	}
	defer s.Close()
	return s.Location(ctx)
}

// forReply returns the name and server for a rank that named none to give when it
// reconnects, unless a message would cut it short.
func (s *ownStore) forReply() [3]string {
	server := store.ServerOf(s.name)
	if len(s.name)+1+len(server) >= len(frame{}.Text) {
		return [3]string{}
	}
	return [3]string{s.name, server}
}
