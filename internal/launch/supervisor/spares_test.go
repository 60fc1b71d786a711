package supervisor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

func TestOnlyAScriptThatSavesFilesIsRelaunchedForASpare(t *testing.T) {
	for name, job := range map[string]struct {
		script, watched, commands bool
		launches                  int
	}{
		"a watched script":        {script: true, watched: true, launches: 2},
		"a script of commands":    {script: true, commands: true, launches: 2},
		"a script of the library": {script: true, launches: 1},
		"a watched launcher":      {watched: true, launches: 1},
		"a launcher of commands":  {commands: true, launches: 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4, Config{Spares: 1, Watched: job.watched})
			w.layout.Scripted, w.layout.Scheduled = job.script, true
			if job.commands {
				w.state.Run.Id = rankenv.CommandPrefix + "1"
			}
			w.save(1)
			spare := facts.ByName(w.state)[w.plan.Idle[0].Name]
			spare.Up, spare.DownForMs = false, missedFor.Milliseconds()
			w.step(nil)
			w.step(nil)
			require.Equal(t, job.launches, w.plan.Number)
			require.Equal(t, job.launches > 1, w.plan.Idle[0].Absent)
			spare.Up = true
			w.step(nil)
			if job.commands {
				w.state.Run.Id = rankenv.CommandPrefix + "2"
			}
			spare.Up = false
			w.step(nil)
			require.Equal(t, 2*job.launches-1, w.plan.Number, "it had returned")
			require.Zero(t, w.crashes)
		})
	}
}

func TestASaveThatLacksASparesAnswerEndsTheLaunch(t *testing.T) {
	w := newWorld(t, 4, Config{Spares: 1})
	w.layout.Scripted, w.layout.Scheduled = true, true
	w.state.Nodes[0].Misfit = &pb.Misfit{Run: rankenv.DoubtfulPrefix + "1", Reason: "no answer"}
	w.step(nil)
	w.pass(2 * waits.BlameWait)
	w.step(nil)
	require.Equal(t, 2, w.plan.Number)
	require.True(t, w.plan.RollCall)
}

func TestANodeThatTheLeaderNeverHeardFromCanBeAsked(t *testing.T) {
	w := newWorld(t, 4, Config{Spares: 1})
	spare := facts.ByName(w.state)[w.plan.Idle[0].Name]
	spare.Up, spare.Hello = false, &pb.Hello{Name: spare.Hello.Name}
	require.Equal(t, spare.Hello.Name, w.layout.idle(w.state)[0].Host)
}
