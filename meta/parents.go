package meta

import "encoding/binary"

// Parent is a directory that holds links to a file.
type Parent struct {
	Directory uint64
	Links     uint64
}

// EncodeParents returns the Value of a Link with the flag Relist.
func EncodeParents(parents []Parent) string {
	var encoded []byte
	for _, parent := range parents {
		encoded = binary.AppendUvarint(encoded, parent.Directory)
		encoded = binary.AppendUvarint(encoded, parent.Links)
	}
	return string(encoded)
}

// DecodeParents returns the list in the Value of a Link with the flag Relist. It returns nil
// unless there are 1 to MaxParentDirectories directories, ascending, each with 1 to MaxLinks links.
func DecodeParents(value string) []Parent {
	var parents []Parent
	var last uint64
	rest := []byte(value)
	for len(rest) > 0 {
		directory, directoryBytes := binary.Uvarint(rest)
		if directoryBytes <= 0 || directory <= last || len(parents) == MaxParentDirectories {
			return nil
		}
		links, linksBytes := binary.Uvarint(rest[directoryBytes:])
		if linksBytes <= 0 || links == 0 || links > MaxLinks {
			return nil
		}
		parents = append(parents, Parent{Directory: directory, Links: links})
		last = directory
		rest = rest[directoryBytes+linksBytes:]
	}
	return parents
}
