package access

import (
	"slices"
	"testing"

	"ledgerline/meta"
)

func TestTheRuleOfTheSpecification(t *testing.T) {
	const owner, group, stranger = 10, 20, 30
	owners, groups, others := [3]uint32{0o400, 0o200, 0o100}, [3]uint32{0o40, 0o20, 0o10}, [3]uint32{0o4, 0o2, 0o1}
	cases := []struct {
		name string
		user meta.User
		// needs has the bits of a mode that let her read, write and search.
		needs         [3]uint32
		inGroup, owns bool
	}{
		{"the superuser", meta.User{}, [3]uint32{}, false, true},
		{"the superuser in the group", meta.User{GID: group}, [3]uint32{}, true, true},
		{"the owner", meta.User{UID: owner, GID: stranger}, owners, false, true},
		{"the owner in the group", meta.User{UID: owner, GID: group}, owners, true, true},
		{"a member by her gid", meta.User{UID: stranger, GID: group}, groups, true, false},
		{"a member by a further group", meta.User{UID: stranger, GID: stranger, Groups: []uint32{5, group}}, groups, true, false},
		{"a stranger", meta.User{UID: stranger, GID: stranger, Groups: []uint32{5}}, others, false, false},
		{"a stranger with gid 0", meta.User{UID: stranger}, others, false, false},
		{"a stranger with the numbers exchanged", meta.User{UID: group, GID: owner}, others, false, false},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			attr := &meta.Attr{UID: owner, GID: group}
			if InGroup(c.user, group) != c.inGroup || Owns(c.user, attr) != c.owns {
				t.Errorf("InGroup is %v, and Owns is %v", InGroup(c.user, group), Owns(c.user, attr))
			}
			for mode := range uint32(0o10000) {
				attr.Mode = mode
				for rights := range uint32(8) {
					isLacking := func(right uint32) bool {
						bit := c.needs[slices.Index([]uint32{Read, Write, Search}, right)]
						return rights&right != 0 && mode&bit != bit
					}
					want := !isLacking(Read) && !isLacking(Write) && !isLacking(Search)
					if May(c.user, attr, rights) != want {
						t.Fatalf("May is %v for rights %o under mode %04o", !want, rights, mode)
					}
				}
			}
		})
	}
}
