package intake

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"encoding/binary"
	"strings"

	"ledgerline/meta"
)

// A bookmark is a position in the trash that a user may go on from, but not read, since it has another's name in it.
// Only the gateway that sealed it can open it. Any other begins again at the position that the request has in the clear.

const (
	bookmarkNumbers = 3 * 8
	nonceBytes      = 12
)

func (in *Intake) bookmarkCipher() cipher.AEAD {
	if in.bookmarks == nil {
		key := make([]byte, 32)
		in.env.Random(key)
		block, _ := aes.NewCipher(key)         // the key has a length of AES
		in.bookmarks, _ = cipher.NewGCM(block) // and the block is AES's
	}
	return in.bookmarks
}

// sealBookmark binds it to the inode that was asked about. All have one length.
func (in *Intake) sealBookmark(position meta.TrashKey, about uint64) string {
	plain := make([]byte, bookmarkNumbers+meta.MaxName)
	for i, number := range []uint64{position.Deadline, position.Directory, position.Version} {
		binary.BigEndian.PutUint64(plain[8*i:], number)
	}
	copy(plain[bookmarkNumbers:], position.Name)
	nonce := make([]byte, nonceBytes)
	in.env.Random(nonce)
	return base64.RawURLEncoding.EncodeToString(in.bookmarkCipher().Seal(nonce, nonce, plain, binary.BigEndian.AppendUint64(nil, about)))
}

func (in *Intake) openBookmark(bookmark string, about uint64) (position meta.TrashKey, isOurs bool) {
	sealed, err := base64.RawURLEncoding.DecodeString(bookmark)
	if err != nil || len(sealed) < nonceBytes {
		return position, false
	}
	plain, err := in.bookmarkCipher().Open(nil, sealed[:nonceBytes], sealed[nonceBytes:], binary.BigEndian.AppendUint64(nil, about))
	if err != nil {
		return position, false
	}
	for i, number := range []*uint64{&position.Deadline, &position.Directory, &position.Version} {
		*number = binary.BigEndian.Uint64(plain[8*i:])
	}
	position.Name = strings.TrimRight(string(plain[bookmarkNumbers:]), "\x00")
	return position, true
}
