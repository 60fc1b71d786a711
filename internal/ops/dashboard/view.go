package dashboard

import (
	"errors"
	"strings"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/ops/plainjson"
)

// node is the little that the map needs, because the page asks for thousands every few seconds.
type node struct {
	Name  string `json:"name"`
	Up    bool   `json:"up"`
	Voter bool   `json:"voter,omitempty"`
	Ranks string `json:"ranks,omitempty"`
}

type domain struct {
	Name  string `json:"name"`
	Nodes []node `json:"nodes"`
}

func viewOf(s *pb.Status) map[string]any {
	domains := []domain{}
	for _, nodes := range health.ByDomain(s.Nodes) {
		d := domain{Name: nodes[0].Hello.GetDomain()}
		for _, n := range nodes {
			d.Nodes = append(d.Nodes, node{n.Hello.GetName(), n.Up, n.Voter, ranks.String(n.Ranks)})
		}
		domains = append(domains, d)
	}
	// Events tell what happened to a checkpoint, and only the list what has become of it.
	fates := map[uint64]string{}
	for _, k := range s.Checkpoints {
		if fates[k.Id] = k.State; k.PassedOver && k.State != pb.StateLost {
			fates[k.Id] = "passed over"
		}
	}
	summary := health.Summarize(s)
	return map[string]any{
		"banners": bannersOf(summary.Problems, s.StoreError), "kept": keptOf(s.Checkpoints),
		"job": s.Job, "epoch": s.Epoch, "leader": s.Leader, "now": s.NowUnixMs, "summary": summary, "domains": domains,
		"run": plainjson.Object(s.Run), "drain": plainjson.Object(s.Drain), "totals": plainjson.Object(s.Totals), "events": plainjson.Array(s.Events),
		"fates": fates, "runtime": health.RuntimeOf(s.Timesheet), "incidents": incidentsOf(s),
	}
}

// outageView is what the store alone can tell.
type outageView struct {
	health.Outage
	Job       string           `json:"job"`
	Banners   []banner         `json:"banners"`
	Kept      []kept           `json:"kept"`
	Incidents []map[string]any `json:"incidents"`
}

func outageViewOf(err error) outageView {
	o, cause, job := health.OutageOf(err), err, ""
	if silence, ok := errors.AsType[*health.Silence](err); ok {
		cause, job = silence.Cause, silence.Store.GetJob()
	}
	return outageView{o, job, bannersOf(o.Problems, cause.Error()), keptOf(o.Kept), incidentsOf(&pb.Status{Timesheet: o.Timesheet})}
}

// kept is a line of `kedge list`.
type kept struct {
	ID          uint64 `json:"id"`
	Step        *int64 `json:"step"` // null if its record is not at hand
	Name        string `json:"name"`
	State       string `json:"state"`
	Pinned      bool   `json:"pinned"`
	PassedOver  bool   `json:"passed_over"`
	TakenUnixMs int64  `json:"taken_unix_ms"`
	Bytes       int64  `json:"bytes"`
	KeptFor     string `json:"kept_for"`
	Notes       string `json:"notes"`
}

func keptOf(all []*pb.CheckpointInfo) []kept {
	rows := []kept{}
	for _, k := range all {
		row := kept{k.Id, &k.Step, k.Label, k.State, k.Pinned, k.PassedOver, k.TakenUnixMs, k.Bytes, health.KeptFor(k), health.Notes(k)}
		if health.LacksRecord(k) {
			row.Step = nil
		}
		rows = append(rows, row)
	}
	return rows
}

// banner is a problem. If that ends with a whole error, the page shows its gist, and the rest on request.
type banner struct {
	Text   string `json:"text"`
	Detail string `json:"detail"`
}

func bannersOf(problems []string, cause string) []banner {
	all := []banner{}
	for _, problem := range problems {
		b := banner{Text: problem}
		if before, has := strings.CutSuffix(problem, cause); has && strings.Contains(cause, ": ") {
			b = banner{before + gist(cause, before == ""), cause}
		}
		all = append(all, b)
	}
	return all
}

// gist shortens a chain of wrapped errors. Its first link says what failed, and its last why.
func gist(chain string, alone bool) string {
	links := strings.Split(chain, ": ")
	if alone {
		return links[0]
	}
	return links[len(links)-1]
}

func incidentsOf(s *pb.Status) []map[string]any {
	events := health.Incidents(s.Events, s.Timesheet)
	rows, outcomeOf := plainjson.Array(events), health.Outcomes(s)
	for i, e := range events {
		rows[i]["outcome"] = outcomeOf(e)
	}
	return rows
}
