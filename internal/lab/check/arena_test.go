package check

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"ledgerline/meta"
)

// record encodes an inode with no extras (spec/SPEC.md §2).
func record(a meta.Attr) string {
	b := []byte{byte(a.Type)}
	for _, v := range []uint64{uint64(a.Mode), 0, 0, a.Nlink, a.Size, 0, 0, 0, 0, 0, 0} {
		b = binary.AppendUvarint(b, v)
	}
	return string(b)
}

func file(size, nlink uint64) meta.Attr {
	return meta.Attr{Inode: 100 + size, Version: 100 + size, Type: meta.TypeFile, Mode: fileMode, Size: size, Nlink: nlink}
}

var emptyDir = meta.Attr{Inode: 9, Type: meta.TypeDirectory, Mode: dirMode, Nlink: 2}

// got is an answer between two times: a code, an inode, or a listing of files of size 1.
func got(sent, received time.Duration, outcome any) answer {
	a := answer{sent: sent, received: received, reply: new(meta.Reply)}
	switch outcome := outcome.(type) {
	case meta.Attr:
		a.reply.Attr = outcome
	case []string:
		page, inode := "\x00", record(file(1, 1))
		for _, name := range outcome {
			page += "\x02" + string(rune(len(name))) + name + "\x07" + string(rune(len(inode))) + inode
		}
		a.err = a.reply.Decode(page)
	case meta.Code:
		if outcome != meta.OK {
			a.reply, a.err = nil, outcome
		}
	}
	return a
}

func TestHistories(t *testing.T) {
	type request = meta.Request
	create := func(path string, mark uint64) request { return request{Op: meta.OpCreate, Path: path, Size: mark} }
	mkdir := func(path string) request { return request{Op: meta.OpMkdir, Path: path} }
	stat := func(path string) request { return request{Op: meta.OpStat, Path: path} }
	rename := func(from, to string) request { return request{Op: meta.OpRename, Path: from, ToPath: to} }
	list, unlink := request{Op: meta.OpList}, request{Op: meta.OpUnlink, Path: "a"}
	did := func(sent, received time.Duration, r request, outcome any) event {
		return event{0, r, got(sent, received, outcome)}
	}
	made, twoDirs := did(0, 1, create("a", 1), file(1, 1)), []event{did(0, 1, mkdir("a"), emptyDir), did(0, 1, mkdir("b"), emptyDir)}
	worldWritable := file(1, 1)
	worldWritable.Mode ^= 0o002

	for name, c := range map[string]struct {
		legal   bool
		history []event
	}{
		"a read races a write":          {true, []event{did(0, 5, create("a", 1), file(1, 1)), did(1, 2, stat("a"), meta.NotFound), did(3, 4, stat("a"), file(1, 1))}},
		"a stale read":                  {false, []event{made, did(2, 3, stat("a"), meta.NotFound)}},
		"a read goes back in time":      {false, []event{did(0, 9, create("a", 1), file(1, 1)), did(1, 2, stat("a"), file(1, 1)), did(3, 4, stat("a"), meta.NotFound)}},
		"a lie":                         {false, []event{made, did(2, 3, stat("a"), worldWritable)}},
		"two creations win":             {false, []event{made, did(0, 1, create("a", 2), file(2, 1))}},
		"a retry runs twice":            {false, []event{made, did(2, 9, unlink, meta.NotFound)}},
		"a rename is seen whole":        {true, []event{made, did(2, 5, rename("a", "b"), meta.OK), did(3, 4, list, []string{"b"})}},
		"a rename is seen with no name": {false, []event{made, did(2, 5, rename("a", "b"), meta.OK), did(3, 4, list, []string{})}},
		"a rename is seen with both":    {false, []event{made, did(2, 5, rename("a", "b"), meta.OK), did(3, 4, list, []string{"a", "b"})}},
		"one crossing rename wins":      {true, append(twoDirs[:2:2], did(2, 3, rename("a", "b/a"), meta.OK), did(2, 3, rename("b", "a/b"), meta.NotFound))},
		"both crossing renames win":     {false, append(twoDirs[:2:2], did(2, 3, rename("a", "b/a"), meta.OK), did(2, 3, rename("b", "a/b"), meta.OK))},
		"a link is not counted":         {false, []event{made, did(2, 3, request{Op: meta.OpLink, Path: "a", ToPath: "b"}, file(1, 2)), did(4, 5, stat("a"), file(1, 1))}},
		"an unknown write never runs":   {true, []event{did(0, 1, create("a", 1), meta.OutcomeUnknown), did(2, 3, stat("a"), meta.NotFound)}},
		"an unknown write runs late":    {true, []event{did(0, 1, create("a", 1), meta.OutcomeUnknown), did(2, 3, stat("a"), meta.NotFound), did(4, 5, stat("a"), file(1, 1))}},
		"an unknown write is undone":    {false, []event{did(0, 1, create("a", 1), meta.OutcomeUnknown), did(2, 3, stat("a"), file(1, 1)), did(4, 5, stat("a"), meta.NotFound)}},
		"a refused write runs":          {false, []event{did(0, 1, create("a", 1), meta.NoMajority), did(2, 3, stat("a"), file(1, 1))}},
	} {
		if _, result := judgeHistory(c.history); (result == porcupine.Ok) != c.legal {
			t.Errorf("%s: %v\n%s", name, result, showHistory(c.history))
		}
	}
}
