package ocean

import (
	"slices"

	"halyard.example/kedge/internal/format/codec"
)

// DrainIntervals is how many checkpoint intervals one drain takes at Halyard.
const DrainIntervals = 6.7

const sampleBytes = 12 << 20

// spun returns the fields of a whole ocean that has made a few steps.
func (g Grid) spun() ([]Field, error) {
	const spinSteps = 20
	model, err := NewModel(g, 0, 1)
	if err != nil {
		return nil, err
	}
	return model.Fields(), model.spin(spinSteps)
}

// Sample returns some of the model's state, as it lies in memory.
func Sample() (state []byte, err error) {
	fields, err := GridOfBytes(sampleBytes, 1).spun()
	for _, field := range fields {
		state = append(state, field.Data...)
	}
	return state, err
}

// StoredBytes estimates the size of a checkpoint in the store, by compressing a
// smaller ocean of the same shape.
func (g Grid) StoredBytes() (int64, error) {
	const chunkBytes = 2 << 20
	sample := GridOfBytes(min(g.Bytes(), sampleBytes), g.Seed)
	fields, err := sample.spun()
	if err != nil {
		return 0, err
	}
	var stored int
	for _, field := range fields {
		for chunk := range slices.Chunk(field.Data, chunkBytes) {
			encoded, _ := codec.Encode(nil, chunk)
			stored += len(encoded)
		}
	}
	return int64(float64(g.Bytes()) * float64(stored) / float64(sample.Bytes())), nil
}
