package slurm

import (
	"cmp"
	"slices"
	"strings"

	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/store"
)

// exportList returns a list for srun's --export that has env's settings as well, or "" if the given one needs no change.
func exportList(given string, env []string) string {
	items := strings.Split(given, ",")
	if given == "" || slices.ContainsFunc(items, func(item string) bool { return strings.EqualFold(item, "ALL") }) {
		return ""
	}
	items = slices.DeleteFunc(items, func(item string) bool { return strings.EqualFold(item, "NONE") || strings.EqualFold(item, "NIL") })
	// sbatch hands on its own list, with the values. A secret goes by its name alone, and srun takes it from the environment.
	items = slices.DeleteFunc(items, func(item string) bool { return store.IsSecret(process.NameOf(item)) && slices.Contains(env, item) })
	for _, v := range process.Settings(env) {
		if !slices.ContainsFunc(items, func(item string) bool { return process.NameOf(item) == process.NameOf(v) }) {
			items = append(items, process.NameOf(v))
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

// Exporting returns arguments with which an srun that has env passes its settings to the tasks.
func Exporting(args, env []string) []string {
	all, given := mpi.Srun.Programs(args), exportDefault(env)
	for i, p := range all {
		own, bare := p.Cut("--export")
		given = cmp.Or(own, given) // a program's option holds for the later ones too
		if list := exportList(given, env); list != "" {
			all[i].Options = append([]string{"--export=" + list}, bare.Options...)
		}
	}
	return mpi.Arguments(all)
}

// ExportEnv does the same for an srun that Kedge does not see, as one that a script names by its path.
func ExportEnv(env []string) []string {
	if list := exportList(exportDefault(env), env); list != "" {
		return []string{"SLURM_EXPORT_ENV=" + list, "SRUN_EXPORT_ENV=" + list}
	}
	return nil
}
