package launch

import (
	"io"
	"os"
	"os/exec"
	"slices"

	"github.com/kballard/go-shellquote"
)

// agentTether is a shell script that runs its arguments, and sends them SIGTERM when
// its standard input ends. Neither ssh nor srun passes on a signal as it is,
// but both pass on the end of input, also when this process is killed.
//
// The shell does not stay to wait: under Slurm 25.05, dash never wakes when its child exits.
const agentTether = `exec 3<&0; ({ read _ <&3; kill -TERM $$; } >/dev/null 2>&1 &); exec "$@" </dev/null 3<&-`

// tethered is a command that ends when rope is closed.
type tethered struct {
	*exec.Cmd
	rope  io.Closer
	hosts []string
}

// remote returns a command that runs a shell script with the arguments argv on host,
// in this working directory and with this process's settings.
func (c *Config) remote(host, script string, argv []string) (*exec.Cmd, error) {
	dir, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	// As with ssh, the command is one word, which the host's shell reads.
	line := shellquote.Join(slices.Concat([]string{"sh", "-c", `cd "$0" || exit; ` + exportScript(os.Environ()) + script, dir}, argv)...)
	return exec.Command(c.Shell[0], slices.Concat(c.Shell[1:], []string{host, line})...), nil
}
