package dashboard

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/health/healthtest"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/floats"
	"halyard.example/kedge/internal/format/pb"
)

// Expressions for what the page shows.
const (
	level    = `document.getElementById("level")?.textContent`
	problems = `document.getElementById("problems")?.textContent`
	named    = `document.getElementById("named")?.textContent`
	suspects = `document.getElementById("suspects")?.textContent`
	found    = `[...document.querySelectorAll(".found")].map((n) => n.dataset.key)`
)

func TestThePageDrawsALargeClusterAndKeepsNamesAsText(t *testing.T) {
	t.Parallel()
	const markup = `<b id="bold">x</b>`
	s := healthtest.Troubled(2048, 64)
	s.Job, s.Leader, s.StoreError = markup, markup, markup
	s.Nodes[0].Hello.Name, s.Nodes[0].Hello.Domain, s.Nodes[0].Died = markup, markup, 1
	healthtest.Log(s, &pb.Event{Kind: "restore", Step: 11900, UnixMs: healthtest.Now, TookMs: 9000, Detail: markup, Tiers: &pb.TierBytes{Peer: 5e9}})
	s.Successors = []*pb.Successor{{Allocation: "next", Ready: true, Nodes: []*pb.Hello{{}, {}}}}
	b := browse(t, serve(t, s)+"/#"+token)
	b.await(level, "warning")
	page := b.eval("document.documentElement.outerHTML")

	require.Contains(t, page, `class="badge warning"`)
	require.Contains(t, page, "<strong>37 min lost</strong>")
	require.Regexp(t, `(?s)>0.10%</strong>.*?36 s of 10 h, .*work redone</span><strong>none`, page)
	require.Contains(t, page, "step 11900 in 9 s, 5 GB from peer")
	require.Equal(t, 2048, strings.Count(page, `<div class="node `))
	require.Equal(t, 32, strings.Count(page, `<div class="node down"`))
	require.Equal(t, 20, strings.Count(page, ": saved as "))
	require.Equal(t, 3, strings.Count(page, "step 12000 skipped: "))
	require.Contains(t, page, "step 11200: durable 30.5 min after its call")
	require.Contains(t, page, "<title>step 11900: 300 ms</title>")
	require.Contains(t, page, "The job is moving to next, which is ready with 2 nodes.")
	require.NotContains(t, page, "NaN")
	require.NotContains(t, page, "undefined")
	require.Contains(t, page, `<span id="job">&lt;b id="bold"&gt;x&lt;/b&gt;</span>`)
	require.Equal(t, "null", b.eval(`document.getElementById("bold")`))
	require.NotRegexp(t, `(src|href)="(https?:)?//`, page)
}

func TestThePageSaysWhyItHasNothingToShow(t *testing.T) {
	t.Parallel()
	b := browse(t, serve(t, healthtest.Healthy(8, 4))+"/#wrong")
	b.await(problems, "The token is missing or wrong.")
	b.open(serve(t, nil) + "/#" + token)
	b.await(problems, "no leader answers")
	b.open(serve(t, &pb.Status{}) + "/#" + token)
	b.await("document.body?.textContent", "None yet.")
	for state, want := range map[string]string{jobstate.GaveUp: "critical", jobstate.Finished: "finished"} {
		b.open(serveLook(t, func(context.Context) (*pb.Status, error) {
			return nil, &health.Silence{Cause: errors.New("no leader answers"), Notice: &pb.Notice{State: state}}
		}) + "/#" + token)
		b.await(level, want)
	}
}

func TestAHungConnectionIsNotGreen(t *testing.T) {
	t.Parallel()
	var hung atomic.Bool
	mended := make(chan struct{})
	b := browse(t, serveLook(t, func(ctx context.Context) (*pb.Status, error) {
		if hung.Load() {
			select {
			case <-mended:
			case <-ctx.Done():
			}
		}
		return healthtest.Healthy(8, 4), nil
	})+"/#"+token)
	b.await(level, "ok")
	hung.Store(true)
	b.await(problems, "The data below is stale")
	require.Equal(t, "stale: Kedge ocean,badge unknown,stale",
		b.eval(`[document.title, document.getElementById("level").className, document.querySelector("main").className]`))
	require.NotContains(t, b.eval(textOf("where")), "nodes up")
	b.screenshot("stale")
	close(mended)
	b.await(`document.title + "|" + `+problems+` + "|"`, "ok: Kedge ocean||")
}

