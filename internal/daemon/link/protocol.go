package link

import (
	"encoding/binary"
	"fmt"
	"io"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/release"
)

// Version is that of what travels on a link after the greeting.
type Version uint16

// protocol turns this release's messages into the frames of one version, and back.
// Whatever a peer on that version would not understand is converted here, so that
// no actor has to know what its peers speak.
type protocol struct {
	version     Version
	appendFrame func(dst []byte, m *wire.Message) ([]byte, error)
	decode      func(frame []byte, from *node.Peer, to node.Kind, recent *recentReplies) (queued, error)
}

// protocols are those of the releases whose rules this one has, oldest first and without a gap. Each release
// has a version of its own, even if its frames are the last one's, so that links can tell releases apart.
var protocols = []protocol{
	{version: 5, appendFrame: appendFrame, decode: decode}, // 0.7.0
	{version: 6, appendFrame: appendFrame, decode: decode}, // 0.8.0
}

// Versions returns those that this program speaks.
func Versions() release.Range[Version] {
	return release.Range[Version]{Oldest: protocols[0].version, Newest: protocols[len(protocols)-1].version}
}

// greet tells the peer which versions this end speaks, and picks the newest that both
// do. Every release greets alike. It also tells the dialer that its certificate was
// accepted, which the end of a TLS 1.3 handshake does not.
func greet(secure io.ReadWriter) (protocol, error) {
	ours := Versions()
	if err := binary.Write(secure, binary.BigEndian, ours); err != nil {
		return protocol{}, err
	}
	var theirs release.Range[Version]
	if err := binary.Read(secure, binary.BigEndian, &theirs); err != nil {
		return protocol{}, err
	}
	version, ok := ours.Agree(theirs)
	if !ok {
		return protocol{}, fmt.Errorf("the peer speaks link protocol %v, and this program %v", theirs, ours)
	}
	return protocols[version-ours.Oldest], nil
}
