# Every mount uses the store that the cluster names, or refuses to start.
needs setpriv
ledgerline cert issue eve --dir "$CLUSTER" --out eve --uid 1000 --gid 1000
mkdir mounted
ledgerline mount --config eve/client.toml mounted >said &
mount=$!
trap 'kill $mount; wait' EXIT
until grep -q ready said; do kill -0 $mount; sleep 0.05; done
echo by root >"$HERE/by-root"
echo by eve >mounted/by-eve
test "$(cat mounted/by-root "$THERE/by-eve")" = $'by root\nby eve'

# A mistyped store is not made, and an empty mount point is not taken for the store.
mkdir other unmounted
fails 'is not the store' timeout 20 ledgerline mount --store mistyped other
fails 'is not the store' timeout 20 ledgerline mount --store unmounted other
fails 'is not the store' ledgerline collect --store unmounted
test ! -e mistyped
test -z "$(ls -A unmounted)"
ln -s "$CLUSTER/contents" alias
ledgerline collect --dry-run --store alias

# Only an administrator names the store, even if the root is open to all, and only one with the contents.
ledgerline chmod 777 /
fails NOT_PERMITTED ledgerline --config eve/client.toml store set "$CLUSTER/contents"
fails NOT_PERMITTED ledgerline --config eve/client.toml xattr set / system.ledgerline.store '{}'
fails NOT_PERMITTED ledgerline --config eve/client.toml xattr rm / system.ledgerline.store
ledgerline chmod 1777 /
fails 'lacks the contents' ledgerline store set unmounted
test "$(ledgerline store show)" = "$CLUSTER/contents"

# Another Unix user can read nothing in the cluster's folder, not even a blob whose name she knows.
as_eve=(setpriv --reuid 1000 --regid 1000 --clear-groups)
locator=$(ledgerline stat --json /by-root | sed -E 's/.*"locator":"([^"]*)".*/\1/')
cd "$CLUSTER"
test "$(cat "contents/$locator")" = 'by root'
fails 'Permission denied' "${as_eve[@]}" cat "contents/$locator"
open=$(find . -type f -exec "${as_eve[@]}" sh -c 'for f; do test ! -r "$f" -a ! -w "$f" || echo "$f"; done' - {} +)
test -z "$open"
