package archive

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"halyard.example/kedge/internal/base/rankenv"
)

// launch is what a command knows of the start of the job's script that runs it. `kedge run` names each start.
// Otherwise the script is the nearest process above two commands in a row, whatever launchers lie between.
type launch struct {
	Name    string     `json:"name,omitempty"`    // from `kedge run`, or of the Slurm job
	Lineage []ancestor `json:"lineage,omitempty"` // the command, its parent, and so on
	Script  string     `json:"script,omitempty"`  // the ID of one of them, or "" if the commands have none in common
	Fresh   bool       `json:"fresh,omitempty"`   // the next command is to show which process the script is

	top int // the furthest of them that carries this command, and so is its launcher
}

type ancestor struct {
	ID string `json:"id"` // the process's number and its start time
}

// thisLaunch returns the launch that begins with this command.
func thisLaunch() launch {
	l := launch{Name: rankenv.Launched(), Fresh: true}
	if l.Name != "" {
		return l
	}
	top := 0
	if job := os.Getenv("SLURM_JOB_ID"); job != "" {
		// A node's first process is above every step there, and says nothing of the script.
		l.Name, top = fmt.Sprintf("slurm-%s.%s", job, os.Getenv("SLURM_RESTART_COUNT")), 1
	}
	for pid := os.Getpid(); pid > top; {
		var stat procfs.ProcStat // a process that has gone, or is hidden, is known by its number alone
		if p, err := procfs.NewProc(pid); err == nil {
			stat, _ = p.Stat()
			if args, _ := p.CmdLine(); carries(args, os.Args) {
				l.top = len(l.Lineage)
			}
		}
		l.Lineage = append(l.Lineage, ancestor{fmt.Sprintf("%d.%d", pid, stat.Starttime)})
		pid = stat.PPID
	}
	return l
}

// carries reports whether a process was started to run nothing but this command: its arguments end in
// the command's, or in a line for a shell that holds only that. The shell may fill in any word after the verb.
func carries(args, command []string) bool {
	if slices.Equal(args[max(0, len(args)+1-len(command)):], command[1:]) {
		return true
	} else if len(args) < 2 || args[len(args)-2] != "-c" || len(command) < 3 {
		return false
	}
	line := args[len(args)-1]
	words := strings.Fields(strings.TrimPrefix(line, "exec "))
	return !strings.ContainsAny(line, ";&|\n") && len(words) > 3 && slices.Equal(words[1:3], command[1:3])
}

// kinship is how a save stands to the command before it.
type kinship int

const (
	sameLaunch kinship = iota
	newLaunch          // it begins a launch
	secondSave         // it shows that the save before it began a launch
)

// after returns the launch of a save, which l would be if nothing had come before it.
func (l launch) after(last launch) (launch, kinship) {
	script, depth := l.find(last.Script), last.find(last.Script)
	if l.Name != last.Name || last.Name == "" && last.Lineage == nil || last.Script != "" && script < 0 {
		// A row of saves below launchers looks like a row of launches that each save once. So the new script
		// is taken to have only launchers that carry the command, and no more than the last was seen to have.
		if l.Name == "" && len(l.Lineage) > 1 {
			l.Script, l.Fresh = l.Lineage[min(max(depth, 1), l.top+1, len(l.Lineage)-1)].ID, false
		}
		return l, newLaunch
	}
	common := slices.IndexFunc(l.Lineage, func(a ancestor) bool { return last.find(a.ID) >= 0 })
	l.Script, l.Fresh = last.Script, last.Fresh && common < 0 && l.Name != ""
	switch {
	case common < 0:
	case last.Fresh:
		l.Script = l.Lineage[common].ID
	case script < 0 || common < script:
		// What passed for the script may only have started it. A part of a script looks the same, and costs a pin.
		l.Script = l.Lineage[common].ID
		return l, secondSave
	case depth == 1 && script > 1:
		// The script ran the last command itself, so the process in between may be another script, and no launcher.
		return l, newLaunch
	}
	return l, sameLaunch
}

func (l launch) find(id string) int {
	return slices.IndexFunc(l.Lineage, func(a ancestor) bool { return a.ID == id })
}
