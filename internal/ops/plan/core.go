package plan

import (
	"errors"
	"fmt"
	"slices"
)

// AgentCore says which core a node's agent has to itself. It is the value of a flag.
type AgentCore string

const (
	// CheaperCore stands for NoCore or FreeCore, whichever Prices favours.
	CheaperCore AgentCore = "cheaper"
	// NoCore is a full node.
	NoCore AgentCore = "none"
	// FreeCore is one that the job gives up, so it counts as lost.
	FreeCore AgentCore = "free"
	// SpareCore is one that no rank could use anyway.
	SpareCore AgentCore = "spare"
)

// Type implements pflag.Value.
func (AgentCore) Type() string { return "cheaper|none|free|spare" }

func (a AgentCore) String() string { return string(a) }

// Set implements pflag.Value.
func (a *AgentCore) Set(text string) error {
	if !slices.Contains([]AgentCore{CheaperCore, NoCore, FreeCore, SpareCore}, AgentCore(text)) {
		return errors.New("give cheaper, none, free or spare")
	}
	*a = AgentCore(text)
	return nil
}

func (c Config) hasCore() bool {
	return c.Node != nil && (c.AgentCore == FreeCore || c.AgentCore == SpareCore)
}

// coreShare is the share of the job's cores that it gives up.
func (c Config) coreShare() float64 {
	if c.AgentCore != FreeCore {
		return 0
	}
	return 1 / float64(c.cores())
}

func (c Config) cores() int {
	if c.Node == nil {
		return c.Cores
	}
	return c.Node.Cores
}

// Prices is the part of runtime lost that depends on where the agents work, in percent: the cost of the
// checkpoints, the work that failures undo while one is being saved, and the core that the job gives up.
type Prices struct {
	FullNode float64 `json:"full_node"`
	FreeCore float64 `json:"free_core"`
	Core     float64 `json:"core_itself"` // of FreeCore
}

// Prices needs c.Node.
func (c Config) Prices() Prices {
	price := func(core AgentCore) float64 {
		c.AgentCore = core
		stretch := (1 + c.cost().total()/c.Interval.Seconds()) * (1 + c.saveTime()*c.failureRate())
		return 100 * (1 - (1-c.coreShare())/stretch)
	}
	return Prices{price(NoCore), price(FreeCore), 100 / float64(c.Node.Cores)}
}

func (p Prices) cheaper() AgentCore {
	if p.FreeCore < p.FullNode {
		return FreeCore
	}
	return NoCore
}

func (p Prices) String() string {
	return fmt.Sprintf("a free core costs %.2f%%, of which the core itself is %.2f%%; a full node costs %.2f%%", p.FreeCore, p.Core, p.FullNode)
}
