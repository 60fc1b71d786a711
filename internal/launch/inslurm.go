package launch

import (
	"context"

	"halyard.example/kedge/internal/launch/slurm"
)

func (c *Config) inSlurm() bool {
	return slurm.Inside() && c.LocalDir == "" && len(c.Hosts) == 0
}

func (s *site) openSlurm(ctx context.Context) (err error) {
	s.slurm, s.shape, err = slurm.Open(ctx, slurm.Request{Launcher: s.launcher, Args: s.Command[1:], Ranks: s.shape.Ranks, Spares: s.Spares,
		Watched: s.watching(), Kedge: s.Kedge, Emit: s.emit})
	if err != nil {
		return err
	}
	s.Spares = len(s.shape.Names) - len(s.shape.Counts)
	return s.openHosts(ctx, s.shape.Names, s.slurm.Name(), s.slurmAgents, s.emit)
}

func (s *site) slurmAgents(hosts, argv []string) (commands []tethered, err error) {
	const named = `exec "$@" --name "$SLURMD_NODENAME" --host "$SLURMD_NODENAME"`
	for _, own := range s.slurm.ByComponent(hosts) {
		cmd := s.slurm.Job().OwnSrun(context.Background(), "kedge-agent", own, append([]string{"sh", "-c", named, "sh"}, argv...)...)
		rope, err := cmd.StdinPipe()
		if err != nil {
			return nil, err
		}
		commands = append(commands, tethered{cmd, rope, own})
	}
	return commands, nil
}
