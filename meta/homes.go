package meta

// HomesXattr is the attribute of the root in which gateways record which volumes are genuine.
// A GetXattr of it that has a voucher as its Value gets only that one, and needs only the right to search the root.
const HomesXattr = "system.ledgerline.homes"

// ValueReply encodes the reply to a GetXattr.
func ValueReply(value string) []byte { return appendTexts(append(OK.Reply(), tagValue), value) }
