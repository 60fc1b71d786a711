package run

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/run/script"
)

// ranksMustStay reports whether a script's order has to yield. Only restart files move with their slots, so outputs on the
// nodes need their ranks to stay. That is safe once the script has shown that its steps take the hosts as they are listed.
func (s *site) ranksMustStay() bool {
	shown := s.localOutputs.Load() && script.HasNote(s.scratch, script.ListFollowed) || s.stayed != 0 && s.stayed == s.scriptID()
	return shown && !script.HasNote(s.scratch, script.ListIgnored)
}

// stayingScript passes ranksMustStay on to the next `kedge run`, if that has the same outputs and allocation. It is 0 if they need not.
// Its script may be another, since keepOrder refuses a step that would sort the hosts.
func (s *site) stayingScript() uint64 {
	if !s.ranksMustStay() {
		return 0
	}
	return s.scriptID()
}

func (s *site) scriptID() uint64 {
	return xxh3.HashString(fmt.Sprintf("%q %q", os.Getenv("SLURM_JOB_ID"), s.Watch.Output))
}

// takeRefusal reports, once, that a step was refused. A script may hide its status.
func (s *site) takeRefusal() bool {
	return s.scratch != "" && os.Remove(filepath.Join(s.scratch, script.StepRefused)) == nil
}
