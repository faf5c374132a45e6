# A hold or a retention on a directory says what it leaves out, and -r covers it all.
ledgerline mkdir -p /case/sub /elsewhere
ledgerline touch /case/{doc,spare,sub/note} /elsewhere/free
ledgerline ln -s /elsewhere /case/away
ledgerline ln /case/doc /case/sub/same
future=(--until 2200-01-01T00:00:00Z)

ledgerline hold c9 /case 2>&1 | grep -- 'not what is in it.* -r'
ledgerline rm /case/spare
ledgerline retain "${future[@]}" /case/sub 2>&1 | grep -- 'not what is in it.* -r'
ledgerline retain --mode none --override /case/sub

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
