package mount

import (
	"ledgerline/internal/core/access"
	"ledgerline/meta"
)

// alias is for an ordinary user who mounts with a certificate that names somebody else, such as the administrator. The kernel
// judges her by her own numbers, and would shut her out of the very files that she makes. So those are shown as hers.
// The zero alias changes nothing.
type alias struct {
	localUID, certifiedUID uint32
	localGID, certifiedGID uint32
}

func newAlias(local, certified meta.User) alias {
	if local.UID == 0 || local.UID == certified.UID {
		return alias{}
	}
	a := alias{localUID: local.UID, certifiedUID: certified.UID}
	if !access.InGroup(local, certified.GID) {
		a.localGID, a.certifiedGID = local.GID, certified.GID
	}
	return a
}

func (a *alias) shown(attr meta.Attr) meta.Attr {
	if attr.UID == a.certifiedUID {
		attr.UID = a.localUID
	}
	if attr.GID == a.certifiedGID {
		attr.GID = a.localGID
	}
	return attr
}

// translate lets a program give a file the owner that it was shown, as `cp -a` does. The superuser can give any, and so means what she says.
func (a *alias) translate(request *meta.Request) {
	if a.certifiedUID == 0 {
		return
	}
	if request.Set&meta.SetUID != 0 && request.UID == a.localUID {
		request.UID = a.certifiedUID
	}
	if request.Set&meta.SetGID != 0 && request.GID == a.localGID {
		request.GID = a.certifiedGID
	}
}
