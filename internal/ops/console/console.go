// Package console carries out the operator's commands, and prints their results
// for people or as JSON. Results go to Out; progress and remarks go to Err.
package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// Options are what every command takes.
type Options struct {
	Store string
	JSON  bool
	// Timeout bounds a command, or each look of one that follows the cluster. Zero is no limit.
	Timeout time.Duration

	In       io.Reader
	Out, Err io.Writer
}

// Console is an operator's connection to one job.
type Console struct {
	Options
	client   *operator.Client
	told     atomic.Pointer[pb.Notice] // the last that could be read
	listing  listing
	ended    bool // when the store was opened, its agents were known to have ended
	archived bool // and it was an archive that has never had any
}

// Open opens the store. No cluster need be running.
func Open(ctx context.Context, o Options) (*Console, error) {
	if o.Timeout < 0 {
		return nil, errcode.New(errcode.Invalid, "--timeout %v is negative: give a time such as 30s, or 0 for no limit", o.Timeout)
	}
	client, err := operator.Dial(ctx, o.Store)
	if err != nil {
		return nil, err
	}
	c := &Console{Options: o, client: client}
	glance, cancel := context.WithTimeout(ctx, glanceTimeout)
	defer cancel()
	client.Patience = c.patience(glance)
	if c.archived = isArchive(glance, client.Store()); c.archived {
		c.ended, client.Patience, client.Absence = true, patienceUnused, "the store is an archive, on which no job has run"
	} else if c.ended = agentsEnded(glance, client.Store()); c.ended {
		client.Patience, client.Absence = patienceUnused, "the agents have ended with `kedge run`"
	}
	if o.Timeout > 0 {
		client.Patience = min(client.Patience, o.Timeout)
	}
	return c, nil
}

// Close ends the connection.
func (c *Console) Close() error { return c.client.Close() }

// patience is how long a cluster on this store could be without a leader and still be alive.
func (c *Console) patience(ctx context.Context) time.Duration {
	entry, err := ledger.Read(ctx, c.client.Store())
	if err != nil {
		return patienceBase
	}
	if location, err := c.client.Store().Location(ctx); err == nil && location != entry.Location {
		return patienceUnused
	}
	return patienceBase + time.Duration(len(entry.Roster))*patiencePerNode
}

// limit applies --timeout.
func (c *Console) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.Timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.Timeout)
}

func (c *Console) do(ctx context.Context, command *pb.Command) (*pb.Answer, error) {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	if command.Verb == pb.Command_HALT || command.Verb == pb.Command_RELAUNCH || command.Verb == pb.Command_CLEAN {
		return c.client.Change(ctx, command)
	}
	return c.client.Do(ctx, command)
}

// Look asks the leader for its status, with or without the events.
func (c *Console) Look(ctx context.Context, events bool) (*pb.Status, error) {
	answer, err := c.do(ctx, &pb.Command{Verb: pb.Command_STATUS, Brief: !events})
	return answer.GetStatus(), err
}

// print writes value as one line of JSON, or else text.
func (c *Console) print(value any, text string) error {
	if c.JSON {
		return json.NewEncoder(c.Out).Encode(value)
	}
	_, err := io.WriteString(c.Out, text)
	return err
}

func (c *Console) remark(format string, args ...any) {
	io.WriteString(c.Err, line("kedge: "+format, args...)) //nolint:errcheck // nowhere left to report it
}

// ParseID reads a checkpoint's ID.
func ParseID(text string) (uint64, error) {
	id, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	if err != nil || id == 0 {
		return 0, errcode.New(errcode.Invalid, "%q is not a checkpoint's ID: give a number from the first column of `kedge list`", text)
	}
	return id, nil
}

// timedOut gives an error from the store its code, if the time ran out.
func timedOut(ctx context.Context, err error) error {
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return errcode.New(errcode.Timeout, "%w; give a longer --timeout", err)
	} else if errors.Is(err, context.DeadlineExceeded) {
		return errcode.New(errcode.Timeout, "the store does not answer (%w): mend it, and give the command again", err)
	}
	return err
}

func named(k *pb.CheckpointInfo) string { return fmt.Sprintf("checkpoint %d (step %d)", k.Id, k.Step) }