func TestANodeIsFoundByName(t *testing.T) {
	t.Parallel()
	b := browse(t, serve(t, healthtest.Troubled(2048, 64))+"/#"+token)
	b.await(suspects, "rack1 all 32 nodes down")
	b.screenshot("large")
	search := func(text string) {
		b.eval(`document.getElementById("find").focus(), document.getElementById("find").select()`)
		b.call("Input.insertText", map[string]any{"text": text})
	}
	search(" Node130 ")
	require.Equal(t, "node130", b.eval(found), "and not node1300")
	require.Contains(t, b.eval(named), "node130 in rack4, up, ranks 130")
	b.screenshot("found")
	search("rack1")
	require.Len(t, strings.Split(b.eval(found), ","), 32)
	search("2047")
	require.Equal(t, "node2047", b.eval(found))
	search("<i>")
	require.Equal(t, "No node or rack has that name.", b.eval(named))
	b.eval(`document.querySelector("#map .down").click()`)
	require.Contains(t, b.eval(named), "node32 in rack1, down")
}

// Each selection is made, and then the status changes around it: time passes, an event
// comes, and the suspects swap places.
func TestEveryFaultIsListedAndARefreshKeepsTheSelection(t *testing.T) {
	t.Parallel()
	s := healthtest.Healthy(16, 4)
	for i := range 50 {
		healthtest.Log(s, &pb.Event{Kind: "damage", UnixMs: healthtest.Now, Detail: fmt.Sprintf("fault %d.", i)})
	}
	s.StoreError, s.Nodes[3].Late, s.Nodes[5].Late = "disk quota exceeded", 2, 1
	var shown atomic.Pointer[pb.Status]
	shown.Store(proto.CloneOf(s))
	b := browse(t, serveLook(t, func(context.Context) (*pb.Status, error) { return shown.Load(), nil })+"/#"+token)
	b.await(level, "warning")
	require.Equal(t, "50", b.eval(`document.querySelectorAll("#events tr").length`))
	b.screenshot("small")

	for i, text := range []string{"fault 7.", "node5", "node5", "disk quota exceeded", "leader node0"} {
		require.Equal(t, "true", b.eval(fmt.Sprintf("getSelection().empty(), window.find(%q)", text)))
		s.NowUnixMs += 1000
		s.Nodes[3].Late, s.Nodes[5].Late = s.Nodes[5].Late, s.Nodes[3].Late
		news := fmt.Sprint("news ", i)
		healthtest.Log(s, &pb.Event{Kind: "damage", UnixMs: s.NowUnixMs, Detail: news})
		shown.Store(proto.CloneOf(s))
		b.await(`document.querySelector("#events tr").textContent`, news)
		require.Equal(t, text, b.eval("getSelection()"))
		require.Equal(t, health.Summarize(s).Suspects[0].Name, b.eval(`document.querySelector("#suspects b").textContent`))
	}
}

func TestABlowUpIsNamedOnThePage(t *testing.T) {
	t.Parallel()
	s := healthtest.Healthy(8, 4)
	blowUp := &pb.BlowUp{Id: 119, Step: 11900, Clean: 118, CleanStep: 11800, Regions: []string{"<b>salt</b>"}}
	s.Checkpoints[len(s.Checkpoints)-1].BlowUps = []*pb.BlowUp{blowUp}
	healthtest.Log(s, &pb.Event{Kind: "blow-up", UnixMs: healthtest.Now, Step: blowUp.Step, Detail: floats.Explain(blowUp)})
	b := browse(t, serve(t, s)+"/#"+token)
	b.await(level, "warning")
	for _, place := range []string{problems, `document.querySelector("#events tr").textContent`} {
		require.Regexp(t, `"<b>salt</b>" gained NaNs.*kedge rollback 118`, b.eval(place))
	}
}
