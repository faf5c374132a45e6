# Only an owner watches, and an event says what happened, to which file, and by whom.
ledgerline mkdir /public
fails NOT_PERMITTED as_alice watch /public

as_alice mkdir /hers
ledgerline --config "$ALICE" watch /hers >feed &
watcher=$!
trap 'kill $watcher' EXIT
is_watched() { [[ $(ledgerline stat --json /hers) == *'"watched":true'* ]]; }
eventually is_watched

deep=/hers$(printf '/d%.0s' {1..200})
as_alice touch /hers/deed
ledgerline hold case-1 /hers/deed
ledgerline hold --lift case-1 /hers/deed
ledgerline retain --until 2200-01-01T00:00:00Z /hers/deed
ledgerline rm --override /hers/deed
as_alice mkdir -p "$deep"
as_alice touch "$deep/bottom"
eventually grep -q bottom feed
diff <(grep -e deed -e bottom feed | tr -s ' ' | cut -d' ' -f3-) - <<END
uid=1000,via=alice created /hers/deed
admin changed /hers/deed (hold case-1 placed)
admin changed /hers/deed (hold case-1 lifted)
admin changed /hers/deed (retained until 2200-01-01T00:00:00Z, mode governance)
admin removed /hers/deed (with override)
uid=1000,via=alice created $deep/bottom
END
