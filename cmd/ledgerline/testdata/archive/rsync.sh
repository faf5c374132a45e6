# rsync copies everything, and then only what changed.
needs rsync
make_tree tree
rsync -aHS --modify-window=-1 tree/ "$HERE/synced"
same_tree tree "$THERE/synced"
test -z "$(rsync -aHic tree/ "$THERE/synced")"

echo more >>tree/deep/large
rm tree/nothing
rsync -aH --modify-window=-1 --delete --inplace --no-whole-file tree/ "$HERE/synced"
same_tree tree "$THERE/synced"
