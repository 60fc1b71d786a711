package doctor

import (
	"fmt"
	"os"
	"strings"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/node/agent"
	"halyard.example/kedge/internal/node/fabric"
)

const networkCheck = "network"

// network makes the agent's choice of an interface for copies.
func (c Config) network() Finding {
	host, _ := os.Hostname() // without one, no link is the host's
	links, err := fabric.Choose(c.Network, host)
	if err != nil {
		return fail(networkCheck, err.Error(), "give doctor and the agents a --network that every node has, or none")
	}
	if own := fabric.OfHost(host); c.Network == "" && own.Name != "" {
		links = append(links, own)
	}
	if len(links) == 0 {
		return ok(networkCheck, "copies go to the host name %s", host)
	}
	return c.judgeNetwork(links)
}

// judgeNetwork takes the links in the order in which peers try them.
func (c Config) judgeNetwork(links []fabric.Link) Finding {
	best := links[0]
	f := ok(networkCheck, "copies use %s (%v)", best.Name, best.IP)
	if best.Bits > 0 {
		f.Detail += fmt.Sprintf(" at %g Gbit/s", float64(best.Bits)/1e9)
	}
	if ms := health.LeftMs(c.State, best.Bits/8); ms > 0 {
		f.Detail += fmt.Sprintf(": %s or more for a node's state", health.Span(ms))
		if interval := agent.Defaults().Interval; ms > interval.Milliseconds() {
			f.Result, f.Fix = Warn, fmt.Sprintf("that is over the default interval of %v: name a faster --network, or give a longer --interval", interval)
		}
	}
	var others []string
	for _, l := range links[1:] {
		if !l.IP.IsLoopback() {
			others = append(others, l.Name)
		}
	}
	if len(others) > 0 {
		f.Detail += "; a peer that cannot reach it tries " + strings.Join(others, ", ")
	}
	return f
}
