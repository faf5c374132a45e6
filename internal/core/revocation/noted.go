package revocation

import (
	"strconv"
	"strings"
)

// Request is a revocation as an administrator gives it: of a serial number, or else of a name. Expires is as for Until.
type Request struct {
	Serial, Name      string
	IssuedBy, Expires int64
}

// RequestsBehind undoes Until. An entry has only a name's hash, so it counts those whose names are not among the given ones.
func RequestsBehind(entries, names []string) (requests []Request, unknown int) {
	byKey := map[string]string{}
	for _, name := range names {
		byKey[key(name)] = name
	}
	for _, entry := range entries {
		subject, expiry, _ := strings.Cut(entry, "@")
		expires, err := strconv.ParseInt(expiry, 10, 64)
		if err != nil {
			continue
		}
		if expires == Never.Unix() {
			expires = 0
		}
		rest, isName := strings.CutPrefix(subject, namePrefix)
		hash, stamp, _ := strings.Cut(rest, ":")
		issuedBy, err := strconv.ParseInt(stamp, 10, 64)
		switch name := byKey[namePrefix+hash]; {
		case !isName:
			requests = append(requests, Request{Serial: subject, Expires: expires})
		case name != "" && err == nil:
			requests = append(requests, Request{Name: name, IssuedBy: issuedBy, Expires: expires})
		default:
			unknown++
		}
	}
	return requests, unknown
}
