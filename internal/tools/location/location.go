// Package location parses the argument with which a command names a bucket of an S3 store.
package location

import (
	"fmt"
	"net/url"
	"strings"
)

// Location is the keys of a bucket that start with Prefix.
type Location struct {
	// Endpoints has the URLs of one or more servers of the store.
	Endpoints      []url.URL
	Bucket, Prefix string
}

// Parse takes http[s]://HOST[:PORT][,HOST[:PORT]...]/BUCKET[/PREFIX]. The prefix is not percent-decoded.
func Parse(text string) (parsed Location, _ error) {
	scheme, rest, _ := strings.Cut(text, "://")
	hosts, path, _ := strings.Cut(rest, "/")
	parsed.Bucket, parsed.Prefix, _ = strings.Cut(path, "/")
	for host := range strings.SplitSeq(hosts, ",") {
		endpoint, err := url.Parse(scheme + "://" + host)
		if err != nil || (scheme != "http" && scheme != "https") || host == "" || endpoint.Host != host || parsed.Bucket == "" {
			return parsed, fmt.Errorf("%q is not of the form http[s]://HOST[:PORT][,HOST[:PORT]...]/BUCKET[/PREFIX]", text)
		}
		parsed.Endpoints = append(parsed.Endpoints, *endpoint)
	}
	return parsed, nil
}
