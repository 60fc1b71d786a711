package launch

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/kballard/go-shellquote"

	"halyard.example/kedge/internal/store"
)

// settings returns Kedge's variables in env, and those for a store in a bucket, each with its last value. Every process that `kedge run` starts
// needs them, and each launcher has its own way to pass them on. A rank's place is the launcher's to give.
func settings(env []string) (kept []string) {
	seen := map[string]bool{"KEDGE_RANK": true, "KEDGE_SIZE": true}
	for _, v := range slices.Backward(env) {
		if name := nameOf(v); (strings.HasPrefix(name, "KEDGE_") || store.ReadsVariable(name)) && !seen[name] {
			seen[name], kept = true, append(kept, v)
		}
	}
	slices.Reverse(kept)
	return kept
}

func nameOf(variable string) string {
	name, _, _ := strings.Cut(variable, "=")
	return name
}

// hostsOwn matches the agent's settings that describe a node, and that a host may well set for itself.
var hostsOwn = regexp.MustCompile(`^KEDGE_(AGENT_)?(DIR|DISKLESS|DOMAIN|MEMORY|DISK|SOCKET|NETWORK|LISTEN|ADVERTISE)$`)

// shellName matches the names that a shell can export.
var shellName = regexp.MustCompile(`^\w+$`)

// exportScript returns shell commands that set env's settings on a host. Anyone there can read a command line, so the secret stays out.
func exportScript(env []string) string {
	var script strings.Builder
	for _, v := range settings(env) {
		name := nameOf(v)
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
		script.WriteString("export " + shellquote.Join(v) + "; ")
	}
	return script.String()
}

// exportOptions has Open MPI pass env's settings to ranks on other hosts.
func exportOptions(env []string) (options []string) {
	for _, v := range settings(env) {
		options = append(options, "-x", nameOf(v))
	}
	return options
}

// exportList returns a list for srun's --export that has env's settings as well, or "" if the given one needs no change.
func exportList(given string, env []string) string {
	items := strings.Split(given, ",")
	if given == "" || slices.ContainsFunc(items, func(item string) bool { return strings.EqualFold(item, "ALL") }) {
		return ""
	}
	items = slices.DeleteFunc(items, func(item string) bool { return strings.EqualFold(item, "NONE") || strings.EqualFold(item, "NIL") })
	// sbatch hands on its own list, with the values. A secret goes by its name alone, and srun takes it from the environment.
	items = slices.DeleteFunc(items, func(item string) bool { return store.IsSecret(nameOf(item)) && slices.Contains(env, item) })
	for _, v := range settings(env) {
		if !slices.ContainsFunc(items, func(item string) bool { return nameOf(item) == nameOf(v) }) {
			items = append(items, nameOf(v))
		}
	}
	return strings.Join(items, ",")
}

// exportDefault is what an srun with no --export passes on. sbatch sets it to its own --export.
func exportDefault(env []string) (list string) {
	var slurm, srun string
	for _, v := range env {
		if value, ok := strings.CutPrefix(v, "SLURM_EXPORT_ENV="); ok {
			slurm = value
		} else if value, ok := strings.CutPrefix(v, "SRUN_EXPORT_ENV="); ok {
			srun = value
		}
	}
	return cmp.Or(srun, slurm)
}

// exporting returns arguments with which an srun that has env passes its settings to the tasks.
func exporting(args, env []string) []string {
	all, given := srun.programs(args), exportDefault(env)
	for i, p := range all {
		own, bare := p.cut("--export")
		given = cmp.Or(own, given) // a program's option holds for the later ones too
		if list := exportList(given, env); list != "" {
			all[i].options = append([]string{"--export=" + list}, bare.options...)
		}
	}
	return arguments(all)
}

// exportEnv does the same for an srun that Kedge does not see, as one that a script names by its path.
func exportEnv(env []string) []string {
	if list := exportList(exportDefault(env), env); list != "" {
		return []string{"SLURM_EXPORT_ENV=" + list, "SRUN_EXPORT_ENV=" + list}
	}
	return nil
}
