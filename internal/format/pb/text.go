package pb

import (
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MendText replaces each byte that is not UTF-8, in all of m's strings. Errors quote paths as they were typed, and a message
// with such a byte cannot be encoded. It writes nothing if all is valid, so m may share valid parts with other goroutines.
func MendText(m proto.Message) { mendMessage(m.ProtoReflect()) }

func mendMessage(m protoreflect.Message) {
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsMap():
			entries := value.Map()
			entries.Range(func(key protoreflect.MapKey, value protoreflect.Value) bool {
				mendValue(field.MapValue(), value, func(mended protoreflect.Value) { entries.Set(key, mended) })
				return true
			})
		case field.IsList():
			for i, list := 0, value.List(); i < list.Len(); i++ {
				mendValue(field, list.Get(i), func(mended protoreflect.Value) { list.Set(i, mended) })
			}
		default:
			mendValue(field, value, func(mended protoreflect.Value) { m.Set(field, mended) })
		}
		return true
	})
}

func mendValue(field protoreflect.FieldDescriptor, value protoreflect.Value, set func(protoreflect.Value)) {
	switch kind := field.Kind(); {
	case kind == protoreflect.MessageKind:
		mendMessage(value.Message())
	case kind == protoreflect.StringKind && !utf8.ValidString(value.String()):
		set(protoreflect.ValueOfString(strings.ToValidUTF8(value.String(), "\uFFFD")))
	}
}
