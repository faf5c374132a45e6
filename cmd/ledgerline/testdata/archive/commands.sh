# Retention, holds and the change feed, through the commands alone.
ledgerline mkdir /records
ledgerline watch --json /records >feed &
watcher=$!
trap 'kill $watcher 2>/dev/null || true' EXIT
until [[ $(ledgerline stat --json /records) == *'"watched":true'* ]]; do sleep 0.05; done

ledgerline touch /records/{deed,draft,letter,brief}
ledgerline retain --until 2200-01-01T00:00:00Z --mode compliance /records/deed
fails RETAINED ledgerline rm --override /records/deed
fails RETAINED ledgerline mv /records/letter /records/deed
fails RETAINED ledgerline retain --until 2199-01-01T00:00:00Z --mode compliance --override /records/deed
ledgerline retain --until 2201-01-01T00:00:00Z --mode compliance /records/deed

ledgerline retain --until 2200-01-01T00:00:00Z --mode governance /records/draft
fails RETAINED ledgerline rm /records/draft
ledgerline rm --override /records/draft

ledgerline hold case-1 /records/letter
fails RETAINED ledgerline rm --override /records/letter
ledgerline hold --lift case-1 /records/letter
ledgerline mv /records/letter /records/filed

# A retention ends by itself, and not early.
until=$(($(date +%s) + 2))
ledgerline retain --until "$(date -ud @$until +%FT%TZ)" --mode compliance /records/brief
until ledgerline rm /records/brief 2>/dev/null; do test "$(date +%s)" -lt $((until + 60)); sleep 0.1; done
test "$(date +%s)" -ge $until

# The feed has every change in order, with who made it, and nothing that was refused.
summary() { sed -E 's|.*"kind":"([a-z_]+)","path":"/records/([a-z]+)".*"caller":"admin".*|\1 \2|' "$1" | paste -sd,; }
await_last() { for _ in {1..600}; do [[ $(summary "$1") == *'removed brief' ]] && return; sleep 0.1; done; cat "$1"; return 1; }
await_last feed
diff <(summary feed) - <<END
created deed,created draft,created letter,created brief,changed deed,changed deed,changed draft,removed draft,\
changed letter,changed letter,moved_from letter,moved_to filed,changed brief,removed brief
END

kill $watcher
ledgerline watch --json --cursor "$(sed -nE '4s/\{"cursor":([0-9]+).*/\1/p' feed)" /records >resumed &
watcher=$!
await_last resumed
diff <(tail -n +5 feed) resumed
