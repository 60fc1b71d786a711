package codec

import "encoding/binary"

// symbolBlock is how many symbols share a Huffman table.
const symbolBlock = 16 << 10

// appendHuffman appends a Zstandard frame (RFC 8878) of literals only. The library's encoder cannot be told not
// to search for matches, which on the symbols of real data takes a third of the codec's time and gains nothing.
// It fails if a block does not suit a Huffman code.
func (w *workspace) appendHuffman(dst, symbols []byte) ([]byte, bool) {
	const (
		window128K         = 7 << 3
		compressedBlock    = 2 << 1
		fourStreamLiterals = 2 | 3<<2 // with two sizes of 18 bits
		literalsHeader     = 5
		noSequences        = 0
	)
	dst = append(dst, 0x28, 0xb5, 0x2f, 0xfd, 0, window128K)
	// Equal blocks, since a short one could not be split into streams.
	blocks := len(symbols)/symbolBlock + 1
	for block := range blocks {
		literals := symbols[block*len(symbols)/blocks : (block+1)*len(symbols)/blocks]
		start := len(dst)
		var ok bool
		dst, ok = w.appendLiterals(append(dst, make([]byte, 8)...), literals)
		coded := dst[start+8:]
		if !ok || literalsHeader+len(coded)+1 >= len(literals) {
			return dst, false
		}
		header := uint64(literalsHeader+len(coded)+1)<<3 | compressedBlock
		if block == blocks-1 {
			header |= 1
		}
		header |= (fourStreamLiterals | uint64(len(literals))<<4 | uint64(len(coded))<<22) << 24
		binary.LittleEndian.PutUint64(dst[start:], header)
		dst = append(dst, noSequences)
	}
	return dst, true
}

// appendSymbols compresses symbols as one Zstandard frame. It searches for matches if the
// chunk repeats itself, or if that saves a hundredth of the chunk's stored size on a trial.
func (w *workspace) appendSymbols(dst, symbols []byte, residualBytes int, repeats bool) []byte {
	const trialBytes = 12 << 10
	if trial := symbols[len(symbols)/2:]; !repeats && len(trial) >= trialBytes {
		plain, _ := w.appendHuffman(w.temp[:0], trial[:trialBytes])
		w.temp = w.encoder.EncodeAll(trial[:trialBytes], plain[:0])
		if saved := (len(plain) - len(w.temp)) * len(symbols) / trialBytes; 100*saved < residualBytes {
			if coded, ok := w.appendHuffman(dst, symbols); ok {
				return coded
			}
		}
	}
	return w.encoder.EncodeAll(symbols, dst)
}
