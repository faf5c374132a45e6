# A hold or a retention on a directory is refused if it would leave files free, and -r covers it all.
ledgerline mkdir -p /case/sub /elsewhere
ledgerline touch /case/{doc,spare,sub/note} /elsewhere/free
ledgerline ln -s /elsewhere /case/away
ledgerline ln /case/doc /case/sub/same
future=(--until 2200-01-01T00:00:00Z)

fails --directory-only ledgerline hold c9 /case
ledgerline hold --directory-only c9 /case
ledgerline rm /case/spare
fails --directory-only ledgerline retain "${future[@]}" /case/sub
ledgerline retain --directory-only "${future[@]}" /case/sub
ledgerline retain --mode none --override /case/sub 2>&1 | grep -- 'not what is in it.* -r'

ledgerline hold -r c9 /case
for path in doc sub/note away; do fails RETAINED ledgerline rm --override /case/$path; done
fails RETAINED ledgerline mv /case/sub /case/moved
ledgerline rm /elsewhere/free
ledgerline hold --lift -r c9 /case
ledgerline rm /case/sub/same

# What cannot be changed is named, and the rest is changed all the same.
ledgerline retain --until 2201-01-01T00:00:00Z --mode compliance /case/doc
fails '/case/doc: RETAINED' ledgerline retain -r "${future[@]}" /case
fails RETAINED ledgerline rm /case/sub/note
