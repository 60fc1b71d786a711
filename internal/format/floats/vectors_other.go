//go:build !amd64

package floats

// countVectors leaves all of data to countWords.
func (f *format) countVectors(data []byte) (n int64, rest []byte) { return 0, data }
