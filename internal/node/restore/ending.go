package restore

import (
	"bytes"
	"io"

	"halyard.example/kedge/internal/format/bundle"
)

// endShare of a bundle's bytes is more than its index takes, unless it has very many regions.
const endShare = 16 << 10

// withEnding reads so many of a file's last bytes at once, and serves from those what it can. It is for one goroutine.
func withEnding(from bundle.Source, most int64) bundle.Source {
	var ending []byte
	return func(offset, length int64) (io.ReadCloser, error) {
		if offset >= 0 || -offset > most {
			return from(offset, length)
		}
		if ending == nil {
			body, err := from(-most, most)
			if err != nil {
				return nil, err
			}
			defer body.Close()
			all, err := io.ReadAll(body)
			if err != nil {
				return nil, err
			}
			ending = all
		}
		rest := ending[max(0, int64(len(ending))+offset):]
		return io.NopCloser(io.LimitReader(bytes.NewReader(rest), length)), nil
	}
}
