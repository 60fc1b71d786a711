// Package ocean is a small ocean model that checkpoints with Kedge: the linear
// shallow-water equations on a staggered grid, with land, rotation, wind and
// drag. Each rank steps a strip of rows and exchanges halos with its neighbours.
// The result depends on the grid and the seed, not on the number of ranks.
package ocean

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/lab/mapped"
)

// In these units a cell is 1 wide, a step lasts 1 and the deepest sea is 1 deep.
const (
	gravity   = 0.2 // the scheme is stable below 0.5
	coriolis  = 0.01
	drag      = 0.001
	wind      = 1e-4
	shoreline = -0.13 // leaves about 30% of the landscape as land
)

// The fields of the state.
const (
	elevation = "elevation"
	eastward  = "eastward"
	northward = "northward"
)

const (
	bytesPerCell = 3 * 8
	minSide      = 8
)

// Field is one array of a rank's state.
type Field struct {
	Name string
	Data []byte

	values []float64 // the same memory
}

// Model is one rank's strip.
type Model struct {
	grid        Grid
	first, rows int
	// eta is at a cell's centre, u at its east face and v at its north face.
	eta, u, v []float64
	// depth is 0 on land. It follows from the seed, so it is not part of the
	// state. It has one more row at each end than the fields.
	depth []float32
	// The halos are exchanged before each use, so they are not part of the state either.
	southV, northEta, northU []float64
}

// NewModel returns a rank's strip at step 0.
func NewModel(g Grid, rank, size int) (*Model, error) {
	m, err := emptyModel(g, rank, size)
	if err == nil {
		m.shapeSeabed()
		m.stir()
	}
	return m, err
}

func emptyModel(g Grid, rank, size int) (*Model, error) {
	m := &Model{grid: g, southV: make([]float64, g.Width), northEta: make([]float64, g.Width), northU: make([]float64, g.Width)}
	m.first, m.rows = g.strip(rank, size)
	for _, field := range []*[]float64{&m.eta, &m.u, &m.v} {
		var err error
		if *field, err = mapped.Words[float64](m.rows * g.Width); err != nil {
			return nil, err
		}
	}
	m.depth = make([]float32, (m.rows+2)*g.Width)
	return m, nil
}

// shapeSeabed is the model's set-up.
func (m *Model) shapeSeabed() {
	g := m.grid
	seabed, heights := newLandscape(g, 2), make([]float64, g.Width)
	for j := -1; j <= m.rows; j++ {
		if y := m.first + j; y > 0 && y < g.Height-1 {
			seabed.row(y, heights)
			depth := m.depthRow(j)
			for x, height := range heights {
				if height > shoreline {
					depth[x] = float32(min(1, 0.3+height-shoreline))
				}
			}
		}
	}
}

// stir gives the sea its first state.
func (m *Model) stir() {
	g := m.grid
	swell, heights := newLandscape(g, 3), make([]float64, g.Width)
	for j := range m.rows {
		swell.row(m.first+j, heights)
		ripples := rand.NewPCG(g.Seed, uint64(4+m.first+j))
		eta, depth := m.row(m.eta, j), m.depthRow(j)
		for x := range eta {
			if depth[x] > 0 {
				eta[x] = heights[x] + 1e-3*float64(ripples.Uint64())/math.MaxUint64
			}
		}
	}
}

// Fields returns the state.
func (m *Model) Fields() []Field {
	return []Field{{elevation, client.Bytes(m.eta), m.eta}, {eastward, client.Bytes(m.u), m.u}, {northward, client.Bytes(m.v), m.v}}
}

// block says where the strip lies in each field of the whole ocean.
func (m *Model) block() client.Block {
	width := int64(m.grid.Width)
	return client.Block{Shape: []int64{int64(m.rows), width}, GlobalShape: []int64{int64(m.grid.Height), width}, Offset: []int64{int64(m.first), 0}}
}

func (m *Model) row(field []float64, j int) []float64 {
	return field[j*m.grid.Width : (j+1)*m.grid.Width]
}

// rowOr returns halo for a row outside the strip.
func (m *Model) rowOr(field []float64, j int, halo []float64) []float64 {
	if j < 0 || j >= m.rows {
		return halo
	}
	return m.row(field, j)
}

func (m *Model) depthRow(j int) []float32 { return m.depth[(j+1)*m.grid.Width : (j+2)*m.grid.Width] }

