package launch

import (
	"io"
	"os"
	"os/exec"
	"slices"

	"github.com/kballard/go-shellquote"
)

// tethered is a command that ends when rope, its standard input, is closed. Neither ssh nor srun
// passes on a signal as it is, but both pass on the end of input, also when this process is killed.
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
