# A volume's quota binds every mount, and df shows it.
ledgerline mkdir /scans
ledgerline chown 1000:1000 /scans
head -c 8192 /dev/urandom >"$THERE/scans/before"
ledgerline quota set /scans --files 4 --bytes 1M
[[ $(df -B1 --output=size,used,itotal,iused "$THERE/scans" | tail -1 | xargs) == "1048576 8192 4 1" ]]

head -c 1M /dev/urandom >large
fails 'No space' cp large "$HERE/scans/"
rm "$HERE/scans/large"
# Output that is refused only at its close fails the command.
head -c $((1048576 - 8192)) /dev/zero >"$HERE/scans/filler"
fails 'no space' bash -c 'exec ledgerline find /scans --csv >"$HERE/scans/inventory"'
rm "$HERE"/scans/{filler,inventory}
touch "$THERE"/scans/{2,3,4}
fails 'No space' mkdir "$THERE/scans/5"
fails NOT_PERMITTED as_alice quota set /scans --files 0
fails NOT_PERMITTED as_alice mv /scans /free
rm "$THERE"/scans/{2,3,4}

# A listing has the digests and the small attributes.
as_alice xattr set /scans/before user.shelf 12b
digest=$(sha256sum <"$HERE/scans/before" | cut -c-64)
as_alice ls --xattrs --json /scans | grep "\"digest\":\"$digest\".*\"small_xattrs\":\[{\"name\":\"user.shelf\",\"value\":\"12b\"}\]"
diff <(as_alice ls --xattrs /scans | tail -n +2 | xargs) - <<<"sha256 $digest user.shelf=12b"
[[ $(as_alice quota /scans) == "/scans: 1 of 4 files, 8192 of 1048576 bytes" ]]
