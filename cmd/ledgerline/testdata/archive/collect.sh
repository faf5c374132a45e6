# A collection removes what was replaced, and nothing that can still be read.
echo old >"$HERE/edited"
echo new >"$HERE/edited"
echo nameless >"$HERE/unlinked"
exec 3<"$THERE/unlinked"
rm "$HERE/unlinked"
ledgerline trash drop /
ledgerline collect | grep '^removed [1-9]'
test "$(cat <&3)" = nameless
test "$(cat "$THERE/edited")" = new
find "$THERE" -type f -exec cat {} + >/dev/null
