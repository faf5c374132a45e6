package link

import "ledgerline/internal/core/wire"

// appendPreviousFrame sends a message to a peer of the last release, which speaks protocol 3
// and would close its link on a kind of message that it does not know.
func appendPreviousFrame(dst []byte, m *wire.Message) ([]byte, error) {
	switch m.Body.(type) {
	case *wire.Message_Ping:
		// No monitor then reaches that peer, so none is fitter than another for it.
		return append(dst, ping...), nil
	}
	return appendFrame(dst, m)
}
