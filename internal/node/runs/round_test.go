package runs

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"halyard.example/kedge/internal/base/errcode"
)

func TestOnlyTheLeaderCallsACheckpointLost(t *testing.T) {
	lost, mismatch := errcode.New(errcode.Lost, "no such bundle"), errcode.New(errcode.Mismatch, "too short")
	replaced := errcode.New(errcode.Replaced, "a newer run has begun")
	current, old := &round{run: &run{}}, &round{run: &run{refused: replaced}}

	assert.Equal(t, lost, current.answer(lost, nil))
	assert.Equal(t, replaced, old.answer(lost, nil))
	assert.Equal(t, context.Canceled, current.answer(lost, context.Canceled))
	assert.Equal(t, mismatch, old.answer(mismatch, context.Canceled))
	assert.NoError(t, current.answer(nil, nil))
}
