package main

import (
	"strings"

	"github.com/spf13/pflag"

	"halyard.example/kedge/internal/adapt/formats"
	"halyard.example/kedge/internal/adapt/watched"
)

// addWatchFlags adds those that describe an unchanged program's sets, for `kedge run` and `kedge rehearse`.
func addWatchFlags(f *pflag.FlagSet, p *watched.Patterns) {
	f.StringArrayVar(&p.Restart, "watch", nil, "save the restart files that COMMAND writes, such as 'restart.{step}' or 'processor{rank}/{time}'; give one for each part of a set")
	f.StringVar(&p.Checker, "check", "", "what a whole watched set is like, needed with --start-from none: the bytes of all its files, a format ("+
		strings.Join(formats.Names(), ", ")+`), or a shell command that succeeds if a rank's files, "$@", are whole`)
	f.StringVar(&p.Done, "done", "", "a file that appears once a watched set is finished, such as 'done.{step}', or the set itself if it is renamed into place")
	f.StringVar(&p.StartFrom, "start-from", "", "needed while a watched job has no checkpoint: the `label` of the set that it starts from, or none")
	f.BoolVar(&p.Prune, "prune", false, "delete the job's watched sets that are older than its last checkpoint")
}
