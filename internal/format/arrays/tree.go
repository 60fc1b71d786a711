package arrays

// leafBoxes is the most boxes that a tree tests one by one.
const leafBoxes = 8

// tree finds the boxes of a list that meet another box.
type tree struct {
	boxes []Box
	root  *branch
}

type branch struct {
	hull      Box
	low, high *branch
	members   []int32 // of a leaf
}

func newTree(boxes []Box) *tree {
	t := &tree{boxes: boxes}
	members := make([]int32, len(boxes))
	for i := range members {
		members[i] = int32(i)
	}
	if len(boxes) > 0 {
		t.root = t.grow(members)
	}
	return t
}

// grow splits the members in the middle of the dimension in which their corners are furthest apart.
func (t *tree) grow(members []int32) *branch {
	b := &branch{hull: t.boxes[members[0]]}
	highest := b.hull.Lo
	for _, i := range members {
		box := &t.boxes[i]
		b.hull.include(box)
		for d := range box.Dims {
			highest[d] = max(highest[d], box.Lo[d])
		}
	}
	along := 0
	for d := range b.hull.Dims {
		if highest[d]-b.hull.Lo[d] > highest[along]-b.hull.Lo[along] {
			along = d
		}
	}
	spread := highest[along] - b.hull.Lo[along]
	if len(members) <= leafBoxes || spread == 0 {
		b.members = members
		return b
	}
	low := 0
	for at, i := range members {
		if t.boxes[i].Lo[along] <= b.hull.Lo[along]+spread/2 {
			members[at], members[low] = members[low], i
			low++
		}
	}
	b.low, b.high = t.grow(members[:low]), t.grow(members[low:])
	return b
}

// find visits the index of each box that meets the given one.
func (t *tree) find(box *Box, visit func(int)) { t.search(t.root, box, visit) }

func (t *tree) search(b *branch, box *Box, visit func(int)) {
	if b == nil || !b.hull.meets(box) {
		return
	}
	for _, i := range b.members {
		if t.boxes[i].meets(box) {
			visit(int(i))
		}
	}
	t.search(b.low, box, visit)
	t.search(b.high, box, visit)
}

// overlap returns the indexes of two boxes that meet, if any do.
func overlap(boxes []Box) (first, second int, found bool) {
	t := newTree(boxes)
	for first = range boxes {
		t.find(&boxes[first], func(i int) {
			if i != first {
				second, found = i, true
			}
		})
		if found {
			break
		}
	}
	return first, second, found
}
