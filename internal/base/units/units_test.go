package units

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSizesAndRatesAsTyped(t *testing.T) {
	for text, want := range map[string]int64{"64GiB": 64 << 30, " 1.5 tb ": 15e11, "0": 0, "4096": 4096, "2G": 2e9, "8mi": 8 << 20} {
		var size Size
		require.NoError(t, size.Set(text))
		require.EqualValues(t, want, size)
	}
	for _, text := range []string{"400MB/s", "400 mb/s", "400M", "0.4GB/S"} {
		var rate Rate
		require.NoError(t, rate.Set(text))
		require.Equal(t, "400 MB/s", rate.String())
	}
	for _, text := range []string{"", "-1GB", "1,5GB", "lots", "9EiB", "1GB/s"} {
		require.ErrorContains(t, new(Size).Set(text), "64GiB", text)
	}
	for _, text := range []string{"40", "40/s", "100Gb", "10Gbps", "10Gb/s", "10Gbit/s", "1GB/min"} {
		require.ErrorContains(t, new(Rate).Set(text), "400MB/s", text)
	}
}

func TestTimesAsTyped(t *testing.T) {
	for want, texts := range map[time.Duration][]string{
		0:                       {"0", "0s"},
		1500 * time.Microsecond: {"1.5ms", "1500us", "1ms500µs"},
		5 * time.Minute:         {"5m", "5min", " 5 Minutes\r", "5\u00a0MIN", "300s", "5m0s", "00:05:00", "0-0:05"},
		690 * time.Minute:       {"11h30m", "11H30M", "11 hours 30 min", "11.5h", "11:30:00"},
		48 * time.Hour:          {"2d", "2 days", "2-00:00:00", "2-0", "48:00:00", "1d24h"},
		76 * day:                {"76d", "1824h0m0s", "10w6d"},
	} {
		for _, text := range append(texts, FormatDuration(want)) {
			got, err := ParseDuration(text)
			require.NoError(t, err, text)
			require.Equal(t, want, got, text)
		}
	}
	for want, texts := range map[string][]string{
		"months":          {"1M", "1 M", "1d5M"},
		"11h30m or 11m30": {"11:30"},
		"292 years":       {"999999d", "106751d24h"},
		"76d":             {"", "90", "-1h", "1,5h", "1h30", "1m1h", "1mo", "1y", "h", "1:60:00", "2-24", "1:2:3:4", "2030-01-31", "1e3s"},
	} {
		for _, text := range texts {
			_, err := ParseDuration(text)
			require.ErrorContains(t, err, want, text)
		}
	}
}
