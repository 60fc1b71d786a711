// Package config fills the flags that a command line leaves out: from the
// environment first, and then from a file.
//
// One flag name means different things to different commands: --dir is a node's
// disk, a local cluster or a store. So a setting names its command, as in
// KEDGE_LOCAL_DIR or a [local] section. One that names none is the agent's, but
// for store, which every command shares.
package config

import (
	"cmp"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

const (
	fileFlag       = "config"
	fileVariable   = "KEDGE_CONFIG"
	sharedFlag     = "store"
	defaultCommand = "agent"
	// checkCommand judges the agent's settings, so it reads them too.
	checkCommand = "doctor"
)

var (
	// Consent to destroy something is given each time, never left lying around.
	commandLineOnly = []string{"yes", "force", "wipe", "as-is", "helper", "help", "version", fileFlag}
	// These need their command's name in a variable. Environment modules, for one,
	// set KEDGE_DIR to where a package is installed.
	tooGeneric = []string{"dir", "name", "host", "job", "run", "rank", "size"}
)

// setting is a flag's value, and where the user can find it.
type setting struct{ value, origin string }

// key is a flag of the commands under scope, such as "local up". The scope may be empty.
type key struct{ scope, flag string }

// Attach gives root the flag --config, and every command under it its settings.
func Attach(root *cobra.Command) {
	path := root.PersistentFlags().String(fileFlag, "", "a file of settings for flags that are left out (default $"+fileVariable+")")
	cobra.EnableTraverseRunHooks = true
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.DisableFlagParsing { // it has no flags, and passes its environment on to another program
			return nil
		}
		return apply(cmd, cmp.Or(*path, os.Getenv(fileVariable)))
	}
}

// apply returns the first error. It still sets all that it can, since a command may have to tell of that error.
func apply(cmd *cobra.Command, path string) (first error) {
	var file map[key]setting
	if path != "" {
		path, err := vfs.Abs(path)
		if err != nil {
			return err
		}
		file, first = readFile(path, cmd.Root())
		// The agents that this command starts read the same file.
		if err := os.Setenv(fileVariable, path); err != nil {
			return err
		}
	}
	for _, flag := range flagsOf(cmd) {
		if flag.Changed || slices.Contains(commandLineOnly, flag.Name) {
			continue
		}
		s, found := lookUp(keysOf(cmd, flag.Name), file)
		if !found {
			continue
		}
		if flag.Value.Type() == "bool" {
			s.value = cmp.Or(switchWords[strings.ToLower(s.value)], s.value)
		}
		if err := cmd.Flags().Set(flag.Name, s.value); err != nil {
			first = cmp.Or[error](first, errcode.New(errcode.Invalid, "%s: %w; see `%s --help`", s.origin, err, cmd.CommandPath()))
		}
	}
	return first
}

var switchWords = map[string]string{"yes": "true", "on": "true", "no": "false", "off": "false"}

func lookUp(keys []key, file map[key]setting) (setting, bool) {
	for _, k := range keys {
		name := k.variable()
		if value := strings.TrimSpace(os.Getenv(name)); value != "" && (k.scope != "" || !slices.Contains(tooGeneric, k.flag)) {
			return setting{value, name}, true
		}
	}
	for _, k := range keys {
		if s, found := file[k]; found {
			return s, true
		}
	}
	return setting{}, false
}

// keysOf lists the keys that can set a command's flag, the most specific first.
func keysOf(cmd *cobra.Command, flag string) []key {
	var keys []key
	for c := cmd; c.HasParent(); c = c.Parent() {
		keys = append(keys, key{scopeOf(c), flag})
	}
	scope := scopeOf(cmd)
	if agent, _, _ := cmd.Root().Find([]string{defaultCommand}); scope == checkCommand && agent.Flags().Lookup(flag) != nil {
		return append(keys, keysOf(agent, flag)...)
	}
	if flag == sharedFlag || scope == defaultCommand {
		keys = append(keys, key{"", flag})
	}
	return keys
}

func (k key) variable() string {
	return strings.ToUpper(strings.ReplaceAll(strings.Join(strings.Fields("kedge "+k.scope+" "+k.flag), "_"), "-", "_"))
}

func scopeOf(cmd *cobra.Command) string {
	return strings.Join(strings.Fields(cmd.CommandPath())[1:], " ")
}

func flagsOf(cmd *cobra.Command) []*pflag.Flag {
	var flags []*pflag.Flag
	add := func(flag *pflag.Flag) { flags = append(flags, flag) }
	cmd.LocalFlags().VisitAll(add)
	cmd.InheritedFlags().VisitAll(add)
	return flags
}

// allKeys lists every key that sets a flag of cmd or of a command under it.
func allKeys(cmd *cobra.Command) []key {
	var keys []key
	for _, flag := range flagsOf(cmd) {
		keys = append(keys, keysOf(cmd, flag.Name)...)
	}
	for _, child := range cmd.Commands() {
		keys = append(keys, allKeys(child)...)
	}
	return keys
}
