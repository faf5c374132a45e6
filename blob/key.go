package blob

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"io"
)

// key encrypts one blob, with AES-256 in counter mode. The voted digest shows any
// change, so the cipher need not. The empty key leaves a blob as it is.
type key string

func newKey() key { return key(rand.Text()[:26]) }

// streamAt returns the key stream from an offset.
func (k key) streamAt(offset int64) cipher.Stream {
	secret := sha256.Sum256([]byte(k))
	block, _ := aes.NewCipher(secret[:]) // the length is right
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return stream
}

func (k key) decrypt(stored io.Reader) io.Reader {
	if k == "" {
		return stored
	}
	return cipher.StreamReader{S: k.streamAt(0), R: stored}
}

// apply encrypts or decrypts the bytes that lie at an offset of the blob.
func (k key) apply(data []byte, offset int64) {
	if k != "" {
		k.streamAt(offset).XORKeyStream(data, data)
	}
}

// encrypt returns a blob as it is to be stored.
func (k key) encrypt(plain io.ReaderAt, size int64) *io.SectionReader {
	return io.NewSectionReader(encrypted{k, plain}, 0, size)
}

// encrypted can be read at any offset, since an upload goes in parts and repeats them.
type encrypted struct {
	key   key
	plain io.ReaderAt
}

func (e encrypted) ReadAt(buffer []byte, offset int64) (int, error) {
	n, err := e.plain.ReadAt(buffer, offset)
	e.key.apply(buffer[:n], offset)
	return n, err
}
