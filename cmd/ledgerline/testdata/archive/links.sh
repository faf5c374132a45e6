# $HERE is root's mount, and $THERE is one with an ordinary user's certificate.
mkdir "$HERE/s1"
mkdir -m 700 "$HERE/closed"
echo hi >"$HERE/s1/f"
echo ho >"$HERE/closed/g"
cp -al "$HERE/s1" "$HERE/s2"
ln "$HERE/closed/g" "$HERE/s2/g"
rm -r "$HERE/s1"
[[ $(cat "$THERE/s2/f" "$THERE/s2/g") == $'hi\nho' ]]
fails "Permission denied" cat "$THERE/closed/g"
