package coordinator

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

var rateSeeds = flag.Int("rate-seeds", 0, "try every site with so many seeds")

// unevenMB are the bundles of eight nodes, which are 200 MB in the mean.
var unevenMB = []float64{12, 25, 50, 100, 170, 250, 450, 550}

func dealt(node int, _ *rand.Rand) float64 { return unevenMB[node%len(unevenMB)] * 1e6 }

func sixteenth(node int, _ *rand.Rand) float64 { return dealt(node, nil) / 16 }

func drawn(_ int, random *rand.Rand) float64 { return unevenMB[random.IntN(len(unevenMB))] * 1e6 }

func around(mean float64) func(int, *rand.Rand) float64 {
	return func(_ int, random *rand.Rand) float64 { return mean * (0.5 + random.Float64()) }
}

// ocean has a third of its nodes on land, where a state packs a thousand times.
func ocean(raw float64) func(int, *rand.Rand) float64 {
	return func(node int, random *rand.Rand) float64 {
		return raw / 1.2 * [...]float64{0.001, random.Float64(), 1}[node/32%3]
	}
}

const ms = time.Millisecond

var oneAddress = site{name: "drawn on one address", nodes: 1024, stripes: 1, rate: 832e6, knee: 512, link: 30e6, latency: 20 * ms, tick: 100 * ms, packed: drawn}

var sites = []site{
	{name: "uneven on 32 stripes", nodes: 1024, stripes: 32, rate: 26e6, knee: 4, link: 60e6, latency: 5 * ms, tick: 100 * ms, packed: dealt},
	{name: "drawn on 32 stripes", nodes: 1024, stripes: 32, rate: 26e6, knee: 4, link: 60e6, latency: 5 * ms, tick: 100 * ms, packed: drawn},
	{name: "uneven on 32 stripes beside saves", nodes: 1024, stripes: 32, rate: 26e6, knee: 4, link: 20e6, latency: 5 * ms, tick: 100 * ms, packed: dealt, saves: true},
	oneAddress,
	{name: "drawn with a close knee", nodes: 1024, stripes: 1, rate: 832e6, knee: 128, link: 60e6, latency: 20 * ms, tick: 100 * ms, packed: drawn},
	{name: "2048 of 512 KiB", nodes: 2048, stripes: 1, rate: 30e6, knee: 64, link: 200e6, latency: 100 * ms, tick: 50 * ms, packed: around(512 << 10)},
	{name: "2048 of 2 MiB", nodes: 2048, stripes: 1, rate: 120e6, knee: 64, link: 200e6, latency: 100 * ms, tick: 50 * ms, packed: around(2 << 20)},
	{name: "an ocean of 2048", nodes: 2048, stripes: 1, rate: 40e9, knee: 2048, link: 1e9, latency: 5 * ms, tick: time.Second, packed: ocean(40e9), raw: 40e9, saves: true},
	{name: "2048 of 20 GB on slow links", nodes: 2048, stripes: 1, rate: 40e9, knee: 2048, link: 0.3e9, latency: 5 * ms, tick: time.Second, packed: around(20e9)},
	{name: "uneven on 8 stripes", nodes: 256, stripes: 8, rate: 26e6, knee: 4, link: 60e6, latency: 5 * ms, tick: 100 * ms, packed: dealt},
	{name: "a sixteenth on 32 stripes", nodes: 1024, stripes: 32, rate: 10e6, knee: 4, link: 200e6, latency: 50 * ms, tick: 50 * ms, packed: sixteenth},
	{name: "drawn on 128 nodes", nodes: 128, stripes: 1, rate: 200e6, knee: 128, link: 50e6, latency: 20 * ms, tick: 100 * ms, packed: drawn},
}

func TestUnevenBundlesFillTheStore(t *testing.T) {
	t.Parallel()
	drain, read := newRateWorld(t, oneAddress, 0).shares()
	assert.Greater(t, drain, 0.96)
	assert.Greater(t, read, 0.96)
}

// TestTheStoresRate is a benchmark on a simulated clock: go test -v -run TheStoresRate ./internal/control/coordinator -rate-seeds 5
func TestTheStoresRate(t *testing.T) {
	for _, m := range sites {
		t.Run(m.name, func(t *testing.T) {
			if *rateSeeds == 0 {
				t.Skip("it takes -rate-seeds")
			}
			t.Parallel()
			var drains, reads []float64
			for seed := range uint64(*rateSeeds) {
				drain, read := newRateWorld(t, m, seed).shares()
				drains, reads = append(drains, 100*drain), append(reads, 100*read)
			}
			t.Logf("%-34s drain %s, read %s", m.name, spread(drains), spread(reads))
		})
	}
}

func spread(shares []float64) string {
	slices.Sort(shares)
	return fmt.Sprintf("%.1f (%.1f to %.1f)", shares[len(shares)/2], shares[0], shares[len(shares)-1])
}
