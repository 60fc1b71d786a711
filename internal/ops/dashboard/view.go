package dashboard

import (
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
		if fates[k.Id] = k.State; k.PassedOver && k.State != "lost" {
			fates[k.Id] = "passed over"
		}
	}
	return map[string]any{
		"job": s.Job, "epoch": s.Epoch, "leader": s.Leader, "now": s.NowUnixMs, "summary": health.Summarize(s), "domains": domains,
		"run": plainjson.Object(s.Run), "drain": plainjson.Object(s.Drain), "totals": plainjson.Object(s.Totals), "events": plainjson.Array(s.Events),
		"fates": fates, "runtime": health.RuntimeOf(s.Timesheet), "incidents": plainjson.Array(health.Incidents(s.Events, s.Timesheet)),
	}
}

// outageView is what the store alone can tell.
type outageView struct {
	health.Outage
	Incidents []map[string]any `json:"incidents"`
}

func outageViewOf(err error) outageView {
	o := health.OutageOf(err)
	return outageView{o, plainjson.Array(health.Incidents(nil, o.Timesheet))}
}
