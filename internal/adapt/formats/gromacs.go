package formats

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

// GROMACS can miss a failed write, and go on to write its checkpoint's trailer. So the check
// walks over every section by its counts, which must lead to that trailer at the file's end.

const (
	gromacsHeader, gromacsTrailer = 171817, 171819
	// treeDepth is far more than GROMACS nests, and bounds the stack.
	treeDepth = 100
	// velocitiesKey comes before the length of the modular simulator's array, which has an entry for each atom.
	velocitiesKey = "\x00\x00\x00\x0b\x00\x00\x00\x0avelocities\x00\x00\x00\x00\x00A"
)

// The known versions of the format, by what each added.
const (
	withBiases       = 17
	withPulls        = 18
	withModules      = 21
	withSimulator    = 22
	withLocalWeights = 23
)

var errMisplaced = errors.New("its sections do not add up, so a write was lost")

// checkpoint is a GROMACS file whose header has been read. A set of flags has a bit for each entry of its section.
type checkpoint struct {
	*xdr
	version, realBytes, atoms, lambdas, dynamicsSets int64
	state, kinetic, energies, freeEnergy, bias, pull int64 // flags
	step                                             int64
}

func isGROMACS(f file) bool { return readCheckpoint(f).err == nil }

// Step returns the step of the simulation that a file records, if its format is known to have one.
func Step(path string) (step int64, known bool) {
	err := inspect(path, func(f file) error {
		c := readCheckpoint(f)
		step = c.step
		return c.err
	})
	return step, err == nil
}

func readCheckpoint(f file) checkpoint {
	c := checkpoint{xdr: newXDR(f)}
	if c.word() != gromacsHeader {
		c.fail(errors.New("it is no checkpoint of GROMACS"))
	}
	for range 6 { // who wrote it, and when
		c.skipText()
	}
	if c.version = c.word(); c.version < withBiases || c.version > withLocalWeights {
		c.fail(fmt.Errorf("it has the unknown version %d", c.version))
	}
	c.realBytes = 4 + 4*c.word()
	c.skipText() // the host
	c.atoms = c.word()
	c.skip(3, 4) // how many thermostats
	c.lambdas = c.word()
	c.skip(2, 4) // the integrator and the part
	c.step = c.word()<<32 | c.word()
	c.skip(7, 4) // the time and the ranks
	c.state, c.kinetic, c.energies, c.freeEnergy = c.word(), c.word(), c.word(), c.word()
	if c.dynamicsSets = c.word(); c.word() != 0 {
		c.fail(errors.New("it has swapped ions, whose section differs between releases"))
	}
	c.bias = c.word()
	if c.version >= withPulls {
		c.pull = c.word()
	}
	if c.version >= withSimulator {
		c.skip(4)
	}
	return c
}

func checkGROMACS(f file) error {
	const tensors, matrices = 0b110010, 0b11111100000000 // among the kinetic entries, and those of free energy
	c := readCheckpoint(f)
	c.skipVectors(entries(c.state))
	for bit := int64(1); bit <= c.kinetic; bit <<= 1 {
		c.skip(entries(c.kinetic&bit&tensors), 4)
		c.skipVectors(entries(c.kinetic & bit))
	}
	c.skipEnergies()
	c.skipPulls()
	c.skipVectors(entries(c.freeEnergy&^matrices) + c.lambdas*entries(c.freeEnergy&matrices))
	for range c.times(2 * c.dynamicsSets) {
		c.skip(c.word(), 3, c.realBytes)
	}
	c.skipBiases()
	for range c.times(c.word()) { // the outputs, each with its length and sum
		c.skipText()
		c.skip(3+16, 4)
	}
	for _, since := range []int64{withModules, withSimulator} {
		if c.version >= since {
			c.skipTree('O', treeDepth)
		}
	}
	if c.word() != gromacsTrailer || c.offset != f.Size() {
		c.fail(errMisplaced)
	}
	return endedIn("a section", c.err)
}

func entries(flags int64) int64 { return int64(bits.OnesCount64(uint64(flags))) }

// skipVectors passes over entries that begin with their length and type.
func (c checkpoint) skipVectors(count int64) {
	const integer, single, double = 0, 1, 2
	for range c.times(count) {
		switch length := c.word(); c.word() {
		case integer, single:
			c.skip(length, 4)
		case double:
			c.skip(length, 8)
		default:
			c.fail(errMisplaced)
		}
	}
}

func (c checkpoint) skipEnergies() {
	const counts, listCount, lists = 0b11101000, 1 << 8, 1 << 9
	var listed int64
	for bit := int64(1); bit <= c.energies; bit <<= 1 {
		switch {
		case c.energies&bit == 0:
		case bit&counts != 0:
			c.skip(8)
		case bit == listCount:
			listed = c.word()
		case bit == lists:
			c.skipVectors(listed)
		default:
			c.skipVectors(1)
		}
	}
}

func (c checkpoint) skipPulls() {
	if c.pull != 0 {
		coordinates, groups := c.word(), c.word()
		c.skip(2, 4)
		c.skipVectors(15*coordinates + 3*groups)
	}
}

// skipBiases passes over the state of the accelerated weight histogram method.
func (c checkpoint) skipBiases() {
	if c.bias == 0 {
		return
	}
	perPoint := int64(11)
	if c.version >= withLocalWeights {
		perPoint++
	}
	for range c.times(c.word()) {
		c.skip(2*4 + 8)
		c.skip(c.word(), perPoint, 8)
		c.skip(3*4 + 3*8)
		c.skip(c.word(), c.word(), c.word(), 10*8+4) // the correlations of forces
	}
	c.skip(8)
}

// skipTree passes over a value of the type that a letter names.
func (c checkpoint) skipTree(letter int64, depth int) {
	switch letter {
	case 'O', 'A': // an object, whose values have keys, or an array
		if depth == 0 {
			c.fail(errMisplaced)
		}
		for range c.times(c.word()) {
			if letter == 'O' {
				c.checkVelocities()
				c.skipTree('s', depth)
			}
			c.skipTree(c.word(), depth-1)
		}
	case 's':
		c.skip(4)
		c.skipText()
	case 'b', 'i', 'f':
		c.skip(4)
	case 'l', 'd':
		c.skip(8)
	default:
		c.fail(errMisplaced)
	}
}

// checkVelocities comes before a key. A write that is lost within an array's length can leave a shorter array that adds up.
func (c checkpoint) checkVelocities() {
	next, err := c.ahead.Peek(len(velocitiesKey) + 4)
	if length, is := bytes.CutPrefix(next, []byte(velocitiesKey)); err == nil && is && int64(binary.BigEndian.Uint32(length)) != c.atoms {
		c.fail(errMisplaced)
	}
}
