package reach

import (
	"context"
	"time"

	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

// Ask has the leader do a command that may take long. It dials for itself, since the poller may close its client at any time.
func Ask(ctx context.Context, store string, command *pb.Command) error {
	_, err := AnswerTo(ctx, store, command)
	return err
}

func AnswerTo(ctx context.Context, store string, command *pb.Command) (*pb.Answer, error) {
	leader, err := operator.Dial(ctx, store)
	if err != nil {
		return nil, err
	}
	defer leader.Close()
	return leader.Do(ctx, command)
}

func StatusWithin(ctx context.Context, store string, limit time.Duration) *pb.Status {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	leader, err := operator.Dial(ctx, store)
	if err != nil {
		return nil
	}
	defer leader.Close()
	answer, _ := leader.Do(ctx, &pb.Command{Verb: pb.Command_STATUS, Brief: true})
	return answer.GetStatus()
}

func RecoverWithSurvivors(ctx context.Context, store string) error {
	ctx, cancel := context.WithTimeout(ctx, waits.StillLimit)
	defer cancel()
	return Ask(ctx, store, &pb.Command{Verb: pb.Command_RECOVER})
}
