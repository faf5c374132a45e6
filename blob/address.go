package blob

import (
	"errors"
	"net/url"
	"regexp"
	"strings"
)

// Every user can read a store's address, so it holds no secret. These errors do not repeat the address, since it might.
var (
	errAddress       = errors.New("a bucket is named as https://HOST/BUCKET[/PREFIX]")
	errSecretAddress = errors.New("every user can read a store's address, so it cannot have keys, a query or a fragment; " +
		"give keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and write an @ in a prefix as %40")
)

// bucketForm also matches an address with keys whose scheme is missing or mistyped, which must not pass for a folder.
var bucketForm = regexp.MustCompile(`://|^(?i:https?):|^[^/]*:.*@`)

func parseBucketAddress(where string) (*url.URL, error) {
	// A secret key may have a slash in it, after which a parser takes the @ for part of the path.
	if strings.ContainsAny(where, "@?#") {
		return nil, errSecretAddress
	}
	address, err := url.Parse(where)
	if err != nil || address.Scheme != "https" && address.Scheme != "http" || address.Host == "" || strings.Trim(address.Path, "/") == "" {
		return nil, errAddress
	}
	return address, nil
}

// withoutSecrets takes from a stored address the parts that release 95de1ea accepted and made no use of.
func withoutSecrets(where string) string {
	address, err := url.Parse(where)
	if err != nil || address.Scheme == "" || !strings.ContainsAny(where, "@?#") {
		return where
	}
	return address.Scheme + "://" + address.Host + strings.ReplaceAll(address.EscapedPath(), "@", "%40")
}
