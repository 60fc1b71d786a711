package campaign

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kballard/go-shellquote"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/launch/supervisor"
)

// system is a way to run the job.
type system interface {
	// prepare builds the model, and makes its place in the store.
	prepare(ctx context.Context) error
	// run is the job's script. It returns an error if the job has failed, and does not ask for another allocation.
	run(ctx context.Context, j *job) error
}

// spec is a system as the user writes it: KIND[:PREFIX].
type spec struct{ kind, prefix string }

// headers has the kinds, each with the header that shows where its library is installed.
var headers = map[string]string{"kedge": "kedge_mpi.h", "kedge+keepers": "kedge_mpi.h", "files": "", "scr": "scr.h", "scr+xor": "scr.h"}

func parseSpec(text string) (s spec, err error) {
	s.kind, s.prefix, _ = strings.Cut(text, ":")
	header, known := headers[s.kind]
	if !known {
		return s, invalid("%q is no system; they are kedge, kedge:PREFIX, kedge+keepers, files, scr:PREFIX and scr+xor:PREFIX", text)
	} else if header == "" {
		return s, nil
	}
	if strings.HasPrefix(s.kind, "kedge") && s.prefix == "" {
		self, err := os.Executable()
		if err != nil {
			return s, err
		}
		s.prefix = filepath.Dir(filepath.Dir(self))
	}
	if _, err := os.Stat(filepath.Join(s.prefix, "include", header)); err != nil {
		return s, invalid("%v; say where it is installed, as in %s:/opt/prefix", err, s.kind)
	}
	s.prefix, err = vfs.Abs(s.prefix)
	return s, err
}

func (t *trial) systemOf(s spec) system {
	switch s.kind {
	case "kedge", "kedge+keepers":
		return kedge{t, s.prefix, s.kind == "kedge+keepers"}
	case "files":
		return files{t}
	case "scr+xor":
		return scr{t, s.prefix, "XOR"}
	}
	return scr{t, s.prefix, "PARTNER"}
}

// mpirun is the command that every system launches.
func (t *trial) mpirun(backend string, j *job, options ...string) []string {
	return slices.Concat([]string{"mpirun", "-n", fmt.Sprint(t.Nodes)}, options, []string{t.path("bin", backend+"-model")}, j.model)
}

func (t *trial) runLogged(cmd *exec.Cmd) error {
	cmd.Stdout, cmd.Stderr = t.log, t.log
	return cmd.Run()
}

// unbroken has no library, and is not relaunched.
type unbroken struct{ *trial }

func (u unbroken) prepare(ctx context.Context) error { return u.buildModel(ctx, "none", "", "") }

func (u unbroken) run(ctx context.Context, j *job) error {
	return u.runLogged(j.command(ctx, u.mpirun("none", j, "--host", strings.Join(names(j.nodes[:j.working]), ","))...))
}

// kedge is one `kedge run` for each allocation, with the flags that every release has. One that can shrink its allocation does.
type kedge struct {
	*trial
	prefix    string
	smallJobs bool // the site lets a small job of keepers run beside the large one
}

func (k kedge) program() string { return filepath.Join(k.prefix, "bin", "kedge") }

func (k kedge) prepare(ctx context.Context) error {
	made := os.Mkdir(k.store(), 0o700)
	if exec.CommandContext(ctx, k.program(), "init", "--help").Run() == nil { // the first release has no such command
		made = complete(exec.CommandContext(ctx, k.program(), "init", k.store()))
	}
	var options []string
	if header, _ := os.ReadFile(filepath.Join(k.prefix, "include", "kedge.h")); bytes.Contains(header, []byte("kedge_setting_up")) {
		options = []string{"-DREMEMBERS_SET_UP"}
	}
	return errors.Join(made, k.buildModel(ctx, "kedge", k.prefix, ":libkedge.a", options...))
}

func (k kedge) run(ctx context.Context, j *job) error {
	args := []string{"--spares", fmt.Sprint(len(j.nodes) - j.working)}
	// Under Slurm that is the default, but on this scale no drain is long enough to repay the calls.
	if help, _ := exec.CommandContext(ctx, k.program(), "run", "--help").Output(); bytes.Contains(help, []byte("--shrink")) {
		args = append(args, "--shrink", fmt.Sprint(k.keeperCount()))
	}
	return k.kedgeRun(ctx, j, slices.Concat(args, k.RunArgs, []string{"--"}, k.mpirun("kedge", j))...)
}

// kedgeRun runs `kedge run` on a job's nodes, with some more arguments.
func (k kedge) kedgeRun(ctx context.Context, j *job, more ...string) error {
	var topology strings.Builder
	for _, n := range j.nodes {
		fmt.Fprintf(&topology, "%s row%d/rack%d\n", n.name, n.row(), n.rack)
	}
	racks := k.path("racks-" + j.nodes[0].name)
	if err := os.WriteFile(racks, []byte(topology.String()), 0o600); err != nil {
		return err
	}
	agent := []string{"--topology", racks, "--socket", k.path("memory", "socket"), "--interval", k.interval().String()}
	if k.schedule.Diskless {
		agent = append(agent, "--diskless")
	} else {
		agent = append(agent, "--dir", k.path("local", "kedge"))
	}
	args := []string{
		k.program(), "run", "--store", k.store(), "--hosts", strings.Join(names(j.nodes), ","), "--shell", "campaign-ssh",
		"--deadline", time.Until(j.deadline).Round(time.Millisecond).String(), "--agent", shellquote.Join(agent...), "--agent-log", k.recordPath("agents.log"),
	}
	if k.schedule.has(TooMany) { // the default would outlast the allocation
		args = append(args, "--node-wait", k.site.NodeWait.String())
	}
	output, input, err := os.Pipe()
	if err != nil {
		return err
	}
	defer output.Close()
	cmd := j.command(ctx, append(args, more...)...)
	cmd.Env = append(cmd.Env, "KEDGE_SNAPSHOT=copy") // few sites allow copy-on-write
	cmd.Stdout, cmd.Stderr = input, input
	if err := errors.Join(cmd.Start(), input.Close()); err != nil {
		return err
	}
	followed := make(chan error, 1)
	go func() { followed <- k.followLog(j, output) }()
	defer context.AfterFunc(j.warned, func() { _ = cmd.Process.Signal(syscall.SIGTERM) })()
	if err = cmd.Wait(); cmd.ProcessState.ExitCode() == int(supervisor.Stopped) {
		err = nil
	}
	// A shell to a silent node may keep the pipe open.
	return errors.Join(err, output.SetReadDeadline(time.Now().Add(10*time.Millisecond)), <-followed)
}

// listedPacking returns by how much the newest durable checkpoint has packed, or 0.
func (k kedge) listedPacking(ctx context.Context) (packing float64) {
	out, _ := exec.CommandContext(ctx, k.program(), "list", "--store", k.store(), "--store-only", "--json").Output()
	var listed []struct {
		Bytes  float64 `json:"bytes"`
		Stored float64 `json:"stored_bytes"`
	}
	_ = json.Unmarshal(out, &listed)
	for _, checkpoint := range listed {
		if checkpoint.Stored > 0 {
			packing = checkpoint.Bytes / checkpoint.Stored
		}
	}
	return packing
}

// ownFigures returns what `kedge status` says of the job's runtime, if this release says anything.
func (k kedge) ownFigures(ctx context.Context) json.RawMessage {
	out, _ := exec.CommandContext(ctx, k.program(), "status", "--store", k.store(), "--json").Output() // it fails, as no agent runs
	var status struct{ Runtime json.RawMessage }
	_ = json.Unmarshal(out, &status)
	return status.Runtime
}
