package meta

import "encoding/binary"

// AttrUnheld is AttrAlone for a reply whose inode has one hold, of the given name, and leaves that out.
func AttrUnheld(reply []byte, hold string) []byte {
	sections := reader{rest: string(reply[1:])}
	sections.skipTag(tagAttr)
	inode, record := sections.u64(), []byte(sections.str())

	const numbersBeforeExtras = 10
	fields := reader{rest: string(record[1:])}
	for range numbersBeforeExtras {
		fields.u64()
	}
	record[len(record)-len(fields.rest)] &^= hasHolds
	holds := appendString([]byte{1}, hold)
	return appendString(binary.AppendUvarint([]byte{byte(OK), tagAttr}, inode), string(record[:len(record)-len(holds)]))
}
