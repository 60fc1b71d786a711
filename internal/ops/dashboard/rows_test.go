package dashboard

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/health/healthtest"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/pb"
)

const (
	hour  = 3_600_000
	kinds = `[...document.querySelectorAll("#events .kind")].map((cell) => cell.textContent).reverse()`
	// keptRows gives each kept checkpoint's ID, state and notes.
	keptRows = `[...document.querySelectorAll("#kept tr:has(td)")].map((r) => [0, 2, 6].map((i) => r.cells[i].textContent).join(" ").trim())`
)

func textOf(id string) string { return `document.getElementById("` + id + `")?.textContent` }

// longJob has lost a quarter of 100 hours, and has waited 30 more.
func longJob() *pb.Timesheet {
	return &pb.Timesheet{
		SinceUnixMs: healthtest.Now - 130*hour, SpentMs: []int64{30 * hour, 75 * hour, 1 * hour, 9 * hour, 3 * hour, 4 * hour, 8 * hour}, Failures: 4,
		LastFailures: []*pb.Failure{{UnixMs: healthtest.Now - hour, Detail: "<b>node3</b> went down", LostMs: 32_000}},
	}
}

func TestTheWholeJobsLossShowsInANewEpochAndAfterTheEnd(t *testing.T) {
	t.Parallel()
	newEpoch := serve(t, &pb.Status{Epoch: 7, NowUnixMs: healthtest.Now, Timesheet: longJob()})
	ended := serveLook(t, func(context.Context) (*pb.Status, error) {
		return nil, &health.Silence{Cause: errors.New("no leader answers"), Notice: &pb.Notice{State: jobstate.Finished}, Timesheet: longJob()}
	})
	b := browse(t, "about:blank")
	for want, url := range map[string]string{"ok": newEpoch, "finished": ended} {
		b.open(url + "/#" + token)
		b.await(level, want)
		require.Equal(t, "true", b.eval(`document.getElementById("lost").checkVisibility() && document.getElementById("events").checkVisibility()`))
		require.Equal(t, "25.00%", b.eval(textOf("lost")))
		require.Equal(t, "25 h of 100 h, with 4 failures", b.eval(textOf("of")))
		require.Equal(t, "work redone9 h9.00%", b.eval(textOf("redone")))
		require.Equal(t, "queued or stopped30 hnot counted", b.eval(textOf("queue")))
		require.Contains(t, b.eval(textOf("events")), "<b>node3</b> went down; 32 s lost")
		b.screenshot(want)
	}
}

func TestAStalledDrainIsAWarningWithNoEstimate(t *testing.T) {
	t.Parallel()
	s := healthtest.Healthy(8, 4)
	s.Drain.BytesDone, s.Drain.StillMs, s.StoreSilentMs = s.Drain.Bytes, 9000, 6000
	healthtest.Log(s, &pb.Event{Kind: "store-down", UnixMs: healthtest.Now, Detail: "the store does not answer"})
	b := browse(t, serve(t, s)+"/#"+token)
	b.await(level, "warning")
	require.Contains(t, b.eval(textOf("cards")), "Drainstalledno byte has moved for 9 s")
	require.Equal(t, "store-down", b.eval(`document.querySelector("#events .fault").textContent`))
}

func TestANodesDeathIsListedBeforeWhatItCaused(t *testing.T) {
	t.Parallel()
	s := healthtest.Healthy(64, 8)
	const first, second = healthtest.Now - 60_000, healthtest.Now - 30_000
	for _, e := range []*pb.Event{
		{Kind: "rank-died", UnixMs: first, Node: "node13"},
		{Kind: "node-down", UnixMs: first + 40, SinceUnixMs: first + 30, Node: "node12"},
		{Kind: "restore", UnixMs: second + 900},
		{Kind: "node-down", UnixMs: second + 2000, SinceUnixMs: second, Node: "node0"},
	} {
		healthtest.Log(s, e)
	}
	b := browse(t, serve(t, s)+"/#"+token)
	b.await(level, "ok")
	require.Equal(t, "node-down,rank-died,node-down,restore", b.eval(kinds))
}

func TestTheLossOfTheLastSpareIsAWarningThatASearchDoesNotHide(t *testing.T) {
	t.Parallel()
	s := healthtest.Healthy(10, 5)
	s.Run.Size, s.Run.Connected, s.Nodes[8].Ranks, s.Nodes[9].Ranks = 8, 8, nil, nil
	var shown atomic.Pointer[pb.Status]
	shown.Store(proto.CloneOf(s))
	b := browse(t, serveLook(t, func(context.Context) (*pb.Status, error) { return shown.Load(), nil })+"/#"+token)
	b.await(textOf("where"), "10 of 10 nodes up · 2 spares")
	b.eval(`document.getElementById("find").focus()`)
	b.call("Input.insertText", map[string]any{"text": "node1"})

	s.Nodes[8].Up, s.Nodes[9].Up = false, false
	shown.Store(s)
	b.await(level, "warning")
	require.Contains(t, b.eval(problems), "no spare is left")
	require.Contains(t, b.eval(textOf("where")), "8 of 10 nodes up · 0 spares")
	require.True(t, strings.HasPrefix(b.eval(named), "node1 in rack0"))
	require.Contains(t, b.eval(suspects), "rack4 all 2 nodes down")
	require.Equal(t, "1", b.eval(`getComputedStyle(document.querySelector("#map .down")).opacity`))
}

func TestTheTimelineShowsWhatHasBecomeOfEachCheckpoint(t *testing.T) {
	t.Parallel()
	s := &pb.Status{NowUnixMs: healthtest.Now, Checkpoints: []*pb.CheckpointInfo{
		{Id: 2, State: "lost"}, {Id: 3, State: "durable", PassedOver: true}, {Id: 4, State: "durable"}, {Id: 5, State: "durable"},
	}}
	for id := range uint64(4) {
		for _, kind := range []string{"drain", "durable", "saved"} {
			healthtest.Log(s, &pb.Event{Kind: kind, Id: id + 1, Step: int64(id + 1), UnixMs: healthtest.Now + int64(id)*1000, TookMs: 500})
		}
	}
	healthtest.Log(s, &pb.Event{Kind: "durable", Id: 5, UnixMs: healthtest.Now + 5000}) // a rollback
	const marks = `"[" + [...document.querySelectorAll("#timeline circle")].map((mark) => mark.getAttribute("class")) + "]"`
	b := browse(t, serve(t, s)+"/#"+token)
	b.await(marks, "[gone,fault,gone,durable]")
	b.screenshot("fates")
	require.Equal(t, "4", b.eval(`document.querySelectorAll("#drains rect").length`))
	require.Equal(t, "5 durable,4 durable,3 durable passed over,2 lost", b.eval(keptRows))
}
