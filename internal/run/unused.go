package run

import (
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// No flag on the command line is dropped in silence. Settings are, since a file or the environment gives them to every command.

// These list what does apply, so that a flag which is added later is reported until someone has thought about it.
var (
	agentFlags  = strings.Fields("agent network agent-log")
	siteFlags   = append(strings.Fields("store dir hosts hostfile shell deadline node-wait ensemble member-nodes ensemble-rate"), agentFlags...)
	errandFlags = append(strings.Fields("spares ranks launcher stop-wait clean"), siteFlags...)
	keeperFlags = append(strings.Fields("as-keepers take-over next-at notify"), siteFlags...)
)

// typedBesides returns the flags on the command line other than some.
func typedBesides(c *Config, names []string) []string {
	return slices.DeleteFunc(slices.Clone(c.Typed), func(name string) bool { return slices.Contains(names, name) })
}

func listFlags(names []string) string { return "--" + strings.Join(names, ", --") }

// checkTyped refuses a command that would not do what its flags ask for.
func checkTyped(c *Config) error {
	if unused := typedBesides(c, keeperFlags); c.AsKeepers && len(unused) > 0 {
		return errcode.New(errcode.Invalid, "keepers run no model, so leave out %s", listFlags(unused))
	} else if c.isErrand() && !c.AsKeepers && c.TakeOver && slices.Contains(c.Typed, "take-over") {
		return errcode.New(errcode.Invalid, "`kedge %s` is no run of the job, so it cannot take that over; "+
			"to drain the job from other nodes, use `kedge run --as-keepers --take-over` with no command", c.verb)
	}
	return nil
}

// sayUnused names the flags that do no harm where they have no effect, as when a model's command line is used for an errand.
func sayUnused(s *site) {
	say := func(unused []string, why string) {
		if len(unused) > 0 {
			s.emit(Event{Kind: "flags", Text: fmt.Sprintf("going on without %s, since %s", listFlags(unused), why)})
		}
	}
	typed := func(names ...string) []string { return typedBesides(s.Config, typedBesides(s.Config, names)) }
	if s.isErrand() && !s.AsKeepers {
		say(typedBesides(s.Config, errandFlags), "`kedge "+s.verb+"` is no run of the job")
	} else {
		if s.Notify == "" {
			say(typed("notify-after"), "there is no --notify")
		}
		if !s.Leg.IsSet() {
			say(typed("first-leg", "last-step"), "there is no --leg")
		}
	}
	if s.agents == nil {
		say(typed(slices.Concat(agentFlags, []string{"take-over"})...), "the job's agents are running already")
	}
}
