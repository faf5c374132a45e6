# What the commands lock, the mount cannot change.
ledgerline vault create /deeds --mode compliance --period 30d --settle 2s
echo deed >deed
chown 1000 deed
cp -a deed "$HERE/deeds/"
cmp deed "$THERE/deeds/deed"
eventually is_retained /deeds/deed
ledgerline stat --json /deeds/deed | grep "\"digest\":\"$(sha256sum <deed | cut -c-64)\".*\"retain_mode\":\"compliance\""
fails 'not permitted' rm -f "$THERE/deeds/deed"
fails 'not permitted' truncate -s 0 "$THERE/deeds/deed"

echo letter >"$HERE/letter"
ledgerline hold case-1 /letter
fails 'not permitted' cp deed "$HERE/letter"
ledgerline hold --lift case-1 /letter
cp deed "$HERE/letter"
