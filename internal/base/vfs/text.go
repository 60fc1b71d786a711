package vfs

import (
	"fmt"
	"io"
	"os"
)

// The most that ReadText takes of a file of settings, such as a list of hosts, and of one that lists files.
const (
	MaxSettings = 16 << 20
	MaxListing  = 256 << 20
)

// ReadText is os.ReadFile for a file that the user has named, and that may be a data file by mistake. It may also be a pipe.
func ReadText(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() <= limit {
		if text, err := io.ReadAll(io.LimitReader(file, limit+1)); int64(len(text)) <= limit {
			return text, err
		}
	}
	return nil, fmt.Errorf("%s has over %d MiB, so it cannot be the text file that is meant", path, limit>>20)
}
