package ocean

import (
	"math"
	"math/rand/v2"
)

// Grid is the whole ocean. It is periodic from east to west, with land along its
// southern and northern edges.
type Grid struct {
	Width, Height int
	Seed          uint64
}

// GridOfBytes returns a grid, twice as high as it is wide, whose state is about that large.
func GridOfBytes(bytes int64, seed uint64) Grid {
	width := max(minSide, int(math.Sqrt(float64(bytes)/bytesPerCell/2)))
	return Grid{Width: width, Height: max(minSide, int(bytes/bytesPerCell)/width), Seed: seed}
}

// Bytes returns the size of the state on all ranks together.
func (g Grid) Bytes() int64 { return int64(g.Width) * int64(g.Height) * bytesPerCell }

// strip returns the rows of a rank: at least one, and from half to one and a
// half times an even share, as in a model that balances by wet cells.
func (g Grid) strip(rank, size int) (first, rows int) {
	random := rand.New(rand.NewPCG(g.Seed, 1))
	sums := make([]float64, size+1)
	for r := range size {
		sums[r+1] = sums[r] + 0.5 + random.Float64()
	}
	edge := func(r int) int { return r + int(float64(g.Height-size)*(sums[r]/sums[size])) }
	return edge(rank), edge(rank+1) - edge(rank)
}

// landscape is a smooth random function of place, from -1 to 1, made of a few waves.
type landscape struct {
	grid     Grid
	phases   [4]float64
	eastward [4][]float64
}

func newLandscape(g Grid, stream uint64) *landscape {
	l, random := &landscape{grid: g}, rand.New(rand.NewPCG(g.Seed, stream))
	for wave := range l.eastward {
		l.phases[wave] = 2 * math.Pi * random.Float64()
		phase := 2 * math.Pi * random.Float64()
		for x := range g.Width {
			l.eastward[wave] = append(l.eastward[wave], math.Sin(2*math.Pi*float64((wave+1)*x)/float64(g.Width)+phase))
		}
	}
	return l
}

func (l *landscape) row(y int, out []float64) {
	clear(out)
	for wave, eastward := range l.eastward {
		northward := math.Sin(2*math.Pi*float64((2*wave+3)*y)/float64(l.grid.Height)+l.phases[wave]) / float64(len(l.eastward))
		for x := range out {
			out[x] += northward * eastward[x]
		}
	}
}
