package blob

import "os"

// Identity tells the store that was opened from any other, and from a copy that has taken its address.
func (s *Store) Identity() string { return s.id + "/" + s.firstEdition }

// Address is the folder or bucket at which this machine reaches the store.
func (s *Store) Address() string { return s.where }

// OtherAddress returns where the store was opened, unless that is known to be the place which the cluster names.
// A copy has every marker of its original, so what is at another address may be either.
func (s *Store) OtherAddress() string {
	if s.assigned == "" || s.where == s.assigned {
		return ""
	}
	opened, _ := os.Stat(s.where) // a bucket is the same file as nothing
	assigned, _ := os.Stat(s.assigned)
	if os.SameFile(opened, assigned) {
		return ""
	}
	return s.where
}
