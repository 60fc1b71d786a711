// Package notify runs the user's command when a job needs a person, or has ended. The command can neither hold the job up nor fail it.
package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/waits"
)

// The kinds of Event. Users' commands depend on them.
const (
	Finished    = ending.EventFinished
	GaveUp      = ending.EventGaveUp
	CannotStart = ending.EventCannotStart
	Evicted     = "evicted"
	Stalled     = ending.EventStalled
)

// Event is what the command reads on its standard input.
type Event struct {
	Kind     string    `json:"event"`
	Text     string    `json:"text"`
	Time     time.Time `json:"time"`
	Store    string    `json:"store"`
	Host     string    `json:"host"`
	SlurmJob string    `json:"slurm_job,omitempty"`
	Nodes    []string  `json:"nodes,omitempty"`
	Step     *int64    `json:"step,omitempty"` // of the newest checkpoint
}

// Hook is the user's command. A nil one does nothing.
type Hook struct {
	command, store string
	complain       func(text string)
	limit          time.Duration
	running        sync.WaitGroup
}

// New returns nil for an empty command, which is otherwise for sh. complain hears of each time that it fails.
func New(command, store string, complain func(text string)) *Hook {
	if strings.TrimSpace(command) == "" {
		return nil
	}
	return &Hook{command: command, store: store, complain: complain, limit: waits.NotifyTimeout}
}

// Send does not wait. Each event has a process of its own, so one that hangs keeps no other back.
func (h *Hook) Send(e Event) {
	if h == nil {
		return
	}
	const longest = 8192 // well within what a variable can hold
	e.Text = strings.ToValidUTF8(strings.ReplaceAll(e.Text[:min(len(e.Text), longest)], "\x00", "?"), "?")
	e.Time, e.Store, e.SlurmJob = time.Now(), h.store, os.Getenv("SLURM_JOB_ID")
	e.Host, _ = os.Hostname() // the event is worth having without it
	h.running.Go(func() {
		if err := h.run(e); err != nil {
			h.complain(fmt.Sprintf("the command of --notify has failed for the event %s: %v", e.Kind, err))
		}
	})
}

// run gives the command files in memory for its streams. It may outlive this process, and must hold no pipe of the job's open.
func (h *Hook) run(e Event) error {
	data, err := json.Marshal(e)
	if err != nil {
		return err
	}
	in, err := memoryFile(append(data, '\n'))
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := memoryFile(nil)
	if err != nil {
		return err
	}
	defer out.Close()
	ctx, cancel := context.WithTimeout(context.Background(), h.limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", h.command)
	cmd.Env = append(os.Environ(), "KEDGE_EVENT="+e.Kind, "KEDGE_EVENT_TEXT="+e.Text, "KEDGE_EVENT_NODES="+strings.Join(e.Nodes, ","), "KEDGE_STORE="+e.Store)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = in, out, out, &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	if err := process.StartUnbranded(cmd); err != nil {
		return err
	}
	if err = cmd.Wait(); err == nil {
		return nil
	} else if ctx.Err() != nil {
		return fmt.Errorf("it was ended after %v", h.limit)
	}
	const shown = 500
	said, _ := io.ReadAll(io.NewSectionReader(out, 0, shown)) // it only adds to the message
	return fmt.Errorf("%w: %s", err, bytes.Trim(said, "\x00 \n"))
}

// memoryFile cannot grow much past its text, so a command that prints without end takes no memory from the ranks.
func memoryFile(text []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate("kedge-notify", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "kedge-notify")
	const room = 1 << 20
	if _, err = file.WriteAt(text, 0); err == nil && text == nil {
		if err = file.Truncate(room); err == nil {
			_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_GROW)
		}
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// Close gives the commands a moment, since a scheduler kills whatever outlives a job's script. It then leaves them to run on.
func (h *Hook) Close() {
	if h == nil {
		return
	}
	done := make(chan struct{})
	go func() {
		h.running.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(waits.NotifyGrace):
		h.complain(fmt.Sprintf("the command of --notify is still running after %v, and a scheduler will kill it with the job; have it submit a job for long work", waits.NotifyGrace))
	}
}
