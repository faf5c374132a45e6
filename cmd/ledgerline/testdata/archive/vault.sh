# What the commands lock, the mount cannot change.
mkdir "$HERE/vault"
ledgerline retain --default 30d --mode compliance /vault
echo deed >deed
chown 1000 deed
cp -a deed "$HERE/vault/"
cmp deed "$THERE/vault/deed"
ledgerline stat --json /vault/deed | grep "\"digest\":\"$(sha256sum <deed | cut -c-64)\".*\"retain_mode\":\"compliance\""
fails 'not permitted' rm -f "$THERE/vault/deed"
fails 'not permitted' truncate -s 0 "$THERE/vault/deed"

echo letter >"$HERE/letter"
ledgerline hold case-1 /letter
fails 'not permitted' cp deed "$HERE/letter"
ledgerline hold --lift case-1 /letter
cp deed "$HERE/letter"
