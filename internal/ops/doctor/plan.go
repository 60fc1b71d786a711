package doctor

import (
	"fmt"
	"runtime"
	"strings"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/ops/plan"
)

const (
	// PlanCheck names the finding whose detail is a command to paste.
	PlanCheck     = "plan"
	freeCoreCheck = "free core"
)

// planRate is a rate of `kedge plan`, and the word for it in its flag.
type planRate struct {
	word string
	rate *int64
}

// planRates gives those of p that doctor measures, by check.
func planRates(p *plan.Config) map[string]planRate {
	return map[string]planRate{
		memoryRateCheck: {"memory", &p.MemoryRate}, packRateCheck: {"pack", &p.Node.PackRate}, saveRateCheck: {"save", &p.Node.SaveRate},
		coreRateCheck: {"core", &p.Node.CoreRate}, interruptCheck: {"interrupt", &p.Node.InterruptRate}, networkRateCheck: {"network", &p.NetworkRate},
		"disk write": {"disk", &p.DiskRate}, diskWorkCheck: {"disk-work", &p.Node.DiskWorkRate}, storeWorkCheck: {"store-work", &p.Node.StoreWorkRate},
	}
}

// priceCore prices a free core against a full node, as the plan would with the measured rates.
func (c Config) priceCore(findings []Finding) Finding {
	if c.State == 0 {
		return ok(freeCoreCheck, "give --state and --nodes, to price one against a full node")
	}
	p := plan.Defaults(runtime.GOMAXPROCS(0))
	p.State, p.Nodes, p.Diskless, p.Copies, p.Compression = c.State, c.Nodes, c.Diskless, max(2, c.job().Copies), max(1, c.Compression)
	rates := planRates(&p)
	for _, f := range findings {
		if r, taken := rates[f.Check]; taken && f.PerSecond > 0 {
			*r.rate = f.PerSecond
		}
	}
	p.Pause = p.CopyTime()
	return ok(freeCoreCheck, "with a checkpoint every %.0f minutes, %v", p.Interval.Minutes(), p.Prices())
}

// planCommand gathers the measured rates as flags of `kedge plan`.
func (c Config) planCommand(findings []Finding, m tier.Memory) Finding {
	command := fmt.Sprint("kedge plan --cores ", runtime.GOMAXPROCS(0))
	if c.State > 0 {
		command += fmt.Sprint(" --state ", c.State)
	}
	if c.Nodes > 1 { // the plan needs two racks
		command += fmt.Sprint(" --nodes ", c.Nodes)
		if c.Nodes <= 32 {
			command += fmt.Sprint(" --rack-size ", c.Nodes/2)
		}
	}
	if c.Diskless {
		command += fmt.Sprint(" --diskless --keep ", c.job().Keep)
		if c.State > 0 && c.job().Mode(c.buffers(m)) != sizing.Never {
			command += fmt.Sprint(" --memory ", c.buffers(m))
		}
	}
	if c.Compression > 1 {
		command += fmt.Sprint(" --compression ", c.Compression)
	}
	rates := planRates(new(plan.Defaults(1)))
	for _, f := range findings {
		if r, taken := rates[f.Check]; taken && f.PerSecond > 0 {
			command += fmt.Sprintf(" --%s-rate %s", r.word, strings.ReplaceAll(units.Rate(f.PerSecond).String(), " ", ""))
		}
	}
	return ok(PlanCheck, "%s", command)
}
