package pb

// Weight stands for how long b takes on its way to or from the store. That is mostly its packed size.
// But one that packs very well waits for its node's cores, and has its raw size, as has one whose packed size is unknown.
func (b *Bundle) Weight() int64 {
	const veryWell = 16
	if b.GetPackedBytes() > b.GetBytes()/veryWell {
		return b.GetPackedBytes()
	}
	return b.GetBytes()
}
