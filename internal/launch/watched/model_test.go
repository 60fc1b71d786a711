package watched

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// doubtAfter has a program write sets of so many files, and returns the model's doubt.
func doubtAfter(t *testing.T, steps, files int, size func(step, file int) int64) string {
	s, bytes := setsOf(t, "r.{step}.*"), map[string]int64{}
	for step := 1; step <= steps+1; step++ {
		for file := range files {
			path := fmt.Sprintf("r.%d.%d", step, file)
			bytes[path] = size(step, file)
			s.tell(write{Path: path, Listing: step})
		}
		saveNewest(s, bytes, false)
	}
	require.GreaterOrEqual(t, s.saved, int64(steps-2))
	return s.model.Doubt
}

func TestOtherFilesGrowthDoesNotHideAStump(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	require.Contains(t, doubtAfter(t, 8, 500, func(step, file int) int64 {
		if step > 5 && file == 7 {
			return 1000
		}
		return 1_000_000 + 10_000*int64(step) + random.Int64N(5000)
	}), "r.8.7 has 1000 bytes")
}

func TestOneWholeSetIsEnoughToDoubtStumps(t *testing.T) {
	require.NotEmpty(t, doubtAfter(t, 4, 1, func(step, _ int) int64 { return map[bool]int64{true: 1_000_000, false: 300_000}[step == 1] }))
}

func TestSetsThatLackLittleAreInDoubtUntilWholeOnesCome(t *testing.T) {
	for story, doubted := range map[string]bool{
		"99 99 95 95":                                 false,
		"99 99 95 95 95":                              true,
		"99 99 95 94 93 93 93 93 93 93":               true,
		"99 99 95 95 95 99":                           false,
		"99 99 10 10 10 95 95 95":                     true,
		"30 40 50 60 70 80 50 50 50":                  true,
		"30 41 40 62 70 80 30 30 30":                  true,
		"50 60 70 30 30 30":                           true,
		"30 40 50 60 70 80 78 76 74":                  false,
		"40 70 50 80 45 50 42":                        false,
		"90 94 92 60 60 60":                           true,
		"99 97 98 96 95 94":                           false,
		strings.Repeat("99 99 95 95 95 ", maxHolds+2): true,
	} {
		sizes := strings.Fields(story + " 0")
		doubt := doubtAfter(t, len(sizes)-1, 1, func(step, _ int) int64 {
			thousands, _ := strconv.ParseInt(sizes[step-1], 10, 64)
			return 1000 * thousands
		})
		require.Equal(t, doubted, doubt != "", story)
	}
}

func TestOnlyBytesThatComeOnceMarkAnEnd(t *testing.T) {
	const mark = "the end\n"
	for _, length := range []int{1, 1<<20 - 9, 1<<20 - 8, 1<<20 - 3, 1 << 20, 2<<20 + 5} {
		body := strings.Repeat("x", length)
		for text, once := range map[string]bool{body + mark: true, body + mark + body + mark: false, body + "xxxxxxxx": false} {
			require.Equal(t, once, endsOnce(strings.NewReader(text), int64(len(text))), length)
		}
	}
}

func TestRanksThatExchangeWorkAreNotDoubted(t *testing.T) {
	for seed := range uint64(50) {
		random, sizes := rand.New(rand.NewPCG(seed, 2)), make([]int64, 40)
		for i := range sizes {
			sizes[i] = 1_000_000
		}
		require.Empty(t, doubtAfter(t, 30, len(sizes), func(_, file int) int64 {
			for i := 0; file == 0 && i < 1+int(seed); i++ {
				from, to := random.IntN(len(sizes)), random.IntN(len(sizes))
				moved := random.Int64N(sizes[from])
				sizes[from] -= moved
				sizes[to] += moved
			}
			return sizes[file]
		}), seed)
	}
}
