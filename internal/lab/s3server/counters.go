package s3server

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// countersPath stands in a bucket's place. Anyone may ask for it.
const countersPath = "_counters"

// Counters tell what a store's servers have done since they started. The bytes are those
// of *.bundle files, without leases, log entries, manifests and the looks at a file's end.
type Counters struct {
	BytesRead    int64            `json:"bytes_read"`
	BytesWritten int64            `json:"bytes_written"`
	Operations   int64            `json:"operations"`
	ByName       map[string]int64 `json:"by_name"`      // the operations, as S3 calls them
	Busy         time.Duration    `json:"busy_ns"`      // with a transfer past its first turn, on the busiest server
	PeakClients  int              `json:"peak_clients"` // such transfers at once
}

func (c *Counters) count(name string, n int64) {
	if c.ByName == nil {
		c.ByName = map[string]int64{}
	}
	c.ByName[name] += n
	c.Operations += n
}

// counters answers with those of the whole team, or with this server's if the key is "own".
func (s *Server) counters(x exchange) error {
	others := make([]Counters, len(s.team.servers))
	if x.key != "own" {
		if err := s.team.eachOther(func(server int) error {
			return fetchCounters(x.Context(), "http://"+s.team.servers[server], "own", &others[server])
		}); err != nil {
			return err
		}
	}
	total := s.throttle.snapshot()
	for _, one := range others {
		total.BytesRead += one.BytesRead
		total.BytesWritten += one.BytesWritten
		total.PeakClients += one.PeakClients
		total.Busy = max(total.Busy, one.Busy)
		for name, n := range one.ByName {
			total.count(name, n)
		}
	}
	return json.NewEncoder(x.w).Encode(total)
}

// ReadCounters asks the server of the store at location, which is found as the store's client finds it.
func ReadCounters(ctx context.Context, location string) (counters Counters, err error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.Scheme != "s3" {
		return counters, errcode.New(errcode.Invalid, "only a store of `kedge store serve` has counters: give the URL that it printed")
	}
	endpoint := cmp.Or(parsed.Query().Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL"))
	if err := fetchCounters(ctx, endpoint, "", &counters); err != nil {
		return counters, errcode.New(errcode.Unreachable, "no counters from the endpoint %q (%w): check that `kedge store serve` runs there", endpoint, err)
	}
	return counters, nil
}

func fetchCounters(ctx context.Context, endpoint, key string, into *Counters) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(endpoint, "/")+"/"+countersPath+"/"+key, nil)
	if err != nil {
		return err
	}
	return fetchJSON(&http.Transport{DisableKeepAlives: true}, request, into)
}
