package meta

// ProofFlags have a gateway answer a Stat or a List with the executors' signatures (spec/SPEC.md §17).
const ProofFlags = NoLocator | WithDetails

// ProofWeight is what such a request weighs beyond the read itself, since it has a bundle to itself.
const ProofWeight Weight = 32

// WantsProof reports whether r is one.
func (r *Request) WantsProof() bool {
	return r.Flags&ProofFlags == ProofFlags && (r.Op == OpStat || r.Op == OpList)
}

// ProofReply encodes the answer to one.
func ProofReply(proof []byte) []byte { return appendTexts(append(OK.Reply(), tagValue), string(proof)) }
