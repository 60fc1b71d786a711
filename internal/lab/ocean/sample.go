package ocean

import (
	"slices"

	"halyard.example/kedge/internal/format/codec"
)

// DrainIntervals is how many checkpoint intervals one drain takes at Halyard.
const DrainIntervals = 6.7

// StoredBytes estimates the size of a checkpoint in the store, by compressing a
// smaller ocean of the same shape.
func (g Grid) StoredBytes() (int64, error) {
	const sampleBytes, spinSteps, chunkBytes = 12 << 20, 20, 2 << 20
	sample := GridOfBytes(min(g.Bytes(), sampleBytes), g.Seed)
	model, err := NewModel(sample, 0, 1)
	if err != nil {
		return 0, err
	}
	if err := model.spin(spinSteps); err != nil {
		return 0, err
	}
	var stored int
	for _, field := range model.Fields() {
		for chunk := range slices.Chunk(field.Data, chunkBytes) {
			encoded, _ := codec.Encode(nil, chunk)
			stored += len(encoded)
		}
	}
	return int64(float64(g.Bytes()) * float64(stored) / float64(sample.Bytes())), nil
}
