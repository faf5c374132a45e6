# put and get leave out their own target where a mount shows it within their source, and copy the rest.
mkdir -p "$HERE/own/sub"
echo deed >"$HERE/own/sub/deed"
for _ in 1 2; do
	fails 'sub/put: it is the target of this very copy' ledgerline put "$HERE/own" /own/sub/put
	[[ $(ledgerline find /own/sub/put) == $'/own/sub/put\n/own/sub/put/sub\n/own/sub/put/sub/deed' ]]
done
ledgerline rm -r /own/sub/put
for _ in 1 2; do
	fails '/own/sub/got: it is the target of this very copy' ledgerline get /own "$HERE/own/sub/got"
	[[ $(ledgerline find /own/sub/got) == $'/own/sub/got\n/own/sub/got/sub\n/own/sub/got/sub/deed' ]]
done

# A copy beside its source is none of that.
ledgerline put "$HERE/own" /beside
ledgerline get /beside "$HERE/again"
diff -r "$HERE/own" "$HERE/again"
ledgerline rm -r /own /beside /again
