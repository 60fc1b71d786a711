package run

import (
	"strings"
	"time"
	"unicode"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/format/pb"
)

func hashOfCommand(command []string) uint64 { return xxh3.HashString(strings.Join(command, "\x00")) }

// rhythmsCommand leaves out the digits of a leg's command, since each leg has other dates. A hang at its start would otherwise last until the time limit.
func rhythmsCommand(c *Config) []string {
	if !c.Leg.IsSet() {
		return c.Command
	}
	return strings.FieldsFunc(strings.Join(c.Command, "\x00"), unicode.IsDigit)
}

// inheritedSilence returns 0 if the last run has come to its end, since a script may then have only work of its own left.
func inheritedSilence(last *pb.Rhythm, command []string, unfinished bool) time.Duration {
	if !unfinished || last.GetCommand() != hashOfCommand(command) {
		return 0
	}
	return time.Duration(last.SilenceMs) * time.Millisecond
}

// noteRhythm repeats the latest post if the store's would have the next `kedge run` wait far too briefly, or for ever.
func (p *poster) noteRhythm(command []string, silence time.Duration) {
	if silence == 0 {
		return
	}
	now := &pb.Rhythm{Command: hashOfCommand(command), SilenceMs: silence.Milliseconds()}
	was := p.rhythm.Load()
	if was.GetCommand() == now.Command && now.SilenceMs <= 2*was.SilenceMs && was.SilenceMs <= 2*now.SilenceMs {
		return
	}
	if p.rhythm.Store(now); p.latest.state != "" && p.latest.written == nil {
		p.post(p.latest)
	}
}
