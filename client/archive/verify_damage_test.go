package archive

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"ledgerline/blob"
)

// Each file has a twin with the same bytes, which must neither hide the damage nor be blamed for it.
func TestVerifyNamesEachKindOfDamageToABlobInUse(t *testing.T) {
	flip := func(data []byte, at int) []byte {
		data[at] ^= 1
		return data
	}
	harms := map[string]func([]byte) []byte{
		"first bit":  func(data []byte) []byte { return flip(data, 0) },
		"middle bit": func(data []byte) []byte { return flip(data, len(data)/2) },
		"last bit":   func(data []byte) []byte { return flip(data, len(data)-1) },
		"shorter":    func(data []byte) []byte { return data[:len(data)-1] },
		"longer":     func(data []byte) []byte { return append(data, 0) },
		"empty":      func([]byte) []byte { return nil },
		"zeros":      func(data []byte) []byte { return make([]byte, len(data)) },
	}
	r := newRig(t)
	for i, making := range []string{
		"printf x > f",
		"yes deed | head -c 65536 > f",
		"yes deed | head -c 1048577 > f",
		fmt.Sprintf("yes deed | head -c %d > f", blob.LargeBytes),
		fmt.Sprintf("yes deed | head -c %d > f", blob.LargeBytes+1),
		"truncate -s 1M f && printf x >> f && truncate -s 2M f",
	} {
		dir := fmt.Sprint("d", i)
		r.shell(fmt.Sprintf("mkdir %s && cd %[1]s && %s && cp f a && cp f z", dir, making))
		r.put(dir, "/"+dir)
		name, _, _ := strings.Cut(r.blobOf("/"+dir+"/f"), "+")
		sound := must(os.ReadFile(name))
		for kind, harm := range harms {
			must(0, errors.Join(os.Remove(name), os.WriteFile(name, harm(slices.Clone(sound)), 0o400)))
			found, _, err := r.verify(Verification{}, "/"+dir)
			r.equal(making+", "+kind, []any{found, err}, []any{[]string{"damaged /" + dir + "/f"}, nil})
		}
	}
}
