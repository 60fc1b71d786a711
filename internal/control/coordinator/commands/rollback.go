package commands

import (
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// onceRolledBack answers when the store log has the rollback with this ID.
func (d *Desk) onceRolledBack(id uint64) poll {
	var stored poll
	return func() *pb.Answer {
		switch {
		case stored != nil:
		case d.cat.RolledBack(id):
			stored = d.onceStored(id)
		case d.cat.Find(id) != nil:
			return nil
		default:
			return failure(errcode.New(errcode.Lost, "the rollback did not take effect, since another command replaced it or its checkpoint went out of reach; see `kedge list`"))
		}
		return stored()
	}
}
