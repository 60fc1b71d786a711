package units

import (
	"testing"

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
	for _, text := range []string{"10Gb/s", "10Gbit/s", "1GB/min"} {
		require.ErrorContains(t, new(Rate).Set(text), "400MB/s", text)
	}
}
