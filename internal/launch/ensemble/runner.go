package ensemble

import (
	"crypto/rand"
	"errors"
	"os"

	"halyard.example/kedge/internal/base/proc"
)

// runner is one `kedge run`.
type runner struct {
	ID      string  `json:"id"`
	Host    string  `json:"host"`
	Space   string  `json:"space"` // its namespace of process IDs
	Process proc.ID `json:"process"`
}

func whereabouts() (host, space string, err error) {
	host, unnamed := os.Hostname()
	space, err = os.Readlink("/proc/self/ns/pid")
	return host, space, errors.Join(unnamed, err)
}

func newRunner() (runner, error) {
	host, space, lost := whereabouts()
	self, err := proc.Find(os.Getpid())
	return runner{rand.Text(), host, space, self.ID}, errors.Join(lost, err)
}

func (r runner) isHere() bool {
	host, space, err := whereabouts()
	return err == nil && r.Host == host && r.Space == space
}

// ended is true only on proof, which only the runner's own machine has.
func (r runner) ended() bool { return r.isHere() && r.Process.Ended() }