// step advances the strip from step n. It calls beforeWrite before it changes a field.
func (m *Model) step(n int64, peers *peers, beforeWrite func(field string) error) error {
	if err := shift(peers.north, peers.south, m.row(m.v, m.rows-1), m.southV); err != nil {
		return err
	}
	if err := beforeWrite(elevation); err != nil {
		return err
	}
	m.stepElevation()
	if err := beforeWrite(eastward); err != nil {
		return err
	}
	m.stepEastward(n)
	if err := shift(peers.south, peers.north, m.row(m.eta, 0), m.northEta); err != nil {
		return err
	}
	if err := shift(peers.south, peers.north, m.row(m.u, 0), m.northU); err != nil {
		return err
	}
	if err := beforeWrite(northward); err != nil {
		return err
	}
	m.stepNorthward()
	return nil
}

// spin advances a model that is the whole grid by some steps from step 0.
func (m *Model) spin(steps int64) error {
	for n := range steps {
		if err := m.step(n, &peers{}, func(string) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// flow is the volume that crosses the face between two cells.
func flow(velocity float64, depthA, depthB float32) float64 {
	return velocity * 0.5 * float64(depthA+depthB)
}

// stepElevation needs no test for land: nothing flows through its faces.
func (m *Model) stepElevation() {
	for j := range m.rows {
		eta, u, v, vSouth := m.row(m.eta, j), m.row(m.u, j), m.row(m.v, j), m.rowOr(m.v, j-1, m.southV)
		depth, south, north := m.depthRow(j), m.depthRow(j-1), m.depthRow(j+1)
		east := 0
		for x := len(eta) - 1; x >= 0; east, x = x, x-1 {
			west := x - 1
			if x == 0 {
				west = len(eta) - 1
			}
			eta[x] -= flow(u[x], depth[x], depth[east]) - flow(u[west], depth[x], depth[west]) +
				flow(v[x], depth[x], north[x]) - flow(vSouth[x], depth[x], south[x])
		}
	}
}

func (m *Model) stepEastward(n int64) {
	for j := range m.rows {
		eta, u, v, vSouth := m.row(m.eta, j), m.row(m.u, j), m.row(m.v, j), m.rowOr(m.v, j-1, m.southV)
		depth, latitude := m.depthRow(j), m.latitude(j)
		// The wind turns with the seasons, so the sea never comes to rest.
		push, turn := wind*math.Cos(3*latitude+float64(n)/50), coriolis*math.Sin(latitude)/4
		east := 0
		for x := len(u) - 1; x >= 0; east, x = x, x-1 {
			if depth[x] > 0 && depth[east] > 0 {
				u[x] += push - gravity*(eta[east]-eta[x]) + turn*(v[x]+v[east]+vSouth[x]+vSouth[east]) - drag*u[x]
			}
		}
	}
}

func (m *Model) stepNorthward() {
	for j := range m.rows {
		eta, u, v := m.row(m.eta, j), m.row(m.u, j), m.row(m.v, j)
		etaNorth, uNorth := m.rowOr(m.eta, j+1, m.northEta), m.rowOr(m.u, j+1, m.northU)
		depth, north, turn := m.depthRow(j), m.depthRow(j+1), coriolis*math.Sin(m.latitude(j))/4
		west := len(v) - 1
		for x := 0; x < len(v); west, x = x, x+1 {
			if depth[x] > 0 && north[x] > 0 {
				v[x] -= gravity*(etaNorth[x]-eta[x]) + turn*(u[x]+u[west]+uNorth[x]+uNorth[west]) + drag*v[x]
			}
		}
	}
}

func (m *Model) latitude(j int) float64 {
	return math.Pi * ((float64(m.first+j)+0.5)/float64(m.grid.Height) - 0.5)
}

// digest hashes each row with its place, and adds the hashes up. The sum over
// all strips is then the same however the grid is divided.
func (m *Model) digest() (sum uint64) {
	for f, field := range [][]float64{m.eta, m.u, m.v} {
		for j := range m.rows {
			place := xxh3.Hash(binary.LittleEndian.AppendUint64([]byte{byte(f)}, uint64(m.first+j)))
			sum += xxh3.HashSeed(client.Bytes(m.row(field, j)), place)
		}
	}
	return sum
}
