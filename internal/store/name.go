package store

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

const s3Scheme = "s3://"

// The settings of a store in a bucket. None is a secret, so a store's name may be on a command line.
const (
	endpointOption    = "endpoint"
	regionOption      = "region"
	credentialsOption = "credentials-file"
	profileOption     = "profile"
	keyFileOption     = "key-file"
	knownAsOption     = "known-as"
)

// KeyFileEnv names the file with the cluster's key, for a store that cannot keep a secret.
const KeyFileEnv = "KEDGE_KEY_FILE"

// variables give the settings that a name leaves out. The first that is set wins.
var variables = map[string][]string{
	endpointOption:    {"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"},
	regionOption:      {"AWS_REGION", "AWS_DEFAULT_REGION"},
	credentialsOption: {"AWS_SHARED_CREDENTIALS_FILE"},
	profileOption:     {"AWS_PROFILE"},
	keyFileOption:     {KeyFileEnv},
	knownAsOption:     nil,
}

// maxPrefix leaves room for Kedge's names in S3's keys of 1,024 bytes.
const maxPrefix = 800

// Name is what a user calls a store: a directory, or s3://BUCKET/PREFIX?SETTING=VALUE&...
type Name struct {
	Dir string // absolute; empty for a bucket

	bucket, prefix string
	options        url.Values
}

// IsPath reports whether text names a store by its directory.
func IsPath(text string) bool { return text != "" && !strings.Contains(text, "://") }

// CheckNotRemote refuses the name for a new store if another tool or a shell would read it as some other place than a directory below this one.
func CheckNotRemote(text string) error {
	first, _, _ := strings.Cut(text, "/")
	if !IsPath(text) || !strings.Contains(first, ":") && !strings.HasPrefix(first, "~") && !strings.HasPrefix(first, "$") {
		return nil
	}
	return errcode.New(errcode.Invalid, "%s would be a directory below the current one, since Kedge reaches no host or remote, and expands no ~ or variable: "+
		"give the whole path of a directory that is mounted here, or s3://BUCKET/PREFIX, or begin with ./ if you mean that name", text)
}

// Parse reads a store's name. Its errors do not repeat a URL, in which a user may have put a password.
func Parse(text string) (Name, error) {
	if text == "" {
		return Name{}, errcode.New(errcode.Invalid, "no store: give --store or set KEDGE_STORE to a directory that all nodes share, or to s3://BUCKET/PREFIX")
	}
	if IsPath(text) && !strings.HasPrefix(text, "s3:/") { // which a script's function for paths makes of a URL
		dir, err := vfs.Abs(text)
		if err != nil {
			return Name{}, errcode.New(errcode.Invalid, "store %s: %w", text, err)
		}
		return Name{Dir: dir}, nil
	}
	rest, isS3 := strings.CutPrefix(text, s3Scheme)
	rest, query, _ := strings.Cut(rest, "?")
	bucket, prefix, _ := strings.Cut(strings.TrimRight(rest, "/"), "/")
	options, err := url.ParseQuery(query)
	switch {
	case !isS3:
		return Name{}, errcode.New(errcode.Invalid, "that kind of URL is not a store: give a directory, or s3://BUCKET/PREFIX")
	case s3utils.CheckValidBucketName(bucket) != nil || strings.Contains(bucket, ":"):
		return Name{}, errcode.New(errcode.Invalid, "the store's URL names no bucket: give s3://BUCKET/PREFIX, with the server in AWS_ENDPOINT_URL and the keys in the environment")
	case prefix != "" && checkKey(prefix) != nil || len(prefix) > maxPrefix || strings.ContainsFunc(prefix, func(r rune) bool { return r < ' ' }):
		return Name{}, errcode.New(errcode.Invalid, "the prefix of a store in bucket %s must be text of at most %d bytes, without empty, . or .. parts", bucket, maxPrefix)
	}
	known := err == nil
	for option, values := range options {
		_, exists := variables[option]
		known = known && exists && len(values) == 1
	}
	if !known {
		return Name{}, errcode.New(errcode.Invalid, "after its ?, a store's URL takes only these settings, each once: %s", strings.Join(slices.Sorted(maps.Keys(variables)), ", "))
	}
	if strings.Contains(options.Get(knownAsOption), "@") {
		return Name{}, errcode.New(errcode.Invalid, "%s takes a name for the server alone, with no @", knownAsOption)
	}
	return Name{bucket: bucket, prefix: prefix, options: options}, nil
}

