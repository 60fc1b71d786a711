package watched

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPausesTellTilesFromTheCalendar(t *testing.T) {
	for _, c := range []struct {
		format            string
		from, to, by      int
		within, afterward time.Duration
		tiles             bool
	}{
		{"o.%d.%02d.nc", 1, 12, 1, time.Minute, time.Minute, false},
		{"o.%d.%02d.nc", 1, 52, 1, time.Minute, time.Minute, false},
		{"o.2030%d.%02d.nc", 0, 23, 1, time.Minute, 2 * time.Minute, false},
		{"o.2030%d.%02d.nc", 0, 23, 1, time.Second, time.Minute, true},
		{"o.%d-01-01.%04d.nc", 0, 30, 10, time.Millisecond, time.Minute, true},
		{"o.%d.%03d.001.nc", 1, 4, 1, time.Millisecond, time.Minute, true},
		{"o.%d-01-01_%02d.nc", 0, 18, 6, time.Minute, time.Hour, false},
		{"o.%d-01-01_%02d.nc", 0, 18, 6, 400 * time.Millisecond, 600 * time.Millisecond, false},
	} {
		s, now := setsOf(t, "o.{time}.*"), time.Hour
		for head := 2030; head < 2034; head++ {
			for tail := c.from; tail <= c.to; tail += c.by {
				s.tell(write{Path: fmt.Sprintf(c.format, head, tail), ModifiedNs: int64(now)})
				now += c.within
			}
			now += c.afterward - c.within
		}
		require.Equal(t, c.tiles, s.unclear != "", "%+v", c)
	}
}
