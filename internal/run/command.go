package run

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"halyard.example/kedge/internal/adapt/watched"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/run/reach"
)

// errands are the commands of Kedge's that an operator may give to `kedge run` for the sake of its agents. They are no run of the job.
var errands = strings.Fields("clean doctor drain events export keep list pin recover reset restore-plan rollback show status unpin verify")

func (c *Config) isErrand() bool { return slices.Contains(errands, c.verb) }

// keepToErrand drops the settings that are meant for the model, since a file or the environment gives them to an errand too.
func (c *Config) keepToErrand() {
	c.Watch, c.FallBack, c.HangAfter, c.Sizes = watched.Patterns{}, 0, 0, nil
	c.Clean, c.Requeue, c.Chain, c.TakeOver = c.Clean && slices.Contains(c.Typed, "clean"), false, false, false
	c.Successors, c.ChainAhead, c.KeeperJob, c.Shrink = 0, 0, KeeperJob{}, shrinkNever
	if c.AsKeepers {
		c.Spares, c.Ranks, c.Launcher, c.SameNodes = 0, 0, false, false
	}
}

// keepAsTheJob gives an errand's agents the --keep that the job's had, or they would delete its saved checkpoints. --agent overrides it.
func (c *Config) keepAsTheJob(ctx context.Context) error {
	entry, err := lastEntry(ctx, c.Store)
	if entry.GetKeep() > 0 {
		c.AgentFlags = append([]string{fmt.Sprint("--keep=", entry.Keep)}, c.AgentFlags...)
	}
	if err != nil && !reach.StoreAnswers(ctx, c.Store) { // the errand may be the one that mends the log
		return fmt.Errorf("%w: %w", errStoreSilent, err)
	}
	return nil
}

// ownVerb returns the verb of a command that is Kedge itself, or that of the last of a shell's errands if it has no other commands. Otherwise it is empty.
func (c *Config) ownVerb() (verb string) {
	if launched := mpi.Launched(c.Command); launched != nil {
		return c.verbOf(launched)
	}
	for _, command := range inlineCommands(c.Command) {
		if verb = c.verbOf(command); !slices.Contains(errands, verb) {
			return ""
		}
	}
	return cmp.Or(verb, c.verbOf(c.Command))
}

func (c *Config) verbOf(command []string) string {
	for i := 1; i < len(command) && filepath.Base(command[0]) == filepath.Base(c.Kedge); i++ {
		if !strings.HasPrefix(command[i], "-") {
			return command[i]
		} else if !strings.Contains(command[i], "=") {
			i++ // the flag's value
		}
	}
	return ""
}

// inlineCommands returns the words of each command in the text of an `sh -c`. It ignores quotes.
func inlineCommands(command []string) (all [][]string) {
	c := slices.IndexFunc(command, inlineOption.MatchString)
	if c < 1 || c+1 == len(command) || !shellCall.MatchString(command[0]+" ") || !strings.HasPrefix(command[1], "-") {
		return nil
	}
	for text := range strings.FieldsFuncSeq(strings.NewReplacer(">&", ">", "&>", ">").Replace(command[c+1]), func(r rune) bool { return strings.ContainsRune(";&|\n", r) }) {
		if words := strings.Fields(text); len(words) > 0 {
			all = append(all, words)
		}
	}
	return all
}

const anyShell = `\A(#! *)?(\S*/)?(env +(-S *)?)?(ba|da|k|z|t?c)?sh`

var (
	shellCall    = regexp.MustCompile(anyShell + `\s`)
	inlineOption = regexp.MustCompile(`^-[a-z]*c[a-z]*$`)
	// errexit matches -e among a shell's own options, or those of its command set.
	errexit   = regexp.MustCompile(`(` + anyShell + `|(?m:^|[;&] *)[ \t]*set)( +[-+]\w*o +\w+| +[-+]+\w+)* +(-[a-zA-Z]*e|-\w*o +errexit)`)
	noErrexit = regexp.MustCompile(`\bset +\+([a-zA-Z]*e|o +errexit)`)
	pipe      = regexp.MustCompile(`(?m)^[^#\n]*[^|#\n]\|[^|]`)
)

// hidesFailures reports whether a command is a shell script that may go on after a program of its own has failed.
func hidesFailures(command []string) bool {
	if all := inlineCommands(command); len(all) > 0 && len(all[len(all)-1]) > 1 && all[len(all)-1][0] == "exec" && !slices.ContainsFunc(all[:len(all)-1], mayRunModel) {
		return hidesFailures(all[len(all)-1][1:])
	}
	text := strings.Join(command, " ") + "\n"
	if shellCall.MatchString(text) {
		for _, word := range command[1:] {
			text += word + "\n" + headOf(word) + "\n"
		}
	} else {
		path, _ := exec.LookPath(command[0]) // it has been found before
		text = headOf(path)
	}
	return shellCall.MatchString(text) && (!errexit.MatchString(text) || noErrexit.MatchString(text) || pipe.MatchString(text) && !strings.Contains(text, "pipefail"))
}

// mayRunModel is false for a shell's command that only prepares for the next.
func mayRunModel(command []string) bool {
	return !slices.Contains(strings.Fields("cd export ulimit umask module source ."), command[0])
}

// headOf returns the beginning of a regular file, or "".
func headOf(path string) string {
	const most = 64 << 10
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	f, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer f.Close()
	text, _ := io.ReadAll(io.LimitReader(f, most)) // what has been read will do
	return string(text)
}
