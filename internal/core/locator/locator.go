// Package locator reads the locators that package blob makes. Gateways need that too, and link no store.
package locator

import (
	"regexp"
	"strconv"
)

// Parts are those of CLUSTER/XX/INODE-VERSION-RANDOM[-ERA][.large][+KEY][+ROOT], which docs/developing/CONTENTS.md explains.
type Parts struct {
	Cluster string
	// Inode is the one file that may point at the blob, and Version the one version of it that the blob may replace.
	Inode, Version uint64
	Era, Key, Root string
}

// Any client can set a locator, so nothing else is ever used as a path.
var form = regexp.MustCompile(`^([0-9a-f]{16})/[0-9a-f]{2}/(\d{1,20})-(\d{1,20})-[A-Z2-7]{16}(?:-([0-9a-f]{32}))?(?:\.large)?(?:\+([A-Z2-7]{26}))?(?:\+([0-9a-f]{64}))?$`)

// Parse reports false for any other text, which may be a locator of some other store.
func Parse(text string) (Parts, bool) {
	match := form.FindStringSubmatch(text)
	if match == nil {
		return Parts{}, false
	}
	inode, inodeErr := strconv.ParseUint(match[2], 10, 64)
	version, versionErr := strconv.ParseUint(match[3], 10, 64)
	return Parts{match[1], inode, version, match[4], match[5], match[6]}, inodeErr == nil && versionErr == nil
}
