package console

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/plainjson"
)

// cursor is the last event printed. Events are in the commit log, so every
// leader of an epoch gives an event the same serial.
type cursor struct {
	epoch, serial uint64
	nonces        []uint64 // of the epochs followed so far, since a backup that is put back can take their numbers back
}

// stale reports whether s is of an epoch before the cursor's.
func (c *cursor) stale(s *pb.Status) bool {
	if i := slices.Index(c.nonces, s.EpochNonce); len(c.nonces) > 0 {
		return i >= 0 && i < len(c.nonces)-1
	}
	return s.Epoch < c.epoch
}

func parseCursor(text string) (cursor, error) {
	if text == "" {
		return cursor{}, nil
	}
	left, right, _ := strings.Cut(strings.TrimSpace(text), ":")
	epoch, errLeft := strconv.ParseUint(left, 10, 64)
	serial, errRight := strconv.ParseUint(right, 10, 64)
	if errLeft != nil || errRight != nil {
		return cursor{}, errcode.New(errcode.Invalid, "--after %q: give the epoch and serial of the last event that you have, as in 3:1207", text)
	}
	return cursor{epoch: epoch, serial: serial}, nil
}

// advance returns the events of s that are new. If some may have been missed,
// the first is a gap, numbered so that it is a valid cursor itself.
func (c *cursor) advance(s *pb.Status) []*pb.Event {
	if c.stale(s) || len(s.Events) == 0 {
		return nil
	}
	var fresh []*pb.Event
	gap := &pb.Event{Kind: "gap", Serial: s.EventsAfter, UnixMs: s.Events[0].UnixMs}
	unseen := s.EpochNonce != 0 && !slices.Contains(c.nonces, s.EpochNonce)
	if unseen {
		c.nonces = append(c.nonces, s.EpochNonce)
	}
	if s.Epoch > c.epoch || unseen && len(c.nonces) > 1 {
		if c.epoch != 0 {
			gap.Detail = fmt.Sprintf("epoch %d has ended, and any events after its serial %d went with it", c.epoch, c.serial)
			fresh = append(fresh, gap)
		}
		c.epoch, c.serial = s.Epoch, 0
	} else if c.serial < s.EventsAfter {
		gap.Detail = fmt.Sprintf("the leader no longer keeps the events just after serial %d", c.serial)
		fresh = append(fresh, gap)
	}
	for _, e := range s.Events {
		if e.Serial > c.serial {
			fresh, c.serial = append(fresh, e), e.Serial
		}
	}
	return fresh
}

// Events prints the events that the leader keeps, from the one that follows
// after. With follow it goes on until ctx ends, through any outage.
func (c *Console) Events(ctx context.Context, after string, follow bool) error {
	at, err := parseCursor(after)
	if err != nil {
		return err
	}
	c.JSON = c.JSON || !isTerminal(c.Out)
	for told := false; ; {
		s, err := c.Look(ctx, true)
		if err == nil && at.stale(s) {
			err = errcode.New(errcode.Invalid, "the leader is in epoch %d, before epoch %d; check --after and --store", s.Epoch, at.epoch)
		}
		switch {
		case err == nil:
			for _, e := range at.advance(s) {
				if err := c.printEvent(s.Epoch, e); err != nil {
					return err
				}
			}
		case follow && !told && ctx.Err() == nil:
			c.remark("%v; still trying", err)
		}
		if told = err != nil; !follow {
			return err
		}
		if !rpc.Sleep(ctx, followEvery+time.Duration(len(s.GetNodes()))*followPerNode) {
			return nil
		}
	}
}

func (c *Console) printEvent(epoch uint64, e *pb.Event) error {
	at := time.UnixMilli(e.UnixMs)
	object := plainjson.Object(e)
	object["epoch"], object["time"] = epoch, at.UTC().Format("2006-01-02T15:04:05.000Z")
	return c.print(object, line("%s  %-14s%s", at.Format(time.DateTime), e.Kind,
		suffix(e.Id != 0, " %d", e.Id)+suffix(e.Step != 0, " step %d", e.Step)+
			suffix(e.TookMs != 0, " in %s", health.Span(e.TookMs))+suffix(e.PauseUs != 0, ", pause %v", time.Duration(e.PauseUs)*time.Microsecond)+
			suffix(e.Tiers != nil, ", %s", describeTiers(e.Tiers))+
			suffix(e.Cause != "", " (%s)", e.Cause)+suffix(e.Node != "" && !strings.Contains(e.Detail, e.Node), " %s:", e.Node)+suffix(e.Detail != "", " %s", e.Detail)))
}
