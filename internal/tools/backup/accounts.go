package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// rememberedDirectories bounds the memory in which directories' accounts are kept.
const rememberedDirectories = 1 << 18

// Account has one's figures and what it held, at one checkpoint.
type Account struct {
	meta.Usage
	// TrueFiles and TrueBytes stop at meta.Uncounted.
	TrueFiles, TrueBytes uint64
	// Straddled says that one of its files has a link in another account. No count says whose those bytes are.
	Straddled bool
}

// IsMiscounted reports whether its figures are not what it held.
func (c Account) IsMiscounted() bool {
	return uint64(c.Files) != c.TrueFiles || uint64(c.Bytes) != c.TrueBytes
}

// IsWrong leaves out an account that cannot be counted, or that an operator's count has declared full.
func (c Account) IsWrong() bool { return c.IsMiscounted() && !c.Straddled && c.Bytes != meta.Uncounted }

// accountant counts what each account holds (spec/SPEC.md §10), from a cell's records in order.
type accountant struct {
	rowWriter
	accounts map[uint64]*Account
	atlas    *atlas
	// sums has the files and bytes of each directory's entries, but for the bytes of shared files.
	sums *spill.Sorter
	// shared has each shared file's charge, and the directories of its stubs.
	shared *spill.Sorter
	// directory is the one whose entries are coming, and files and bytes are theirs so far.
	directory, files, bytes uint64

	remembered map[uint64]*Account
	failure    error
}

func newAccountant(s spill.Scratch) *accountant {
	return &accountant{
		accounts: map[uint64]*Account{meta.Root: {}}, remembered: map[uint64]*Account{},
		atlas: &atlas{scratch: s}, sums: s.Sorter(), shared: s.Sorter(),
	}
}

func (a *accountant) close() {
	a.atlas.close()
	a.sums.Close()
	a.shared.Close()
}

func addBytes(a, b uint64) uint64 { return min(a+b, meta.Uncounted) }

func (n *node) charge() uint64 { return addBytes(n.largeBytes, n.Size*oneIf(n.Type == meta.TypeFile)) }

func (a *accountant) add(key, value []byte) error {
	v := &decoder{left: value}
	switch key[0] {
	case accountTable:
		usage := meta.Usage{Account: keyNumber(key), Files: v.int(), Bytes: v.int(), FileLimit: v.uint(), ByteLimit: v.uint()}
		a.accounts[usage.Account] = &Account{Usage: usage}
	case directoryTable, entryTable:
		a.addEntry(keyNumber(key), value)
	case sharedTable:
		n := decodeNode(value)
		a.row(a.shared, n.Inode, aboutRow, encoder{}.uint(n.charge()))
	case orphanTable:
		n := decodeNode(value)
		if account := a.accounts[n.account]; account != nil {
			account.TrueBytes = addBytes(account.TrueBytes, n.charge())
		}
	case parentTable:
		return a.atlas.add(keyNumber(key), meta.Place{Directory: v.uint(), Name: v.rest()})
	}
	return nil
}

func (a *accountant) addEntry(directory uint64, entry []byte) {
	if directory != a.directory {
		a.fileSums()
		a.directory = directory
	}
	a.files += oneIf(directory != 0) // the root is no entry
	if isStub(entry) {
		a.row(a.shared, (&decoder{left: entry[1:]}).uint(), ownRow, encoder{}.uint(directory))
		return
	}
	n := decodeNode(entry)
	a.bytes = addBytes(a.bytes, n.charge())
}

func (a *accountant) fileSums() {
	a.row(a.sums, a.directory, ownRow, encoder{}.uint(a.files, a.bytes))
	a.files, a.bytes = 0, 0
}

// accountIn returns the account of a directory's entries.
func (a *accountant) accountIn(directory uint64) *Account {
	var way []uint64
	account := cmp.Or(a.accounts[directory], a.remembered[directory])
	// No way is longer than the atlas, unless it is a cycle.
	for account == nil && directory != 0 && len(way) <= a.atlas.rows.size/atlasRowBytes {
		way = append(way, directory)
		at, err := a.atlas.place(directory)
		a.failure = cmp.Or(a.failure, err)
		directory = at.Directory
		account = cmp.Or(a.accounts[directory], a.remembered[directory])
	}
	account = cmp.Or(account, a.accounts[meta.Root])
	if len(a.remembered) > rememberedDirectories {
		clear(a.remembered)
	}
	for _, passed := range way {
		a.remembered[passed] = account
	}
	return account
}

// wrong follows the last record.
func (a *accountant) wrong(ctx context.Context) ([]Account, error) {
	all, err := a.all(ctx)
	return slices.DeleteFunc(all, func(c Account) bool { return !c.IsWrong() }), err
}

// all follows the last record.
func (a *accountant) all(ctx context.Context) (all []Account, err error) {
	a.fileSums()
	err = eachRow(ctx, a.sums, func(directory uint64, _ byte, _ []byte, sum *decoder) {
		account := a.accountIn(directory)
		account.TrueFiles += sum.uint()
		account.TrueBytes = addBytes(account.TrueBytes, sum.uint())
	})
	if err == nil {
		err = eachNumber(ctx, a.shared, a.addShared)
	}
	for _, number := range slices.Sorted(maps.Keys(a.accounts)) {
		all = append(all, *a.accounts[number])
	}
	return all, cmp.Or(err, a.failure)
}

func (a *accountant) addShared(_ uint64, charge *decoder, stubs []*decoder) {
	account := a.accountIn(stubs[0].uint())
	account.TrueBytes = addBytes(account.TrueBytes, charge.uint())
	for _, stub := range stubs[1:] {
		other := a.accountIn(stub.uint())
		if other != account {
			account.Straddled, other.Straddled = true, true
		}
	}
}

// Survey returns the accounts of a running cell, the root's first, as of one checkpoint that is later than the call.
// A walk through the tree could not, since it would miss whatever moved behind it.
func (j Job) Survey(ctx context.Context, cell Live) ([]Account, error) {
	s, err := j.snapshot(ctx, cell)
	if err != nil {
		return nil, err
	}
	defer s.close()
	accounts := newAccountant(j.Scratch)
	defer accounts.close()
	err = s.each(ctx, "reading", accounts.add)
	if err != nil {
		return nil, err
	}
	return accounts.all(ctx)
}

// corrections has the true records of a cell's wrong accounts, by number.
type corrections map[uint64][]byte

// correctAccounts reads a whole section. Every cell is counted, since a backup does not say whether the migration to rules 6 had ended (spec/SPEC.md §19).
func (j Job) correctAccounts(ctx context.Context, s *section) (corrections, error) {
	found := corrections{}
	a := newAccountant(j.Scratch)
	defer a.close()
	err := j.readSection(ctx, s, "counting", destination{report: new(Report), put: a.add, end: func() error {
		wrong, err := a.wrong(ctx)
		for _, c := range wrong {
			found[c.Account] = encoder{}.int(int64(c.TrueFiles)).int(int64(c.TrueBytes)).uint(c.FileLimit, c.ByteLimit)
		}
		return err
	}})
	return found, err
}

func (c corrections) before(to destination) destination {
	put := func(key, value []byte) error {
		if key[0] == accountTable && c[keyNumber(key)] != nil {
			value = c[keyNumber(key)]
		}
		return to.put(key, value)
	}
	return destination{report: to.report, put: put, end: to.end}
}
