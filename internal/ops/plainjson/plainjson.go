// Package plainjson turns messages into the JSON that scripts expect. Unlike
// protojson it leaves 64-bit integers as numbers, and it omits no field.
package plainjson

import (
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Object returns m's fields by name, for encoding/json. An absent message is null.
func Object(m proto.Message) map[string]any {
	message := m.ProtoReflect()
	if !message.IsValid() {
		return nil
	}
	object := map[string]any{}
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		object[f.TextName()] = field(f, message.Get(f))
	}
	return object
}

// Array returns an Object for each message, and is never null.
func Array[M proto.Message](messages []M) []map[string]any {
	objects := make([]map[string]any, len(messages))
	for i, m := range messages {
		objects[i] = Object(m)
	}
	return objects
}

func field(f protoreflect.FieldDescriptor, v protoreflect.Value) any {
	switch {
	case f.IsList():
		items := make([]any, v.List().Len())
		for i := range items {
			items[i] = single(f, v.List().Get(i))
		}
		return items
	case f.IsMap():
		items := map[string]any{}
		for key, item := range v.Map().Range {
			items[key.String()] = single(f.MapValue(), item)
		}
		return items
	}
	return single(f, v)
}

func single(f protoreflect.FieldDescriptor, v protoreflect.Value) any {
	switch f.Kind() {
	case protoreflect.MessageKind:
		return Object(v.Message().Interface())
	case protoreflect.Fixed64Kind:
		// These are random names that use all 64 bits, which most JSON readers would round.
		return fmt.Sprintf("%016x", v.Uint())
	}
	return v.Interface()
}