// QuoteSetting returns a value as it is written after the = of a setting.
func QuoteSetting(value string) string {
	return strings.NewReplacer("%2F", "/", "%3A", ":", "%40", "@").Replace(url.QueryEscape(value))
}

func (n Name) short() string { return s3Scheme + path.Join(n.bucket, n.prefix) }

// Below returns the text for another store, within the prefix of this one in a bucket.
func (n Name) Below(key, keyFile string) string {
	n.prefix, n.options = path.Join(n.prefix, key), maps.Clone(n.options)
	n.options.Set(keyFileOption, keyFile)
	return n.short() + "?" + n.options.Encode()
}

func (n Name) setting(option string) string {
	value := n.options.Get(option)
	for _, variable := range variables[option] {
		value = cmp.Or(value, os.Getenv(variable))
	}
	return value
}

// endpoint has no default, so that a forgotten variable sends nothing to a stranger.
func (n Name) endpoint() (*url.URL, error) {
	u, err := url.Parse(n.setting(endpointOption))
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil || strings.Trim(u.Path, "/")+u.RawQuery+u.Fragment != "" {
		return nil, errcode.New(errcode.Invalid, "store %s needs its server: set AWS_ENDPOINT_URL to just a scheme, a host and any port, such as https://s3.eu-west-1.amazonaws.com", n.short())
	}
	usualPort := map[string]string{"http": ":80", "https": ":443"}[u.Scheme]
	return &url.URL{Scheme: u.Scheme, Host: strings.TrimSuffix(strings.ToLower(u.Host), usualPort)}, nil
}

// location includes the server, since a copy on another may have the same bucket and prefix. No setting replaces those two,
// or a copy could pass for the store, and the store for a copy. A server that is known as a directory serves that directory.
func (n Name) location() (string, error) {
	endpoint, err := n.endpoint()
	if err != nil {
		return "", err
	}
	server := cmp.Or(n.setting(knownAsOption), endpoint.Host)
	if filepath.IsAbs(server) {
		return filepath.Join(server, n.prefix), nil
	}
	return n.short() + "@" + server, nil
}

// BucketLocation returns the Location of a store in a bucket, which takes no request, or "" for any other text.
func BucketLocation(text string) string {
	name, err := Parse(text)
	if err != nil || name.Dir != "" {
		return ""
	}
	location, _ := name.location()
	return location
}

// OnAnotherServer reports whether two Locations differ only in their servers' addresses, which may or may not lead to one server.
func OnAnotherServer(a, b string) bool {
	place := func(location string) string { return location[:strings.LastIndex(location, "@")+1] }
	return a != b && strings.HasPrefix(place(a), s3Scheme) && place(a) == place(b)
}

// AsSeenBy returns what a store's name means in another process's environment.
func AsSeenBy(getenv func(string) string, text string) string {
	name, err := Parse(text)
	if err != nil || name.Dir != "" || name.options.Get(endpointOption) != "" {
		return text
	}
	for _, variable := range variables[endpointOption] {
		if server := getenv(variable); server != "" {
			name.options.Set(endpointOption, server)
			return name.short() + "?" + name.options.Encode()
		}
	}
	return text
}

// ServerOf returns the endpoint of a store in a bucket, or "" for any other text.
func ServerOf(text string) string {
	if name, err := Parse(text); err == nil && name.Dir == "" {
		if endpoint, err := name.endpoint(); err == nil {
			return endpoint.String()
		}
	}
	return ""
}

// Caused reports whether an error is about a file of the store with this name.
func Caused(text string, err error) bool {
	name, unnamed := Parse(text)
	call, ok := errors.AsType[*fs.PathError](err)
	return unnamed == nil && ok && strings.HasPrefix(call.Path, cmp.Or(name.Dir, name.short())+"/")
}

// SameName reports whether two names plainly mean one store: they are equal, or lead to one place. It asks no server.
func SameName(a, b string) bool {
	if a == b {
		return a != ""
	}
	first, errFirst := Parse(a)
	second, errSecond := Parse(b)
	if errFirst != nil || errSecond != nil {
		return false
	}
	if first.Dir == "" && second.Dir == "" {
		same := func() bool {
			one, errOne := first.location()
			other, errOther := second.location()
			return errOne == nil && errOther == nil && one == other
		}
		if same() {
			return true
		}
		first.options.Del(knownAsOption)
		second.options.Del(knownAsOption)
		return same()
	}
	one, errOne := os.Stat(a)
	other, errOther := os.Stat(b)
	return errOne == nil && errOther == nil && os.SameFile(one, other)
}
