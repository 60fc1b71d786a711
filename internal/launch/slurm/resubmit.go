package slurm

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
)

// request is how a chain's first job was submitted. Slurm cannot copy a job, and keeps no exact command line, so
// this is what it shows of the job. The script's own #SBATCH lines give the rest.
type request struct {
	Options []string
	Exclude string
	Args    []string // of the script
	Exact   bool     // those are from its shell, and not from Slurm
}

// shownOptions pairs fields of squeue with options of sbatch.
var shownOptions = [][2]string{
	{"Name", "job-name"}, {"Account", "account"}, {"Partition", "partition"}, {"QOS", "qos"}, {"Reservation", "reservation"}, {"WCKey", "wckey"},
	{"TimeLimit", "time"}, {"MinTime", "time-min"}, {"Feature", "constraint"}, {"Licenses", "licenses"}, {"Network", "network"}, {"Comment", "comment"}, {"Nice", "nice"},
	{"WorkDir", "chdir"}, {"STDIN", "input"}, {"STDOUT", "output"}, {"STDERR", "error"},
}

// exportedOptions does the same for the variables that Slurm gives a job.
var exportedOptions = [][2]string{
	{"JOB_NUM_NODES", "nodes"}, {"NTASKS", "ntasks"}, {"NTASKS_PER_NODE", "ntasks-per-node"}, {"NTASKS_PER_SOCKET", "ntasks-per-socket"},
	{"NTASKS_PER_CORE", "ntasks-per-core"}, {"CPUS_PER_TASK", "cpus-per-task"}, {"THREADS_PER_CORE", "threads-per-core"},
	{"MEM_PER_NODE", "mem"}, {"MEM_PER_CPU", "mem-per-cpu"}, {"GPUS", "gpus"}, {"GPUS_PER_NODE", "gpus-per-node"}, {"GPUS_PER_TASK", "gpus-per-task"},
	{"ARRAY_TASK_ID", "array"},
}

var otherFields = []string{"ExcNodes", "OverSubscribe", "Contiguous", "CoreSpec", "tres-per-node"}

// requestOfArgs returns a request whose options have yet to be asked for. Slurm has shown command.
func requestOfArgs(command string) request {
	if args, known := shellsArgs(); known {
		return request{Args: args, Exact: true}
	}
	return request{Args: scriptArgs(command)}
}

var timeDirective = regexp.MustCompile(`(?m)^#SBATCH\s(?:[^#\n]*\s)?(?:-t|--time[=\s])`)

func (r *request) askOptions(ctx context.Context, p Patience, script, exclusive string) error {
	names := slices.Clone(otherFields)
	for _, o := range shownOptions {
		names = append(names, o[0])
	}
	const separator = "\x1f"
	out, err := p.output(ctx, "squeue", "--local", "--noheader", "--Format="+strings.Join(names, ":"+separator+",")+":"+separator, "--jobs="+jobID())
	values := strings.Split(out, separator)
	if err != nil {
		return err
	} else if len(values) != len(names)+1 {
		return fmt.Errorf("--chain cannot tell this job's options from squeue's answer, %q", out)
	}
	shown := map[string]string{}
	for i, name := range names {
		if value := values[i]; value != "(null)" && value != "N/A" {
			shown[name] = value
		}
	}
	// Slurm shows the time that it has granted a job with --time-min, which the next need not be held to.
	if least := shown["MinTime"]; least == "" || least == "0:00" {
		delete(shown, "MinTime")
	} else if timeDirective.MatchString(script) {
		delete(shown, "TimeLimit")
	}
	shown["Exclusive"] = exclusive // from scontrol, since an older squeue refuses the name
	asked := requestFrom(shown, os.Getenv)
	r.Options, r.Exclude = asked.Options, asked.Exclude
	return nil
}

// shellsArgs returns the script's arguments, unless its shell has become another program.
func shellsArgs() (args []string, known bool) {
	pid, _ := eldest()
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // its environment could be read
	words := strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00")
	script := slices.IndexFunc(words, func(word string) bool { return strings.HasSuffix(word, "/slurm_script") })
	return words[script+1:], script >= 0
}

var gresPrefix = regexp.MustCompile(`(^|,)gres[:/]`)

func requestFrom(shown map[string]string, getenv func(string) string) request {
	r := request{Exclude: shown["ExcNodes"]}
	add := func(option, value string) {
		if value != "" {
			r.Options = append(r.Options, "--"+option+"="+value)
		}
	}
	// Slurm shows the default log with this job's ID filled in.
	for _, log := range []string{"STDOUT", "STDERR"} {
		if shown[log] == shown["WorkDir"]+"/slurm-"+getenv("SLURM_JOB_ID")+".out" {
			delete(shown, log)
		}
	}
	for _, o := range shownOptions {
		add(o[1], shown[o[0]])
	}
	for _, o := range exportedOptions {
		add(o[1], getenv("SLURM_"+o[0]))
	}
	if getenv("SLURM_GPUS_PER_NODE") == "" {
		add("gres", gresPrefix.ReplaceAllString(shown["tres-per-node"], "$1"))
	}
	if threads, are := strings.CutSuffix(shown["CoreSpec"], " Threads"); are {
		add("thread-spec", threads)
	} else {
		add("core-spec", shown["CoreSpec"])
	}
	// Since Slurm 26.05, OverSubscribe is NO for an ordinary job too.
	sharing := map[string]string{"NO": "--exclusive", "USER": "--exclusive=user", "MCS": "--exclusive=mcs", "TOPO": "--exclusive=topo", "YES": "--oversubscribe"}
	flag := sharing[shown["OverSubscribe"]]
	if exclusive := shown["Exclusive"]; exclusive != "" && flag != "--oversubscribe" {
		flag = map[string]string{"NODE": "--exclusive", "USER": "--exclusive=user", "MCS": "--exclusive=mcs", "TOPO": "--exclusive=topo"}[exclusive]
	}
	if flag != "" {
		r.Options = append(r.Options, flag)
	}
	if shown["Contiguous"] == "1" {
		r.Options = append(r.Options, "--contiguous")
	}
	return r
}

// scriptArgs takes the words after the script's path. Slurm joins them with spaces, or leaves them out, so the successor checks what they led to.
func scriptArgs(line string) []string {
	words := strings.Split(line, " ")
	for i := range words {
		if info, err := os.Stat(strings.Join(words[:i+1], " ")); err == nil && !info.IsDir() {
			return words[i+1:]
		}
	}
	return words[1:]
}

// sbatch returns the arguments that submit a script as the successor of a job that runs on nodes. The dependency is met
// at once, and replaces any of the script's own. The two jobs may share a log, but a node can have only one agent.
// The environment has been through the first job's --export already.
func (r request) sbatch(job, nodes, script string) []string {
	own := []string{"--parsable", "--dependency=after:" + job}
	if slices.Contains(r.Options, "--exclusive") { // so Slurm may plan to give it these nodes, once they are free
		nodes = ""
	}
	if excluded := strings.Trim(r.Exclude+","+nodes, ","); excluded != "" {
		own = append(own, "--exclude="+excluded)
	}
	own = append(own, "--export=ALL", "--open-mode=append", "--no-kill", "--requeue", script)
	return slices.Concat(r.Options, own, r.Args)
}
