package store

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/url"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// wayTo returns a bucket's URL with the settings that the environment gave. If its keys are from there too, a second line tells them from others.
func wayTo(name Name, keys *accessKeys) string {
	options := url.Values{}
	for _, option := range []string{endpointOption, regionOption, knownAsOption} {
		if value := name.setting(option); value != "" {
			options.Set(option, value)
		}
	}
	if keys.file == "" {
		return fmt.Sprintf("%s?%s\n%x", name.short(), options.Encode(), sha256.Sum256([]byte(keys.current.Load().AccessKeyID)))
	}
	file, _ := vfs.Abs(keys.file)
	options.Set(credentialsOption, cmp.Or(file, keys.file))
	options.Set(profileOption, keys.profile)
	return name.short() + "?" + options.Encode()
}

// OpenByWay opens a store by the Way that another process has noted. It gives no server the keys of another.
func OpenByWay(way string) (Store, error) {
	text, wanted, _ := strings.Cut(way, "\n")
	st, err := Open(text)
	if err != nil {
		return nil, err
	}
	if _, keys, _ := strings.Cut(st.Properties().Way, "\n"); keys != wanted {
		st.Close()
		return nil, errcode.New(errcode.Invalid, "the keys in the environment are not those of %s", text)
	}
	return st, nil
}
