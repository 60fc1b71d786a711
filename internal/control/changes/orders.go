package changes

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"halyard.example/kedge/internal/format/pb"
)

// Orders is the long lists of the last orders in a session. Each end has one.
type Orders struct{ dispensable, lasting []uint64 }

// Lists of fewer IDs cost less to send whole than to take out.
const worthShortening = 16

// Shorten returns what to send in place of down, which it leaves as it is. That must be the next message to go.
func (o *Orders) Shorten(down *pb.Down) *pb.Down {
	if down.Orders == nil {
		return down
	}
	before := *o
	if o.note(down.Orders); len(o.dispensable)+len(o.lasting) < worthShortening {
		return down
	}
	short := shallow(down)
	short.Orders = shallow(down.Orders)
	short.Orders.Dispensable, short.Orders.Lasting = nil, nil
	short.Changes = &pb.DownChanges{Dispensable: between(before.dispensable, o.dispensable), Lasting: between(before.lasting, o.lasting)}
	return short
}

// Complete makes the session's next message whole.
func (o *Orders) Complete(down *pb.Down) {
	if down.Orders == nil {
		return
	}
	if c := down.Changes; c != nil {
		down.Orders.Dispensable, down.Orders.Lasting, down.Changes = Apply(o.dispensable, c.Dispensable), Apply(o.lasting, c.Lasting), nil
	}
	o.note(down.Orders)
}

func (o *Orders) note(orders *pb.Orders) {
	o.dispensable, o.lasting = rising(orders.Dispensable), rising(orders.Lasting)
}

// shallow returns a message that shares m's fields.
func shallow[M proto.Message](m M) M {
	twin := m.ProtoReflect().New()
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		twin.Set(field, value)
		return true
	})
	return twin.Interface().(M)
}
