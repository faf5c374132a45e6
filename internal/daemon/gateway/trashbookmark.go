package gateway

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"strings"
	"sync"

	"ledgerline/meta"
)

// A bookmark is a position in the trash that a user may go on from, but not read, since it has another's name in it.
// Only the process that sealed it can open it. Any other begins again at the position that the request has in the clear.

const bookmarkNumbers = 3 * 8

var bookmarkCipher = sync.OnceValue(func() cipher.AEAD {
	key := make([]byte, 32)
	rand.Read(key)
	block, _ := aes.NewCipher(key)                 // the key has a length of AES
	aead, _ := cipher.NewGCMWithRandomNonce(block) // and the block is AES's
	return aead
})

// sealBookmark binds it to the inode that was asked about. All have one length.
func sealBookmark(position meta.TrashKey, about uint64) string {
	plain := make([]byte, bookmarkNumbers+meta.MaxName)
	for i, number := range []uint64{position.Deadline, position.Directory, position.Version} {
		binary.BigEndian.PutUint64(plain[8*i:], number)
	}
	copy(plain[bookmarkNumbers:], position.Name)
	return base64.RawURLEncoding.EncodeToString(bookmarkCipher().Seal(nil, nil, plain, binary.BigEndian.AppendUint64(nil, about)))
}

func openBookmark(bookmark string, about uint64) (position meta.TrashKey, isOurs bool) {
	sealed, err := base64.RawURLEncoding.DecodeString(bookmark)
	if err != nil {
		return position, false
	}
	plain, err := bookmarkCipher().Open(nil, nil, sealed, binary.BigEndian.AppendUint64(nil, about))
	if err != nil {
		return position, false
	}
	for i, number := range []*uint64{&position.Deadline, &position.Directory, &position.Version} {
		*number = binary.BigEndian.Uint64(plain[8*i:])
	}
	position.Name = strings.TrimRight(string(plain[bookmarkNumbers:]), "\x00")
	return position, true
}
