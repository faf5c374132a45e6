package blob

// Identity tells the store that was opened from any other, and from a copy that has taken its address.
func (s *Store) Identity() string { return s.id + "/" + s.firstEdition }

// Address is the folder or bucket at which this machine reaches the store.
func (s *Store) Address() string { return s.where }
