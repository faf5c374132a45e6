# Locks hold between two mounts, and end with their process.
needs flock
: >"$HERE/locked"
refused() { flock -E 9 "$@" true && return 1 || test $? = 9; }
exec 3<"$HERE/locked"
flock -s 3
flock -n -s "$THERE/locked" true
refused -n -x "$THERE/locked"
flock -x 3
refused -n -s "$THERE/locked"
refused -n -s "$HERE/locked"

# A signal ends a wait, and leaves no lock behind.
refused -w 0.3 "$THERE/locked"

# A wait ends when the holder is killed, and then sees what that one wrote.
flock "$THERE/locked" cat "$THERE/locked" >seen 3<&- &
waiter=$!
sleep 1000 &
holder=$!
exec 3<&-
echo written >"$HERE/locked"
test ! -s seen
kill -9 $holder
wait $waiter
test "$(cat seen)" = written
