package watched

// length is an output's size between two of its writes. It can be read only after the
// fact, and the kernel tells of a write only once that is over. So a reading counts
// when it has been repeated, or a restart file was written after it, with no write between.
type length struct {
	bytes      int64
	read, sure bool
}

// keptLabels bounds how many sets may pass before one of them is saved.
const keptLabels = 64

func (o *observer) markLengths(label string) {
	if o.lengths[label] == nil {
		o.lengths[label], o.labels = map[string]*length{}, append(o.labels, label)
	}
	if len(o.labels) > keptLabels {
		delete(o.lengths, o.labels[0])
		o.labels = o.labels[1:]
	}
	for path, l := range o.outputs {
		l.sure = l.sure || l.read
		o.lengths[label][path] = l
	}
}

// unknown stands for the length of an output that cannot be told.
const unknown = -1

// lengthsAt returns how long the outputs were when this node wrote its part of a
// set, and which of them it appends to. One that did not exist has no length. It
// names an output that has just grown by a write that it has not heard of.
func (o *observer) lengthsAt(label string, present []string) (lengths map[string]int64, appended []string, growing string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	lengths = map[string]int64{}
	for _, path := range present {
		if lengths[path] = o.initial[path]; stampOf(path).bytes != lengths[path] {
			lengths[path] = unknown
		}
	}
	for path, mine := range o.appended {
		if !mine {
			continue
		}
		appended, lengths[path] = append(appended, path), unknown
		if l := o.lengths[label][path]; l != nil && l.sure {
			lengths[path] = l.bytes
		} else if l == nil && o.lengths[label] != nil {
			delete(lengths, path)
		}
		now, bytes := o.outputs[path], stampOf(path).bytes
		if o.readEvents(); now == o.outputs[path] && now.sure && now.bytes < bytes {
			growing = path
		}
	}
	return lengths, appended, growing
}
