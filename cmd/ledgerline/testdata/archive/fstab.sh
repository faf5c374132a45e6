# mount(8) mounts through mount.ledgerline, which only this script's mount namespace has in /sbin.
needs unshare
if [[ ! ${IS_APART-} ]]; then
	IS_APART=1 exec unshare --mount bash -c '. "$0/prelude.sh"; . "$0/fstab.sh"' "$0"
fi
# The namespace began with a copy of every other test's mounts, which could not end before this script.
for other in $(awk '$2 ~ /\/Test[A-Z]/ { print $2 }' /proc/self/mounts | tac); do
	umount -nlcq "$other" || : # its test may have removed the folder
done
mkdir sbin rw ro store
ln -s "$(type -P ledgerline)" sbin/mount.ledgerline
[[ ! /sbin -ef /bin ]] || { echo "this test needs an /sbin of its own"; exit 77; }
mount -n --bind sbin /sbin
trap 'umount -nlq rw ro || :' EXIT

# Each server holds its log open.
no_server_runs() { [[ ! $(find /proc/[0-9]*/fd -lname "$PWD/log" 2>/dev/null) ]]; }
mounts_on() { grep -c " $PWD/$1 " /proc/self/mounts || :; }

mount -n --bind -o ro "$CLUSTER/contents" store
cat >fstab <<END
$LEDGERLINE_CONFIG $PWD/rw ledgerline defaults,_netdev,nofail,noatime,x-systemd.requires="a,b",log=$PWD/log 0 0
$LEDGERLINE_CONFIG $PWD/ro ledgerline ro,noauto,user,cache=0s,store=store,env.TMPDIR=$PWD/scratch,log=log 0 0
END
config=$LEDGERLINE_CONFIG
unset LEDGERLINE_CONFIG

# The mount is ready when the command returns, and keeps no pipe of its caller's open.
mount -n --fstab fstab -a 2>&1 | cat
printf '#!/bin/sh\necho ran' >rw/from-fstab
chmod +x rw/from-fstab
[[ $(rw/from-fstab) == ran ]]
mount -n --fstab fstab -a
[[ $(mounts_on rw) == 1 && $(mounts_on ro) == 0 ]]
fails "already mounted with other options" mount -n -t ledgerline -o "ro,log=$PWD/log" "$config" rw

mount -n --fstab fstab "$PWD/ro"
fails "" cat ro/from-fstab
grep -q "$PWD/scratch" log
mkdir scratch
cmp ro/from-fstab rw/from-fstab
df ro >/dev/null
fails "Read-only file system" rm ro/from-fstab
fails "Permission denied" ro/from-fstab
rm rw/from-fstab
umount -n rw ro
eventually no_server_runs

# systemd asks libmount for the options that Linux does not keep. Without _netdev, a shutdown stops the network before the mount.
export LIBMOUNT_UTAB=$PWD/utab
is_noted() { [[ $(findmnt --mtab --noheadings --output OPTIONS "$PWD/rw") == *"$1"* ]]; }
ln -s "$config" 'linked, client.toml'
for source in "$config" 'linked, client.toml'; do
	mount -t ledgerline -o "_netdev,x-systemd.after=other.service,x-kept,log=$PWD/log" "$source" rw
	for option in _netdev x-systemd.after=other.service x-kept; do
		is_noted "$option"
	done
	[[ -f $config && $(mounts_on rw) == 1 ]]
	umount rw
	eventually no_server_runs
done

# A line that lacks _netdev gets it, and keeps the rest.
for kept in rw x-kept; do
	echo "TARGET=$PWD/rw OPTS=_netdev" >utab # as a mount leaves it that was unmounted at once
	mount -t ledgerline -o "$kept,log=$PWD/log" "$config" rw
	eventually is_noted _netdev
	is_noted "$kept"
	umount rw
	eventually no_server_runs
	[[ ! -s utab ]]
done

# helper_fails STATUS TEXT ARGUMENT... also checks that nothing is left behind.
helper_fails() {
	local status=0
	sbin/mount.ledgerline -o "log=$PWD/log" "${@:3}" 2>said || status=$?
	[[ $status == "$1" && $(<said) == *"$2"* && $(mounts_on rw) == 0 ]] || { echo "${*:3}: $status, $(<said)"; return 1; }
	no_server_runs
}
helper_fails 1 "CLIENT.TOML DIR" rw
helper_fails 1 'the option "suid"' "$config" rw -o suid
helper_fails 1 'the option "ro"' "$config" rw -o ro=no
helper_fails 1 'the option "cache"' "$config" rw -o cache=soon
helper_fails 32 absent.toml absent.toml rw
helper_fails 32 "not a directory to mount on" "$config" absent
helper_fails 32 "lacks the marker" "$config" rw -o "store=$PWD/scratch"
sbin/mount.ledgerline "$config" rw -sfnv -o unknown
[[ $(mounts_on rw) == 0 ]]

# A read-only mount leaves its trace in a store that takes it, so that a clone is noticed.
for option in --read-only -oro; do
	traces=$(find "$CLUSTER/contents" -name 'opened-*' | wc -l)
	coproc ledgerline mount --config "$config" "$option" ro
	server=$!
	read -r _ <&"${COPROC[0]}"
	fails "Read-only file system" mkdir ro/refused
	umount -n ro
	wait "$server"
	[[ $(find "$CLUSTER/contents" -name 'opened-*' | wc -l) -gt $traces ]]
done
