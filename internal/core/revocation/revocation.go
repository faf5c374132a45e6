// Package revocation reads and writes the entries of a cell's list of revocations.
//
//	SERIAL           bars one certificate
//	name:HASH:STAMP  bars every certificate of a name that was issued up to a time
//	ENTRY@TIME       says that all which ENTRY bars has expired by then, in seconds since 1970
//	ENTRY@by:HASH    says which administrator added ENTRY, and is forgotten with it
//	inherited        says that an added cell has copied the first cell's list
//	forwards@C:TIME  says that cell C has written the forwards that it lost before its leap at that time
//
// An earlier release takes each for a serial number, and so keeps it.
package revocation

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Inherited is the last entry that an added cell needs before it serves.
const Inherited = "inherited"

// ForwardsMended returns the entry which says that a cell has compared its root with the others' since a leap.
func ForwardsMended(cell string, leaptAt int64) string {
	return fmt.Sprint(mendingsOf(cell), leaptAt)
}

func mendingsOf(cell string) string { return "forwards@" + cell + ":" }

// LastMending returns the last such entry of a cell, or "".
func LastMending(entries []string, cell string) string {
	prefix := mendingsOf(cell)
	for _, entry := range slices.Backward(entries) {
		if strings.HasPrefix(entry, prefix) {
			return entry
		}
	}
	return ""
}

// MaxEntries is the room in a list, which is part of every snapshot. A revocation takes three, until its certificates expire.
const MaxEntries = 40_000

const namePrefix = "name:"

// Bearer is what a certificate is judged by.
type Bearer struct {
	Serial, Name string
	// Issued is by the issuer's clock, in nanoseconds since 1970. It is 0 if the certificate does not say.
	Issued int64
}

// Key stands for a name in its entries. It is short however long the name is.
func Key(name string) string {
	sum := sha256.Sum256([]byte(name))
	return fmt.Sprintf("%s%x", namePrefix, sum[:16])
}

// OfName returns the entry that bars a name's certificates, but for those that are issued later.
func OfName(name string, issuedBy int64) string { return fmt.Sprintf("%s:%d", Key(name), issuedBy) }

// ParseName undoes OfName, as far as the name's Key.
func ParseName(entry string) (key string, issuedBy int64, isName bool) {
	at := strings.LastIndexByte(entry, ':')
	issuedBy, err := strconv.ParseInt(entry[at+1:], 10, 64)
	return entry[:max(at, 0)], issuedBy, err == nil && strings.HasPrefix(entry, namePrefix)
}

// Lapse returns the entry that lets another be forgotten.
func Lapse(entry string, expiry time.Time) string { return fmt.Sprintf("%s@%d", entry, expiry.Unix()) }

// Until returns the entries of one revocation, given when all that it bars has expired, in seconds since 1970, or 0 for never.
func Until(entry string, expires int64) []string {
	expiry := Never
	if expires != 0 {
		expiry = time.Unix(expires, 0)
	}
	// The expiry comes first, since an entry that has none is kept for good.
	return []string{Lapse(entry, expiry), entry}
}

// Edition tells a list from what it was before its last change, which appended an entry. It is never 0.
func Edition(entries []string) uint32 {
	if len(entries) == 0 {
		return 1
	}
	return max(crc32.Update(uint32(len(entries)), crc32.IEEETable, []byte(entries[len(entries)-1])), 2)
}

// Certificates counts the serial numbers and names that are barred.
func Certificates(entries []string) (count int) {
	for _, entry := range entries {
		if entry != Inherited && !strings.Contains(entry, "@") {
			count++
		}
	}
	return count
}

// Missing returns the entries that none of some lists has, each once.
func Missing(entries []string, lists ...[]string) []string {
	if len(entries) == 0 {
		return nil
	}
	var all List
	all.Add(slices.Concat(lists...)...)
	known := len(all.entries)
	all.Add(entries...)
	return all.Entries()[known:]
}

// List only grows. Its zero value is empty.
type List struct {
	entries []string
	has     map[string]bool
	// issuedBy is the latest stamp that is barred, by the key of the name.
	issuedBy map[string]int64
	// stamps are those of all names.
	stamps map[int64]bool
}

// Add reports whether any of the entries is new.
func (l *List) Add(entries ...string) bool {
	if l.has == nil {
		l.has = map[string]bool{}
		l.issuedBy = map[string]int64{}
		l.stamps = map[int64]bool{}
	}
	known := len(l.entries)
	for _, entry := range entries {
		if l.has[entry] {
			continue
		}
		l.has[entry] = true
		l.entries = append(l.entries, entry)
		if key, stamp, isName := ParseName(entry); isName {
			l.issuedBy[key] = max(l.issuedBy[key], stamp)
			l.stamps[stamp] = true
		}
	}
	return len(l.entries) > known
}

// Has reports whether an entry has been added.
func (l *List) Has(entry string) bool { return l.has[entry] }

// Entries are in the order in which they were added, and never change.
func (l *List) Entries() []string { return slices.Clip(l.entries) }

// Bars reports whether a certificate is revoked.
func (l *List) Bars(b Bearer) bool {
	issuedBy, named := l.issuedBy[Key(b.Name)]
	return l.has[b.Serial] || named && b.Issued <= issuedBy
}

// SparesByDate reports whether a certificate's name is revoked, and only its issuer's clock says
// that it is younger. An issuer that knows of a revocation ahead of its clock writes the next nanosecond.
func (l *List) SparesByDate(b Bearer) bool {
	_, named := l.issuedBy[Key(b.Name)]
	return named && !l.Bars(b) && !l.stamps[b.Issued-1]
}
