package dashboard

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/health/healthtest"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/pb"
)

const markup = `<img id="planted" src=x>`

var errNoLeader = errors.New("no leader answers: dial tcp 127.0.0.1:9: connect: connection refused; check that the agents are running")

func TestKeptCheckpointsAreListedWithNoEventOfThem(t *testing.T) {
	t.Parallel()
	s := healthtest.Healthy(8, 4)
	s.Events = nil
	pin := &pb.CheckpointInfo{Id: 7, Step: 700, State: "durable", Pinned: true, PinNote: markup, Label: markup, TakenUnixMs: healthtest.Now - 900*hour}
	s.Checkpoints = append([]*pb.CheckpointInfo{pin}, s.Checkpoints...)
	b := browse(t, serve(t, s)+"/#"+token)
	b.await(level, "ok")
	require.Equal(t, "119 saved,118 saved,112 durable,7 durable pinned ("+markup+")", b.eval(keptRows))
	require.Equal(t, "pinned", b.eval(`document.querySelector("#kept .pinned .why").textContent`))
	require.Equal(t, "null", b.eval(`document.getElementById("planted")`))
	require.NotContains(t, b.eval("document.body.textContent"), "None yet.")
}

func TestWhenTheAgentsEndThePageShowsTheStoreAndNothingStale(t *testing.T) {
	t.Parallel()
	var ended atomic.Bool
	sheet := longJob()
	sheet.LastRecoveryMs, sheet.HeldNodeMs, sheet.WorkNodeMs = 32_000, 100*hour*2050, 75*hour*2048
	b := browse(t, serveLook(t, func(context.Context) (*pb.Status, error) {
		if !ended.Load() {
			return healthtest.Healthy(8, 4), nil
		}
		now := time.Now().UnixMilli()
		return nil, &health.Silence{Cause: errNoLeader, Notice: &pb.Notice{State: jobstate.Finished, UnixMs: now}, Timesheet: sheet, Missing: []uint64{2},
			Kept: []*pb.CheckpointInfo{{Id: 1, Step: 10, State: "durable", TakenUnixMs: now}, {Id: 2, Step: 20, Size: 8, State: "lost"}}}
	})+"/#"+token)
	b.await(textOf("where"), "8 of 8 nodes up")
	ended.Store(true)
	b.await(level, "warning")
	b.screenshot("purged")
	require.Equal(t, "2 lost,1 durable", b.eval(keptRows))
	require.Regexp(t, `^Newest durablestep 10.*Lost checkpoints1Last recovery32 s`, b.eval(textOf("cards")))
	require.Equal(t, "25.07% of 205,000 node-hours, with spares", b.eval(textOf("held")))
	require.NotContains(t, b.eval("document.body.innerText"), "nodes up")
	require.Equal(t, "true,false", b.eval(`["kept", "map"].map((id) => document.getElementById(id).checkVisibility())`))
}

func TestAJobThatHasFinishedOrStoppedDoesNotLookLikeOneThatRuns(t *testing.T) {
	t.Parallel()
	const colour = `getComputedStyle(document.getElementById("level")).backgroundColor`
	b := browse(t, serve(t, healthtest.Healthy(8, 4))+"/#"+token)
	b.await(level, "ok")
	colours := map[string]bool{b.eval(colour): true}
	for _, state := range []string{jobstate.Finished, jobstate.Stopped} {
		s := healthtest.Healthy(8, 4)
		s.Run.Connected, s.Notice = 0, &pb.Notice{State: state, Reason: "asked by `kedge halt`", UnixMs: healthtest.Now}
		b.open(serve(t, s) + "/#" + token)
		b.await(level, state)
		b.screenshot(state + "-with-agents")
		colours[b.eval(colour)] = true
	}
	require.Len(t, colours, 3)
	require.Equal(t, "the job stopped 0ms ago: asked by kedge halt", b.eval(textOf("told")))
}

func TestMendedDamageIsNotRed(t *testing.T) {
	t.Parallel()
	s := healthtest.Healthy(8, 4)
	s.Checkpoints[1].BundlesShort = 1
	for _, e := range []*pb.Event{{Id: 112, Detail: "mended since"}, {Id: 118, Detail: "not durable"}, {Node: "node1", Detail: "short"}} {
		e.Kind, e.UnixMs = "damage", healthtest.Now
		healthtest.Log(s, e)
	}
	b := browse(t, serve(t, s)+"/#"+token)
	b.await(textOf("events"), "mended since; mended")
	require.Equal(t, "true,true,false", b.eval(`[...document.querySelectorAll("#events .kind")].map((cell) => cell.matches(".fault"))`))
}

func TestABannerHasNoRawBackticksAndFoldsAWholeError(t *testing.T) {
	t.Parallel()
	const visible = `document.getElementById("problems").innerText`
	s := healthtest.Troubled(8, 4)
	s.MissedPins = []*pb.MissedPin{{Step: 5, Detail: "`kedge " + markup + "` and a`b`c"}}
	b := browse(t, serve(t, s)+"/#"+token)
	b.await(problems, "the store fails")
	require.Contains(t, b.eval(visible), "nothing becomes durable: no space left on device\n")
	require.Contains(t, b.eval(visible), "kedge "+markup+" and a`b`c; kedge unpin --missed gives that up")
	require.Equal(t, "null", b.eval(`document.getElementById("planted")`))
	b.eval(`document.querySelector("#problems summary").click()`)
	require.Contains(t, b.eval(visible), s.StoreError)
	b.screenshot("banners")

	b.open(serveLook(t, func(context.Context) (*pb.Status, error) { return nil, errNoLeader }) + "/#" + token)
	b.await(problems, "no leader answers")
	require.NotContains(t, b.eval(visible), "dial tcp")
}
