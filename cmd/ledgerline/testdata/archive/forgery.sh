# Nothing in a vault escapes its retention, and no locked path can be made to name another file.
ledgerline mkdir -p /above/loose
ledgerline vault create /above/v --mode compliance --period 1h --settle 2s
ledgerline chown 1000:1000 /above /above/loose /above/v
v=$THERE/above/v loose=$THERE/above/loose
mkdir -p "$v/case/sub" "$loose/tree"
echo true >"$v/case/sub/deed"
ln -s deed "$v/case/sub/link"
for name in forged moved tree/leaf; do echo "$name" >"$loose/$name"; done

# A depositor cannot opt out, and what is moved in is copied, and so covered.
fails INVALID as_alice retain --default 0 --mode none /above/v/case
fails CROSS_VOLUME as_alice mv /above/loose/moved /above/v/moved
fails 'not permitted' ln "$loose/forged" "$v/linked"
mv "$loose/moved" "$loose/tree" "$v/"
eventually is_retained /above/v/{moved,tree/leaf,case/sub/deed,case/sub/link}

echo new >"$v/case/sub/new"
for mount in "$HERE" "$THERE"; do (
	cd "$mount/above/v"
	for file in moved tree/leaf case/sub/deed case/sub/link; do
		fails 'not permitted' rm -f $file
		fails 'not permitted' mv $file $file.old
		fails 'not permitted' mv -f case/sub/new $file
		fails 'not permitted' ln $file ../loose/alias
		fails 'not permitted' touch -h $file
	done
	fails 'not permitted' cp ../loose/forged case/sub/deed
	fails 'not permitted' truncate -s 0 case/sub/deed
	fails 'not permitted' chmod 0 case/sub/deed
	fails 'not permitted' mv case/sub case/old
	fails 'not permitted' mv case old
	fails 'not permitted' mv -T "$mount/above/v" "$mount/above/old"
	fails 'not permitted' mv -T "$mount/above" "$mount/old"
) done

# Not even an administrator who overrides.
fails RETAINED ledgerline rm --override /above/v/case/sub/deed
fails RETAINED ledgerline retain --mode none --override /above/v/case/sub/deed
fails CROSS_VOLUME ledgerline mv --override /above/v/case /above/loose/case
ledgerline mkdir /above/v/young /above/twin /twin
fails RETAINED ledgerline mv --override --exchange /above/v/young /above/v/case
fails RETAINED ledgerline mv --override --exchange /above/twin /above/v
fails RETAINED ledgerline mv --override --exchange /twin /above
[[ $(cat "$HERE/above/v/case/sub/link") == true ]]

# A hold on a directory covers what is beneath it, and its path, in a vault that has no period.
ledgerline vault create /evidence --mode none --settle 1h
ledgerline chown 1000:1000 /evidence
mkdir -p "$THERE/evidence/case/sub"
echo true >"$THERE/evidence/case/sub/doc"
[[ -z $(ledgerline hold c9 /evidence/case 2>&1) ]]
fails 'not permitted' rm -f "$THERE/evidence/case/sub/doc"
fails 'not permitted' cp "$loose/forged" "$THERE/evidence/case/sub/doc"
fails 'not permitted' mv "$THERE/evidence/case/sub" "$THERE/evidence/case/old"
fails 'not permitted' mv "$THERE/evidence/case" "$THERE/evidence/old"
ledgerline hold --lift c9 /evidence/case
# So does a hold on one file.
ledgerline hold c9 /evidence/case/sub/doc
fails 'not permitted' mv "$THERE/evidence/case/sub" "$THERE/evidence/case/old"
ledgerline hold --lift c9 /evidence/case/sub/doc
rm -r "$THERE/evidence/case"

# Outside vaults, a user cannot lock junk for centuries.
fails NOT_PERMITTED as_alice retain --until 2200-01-01T00:00:00Z --mode compliance /above/loose/forged
fails INVALID as_alice retain --default 3650d --mode compliance /above/loose
