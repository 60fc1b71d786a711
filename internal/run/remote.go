package run

import (
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/store"
)

// tethered is a command that ends when rope, its standard input, is closed. Neither ssh nor srun
// passes on a signal as it is, but both pass on the end of input, also when this process is killed.
type tethered struct {
	*exec.Cmd
	rope  io.WriteCloser
	hosts []string
	step  *slurm.Tracker // of the job, if the command is an srun
}

// remote returns a command that runs a shell script with the arguments argv on host,
// in this working directory and with this process's settings.
func (c *Config) remote(host, script string, argv []string) (*exec.Cmd, error) {
	dir, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	// As with ssh, the command is one word, which the host's shell reads.
	line := quote(slices.Concat([]string{"sh", "-c", `cd "$0" || exit; ` + exportScript(os.Environ()) + script, dir}, argv)...)
	return exec.Command(c.Shell[0], slices.Concat(c.Shell[1:], []string{host, line})...), nil
}

// unquotable takes out of the quotes what sh or csh would still read there.
var unquotable = strings.NewReplacer(`'`, `'\''`, `!`, `'\!'`)

// quote puts every word in single quotes, since shells differ in what a bare one may hold.
func quote(words ...string) string {
	quoted := make([]string, len(words))
	for i, word := range words {
		quoted[i] = "'" + unquotable.Replace(word) + "'"
	}
	return strings.Join(quoted, " ")
}

// hostsOwn matches the agent's settings that describe a node, and that a host may well set for itself.
var hostsOwn = regexp.MustCompile(`^KEDGE_(AGENT_)?(DIR|DISKLESS|DOMAIN|MEMORY|DISK|SOCKET|NETWORK|LISTEN|ADVERTISE)$`)

// shellName matches the names that a shell can export.
var shellName = regexp.MustCompile(`^\w+$`)

// exportScript returns shell commands that set env's settings on a host. Anyone there can read a command line, so the secret stays out.
func exportScript(env []string) string {
	var script strings.Builder
	for _, v := range process.Settings(env) {
		name := process.NameOf(v)
		if store.IsSecret(name) || !shellName.MatchString(name) {
			continue
		} else if hostsOwn.MatchString(name) {
			short := strings.TrimPrefix(strings.TrimPrefix(name, "KEDGE_"), "AGENT_")
			own := "$KEDGE_AGENT_" + short
			if short != "DIR" { // KEDGE_DIR is where Kedge is installed
				own += "$KEDGE_" + short
			}
			script.WriteString(`[ -n "` + own + `" ] || `)
		}
		script.WriteString("export " + quote(v) + "; ")
	}
	return script.String()
}
