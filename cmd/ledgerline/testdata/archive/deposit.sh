# $TOOL deposits a tree into a vault through each mount, without a word and without litter.
needs "$TOOL"
deposit() {
	case $TOOL in
	rsync) rsync -a "$1/" "$2" ;;
	rclone) rclone --config /dev/null copy "$1" "$2" ;;
	python3) python3 -c 'import shutil, sys; shutil.copytree(*sys.argv[1:], copy_function=shutil.copy2, dirs_exist_ok=True)' "$1" "$2" ;;
	esac
}
# rclone keeps no modes, and neither it nor copy2 keeps owners.
contents() (
	cd "$1"
	find . -type d -printf '%p\n' -o -printf '%p %s %T@\n' | sort
	find . -type f -exec sha256sum {} + | sort
)

mkdir -p tree/deep/er "tree/with space"
head -c 3000000 /dev/urandom >tree/deep/large
for i in {1..8}; do echo "$i" >"tree/deep/er/$i"; done
echo text >"tree/with space/née"
: >tree/nothing
chmod 444 tree/deep/er/1
# rsync leaves a directory's time alone if it is in the right second.
find tree -exec touch -d '1985-03-04 05:06:07.123456789' {} +
# Alice's mount cannot give a file away.
chown -R 1000:1000 tree

for mount in HERE THERE; do
	vault=/$TOOL-$mount
	ledgerline vault create "$vault" --mode compliance --period 1h --settle 2s
	ledgerline chown 1000:1000 "$vault"
	said=$(deposit tree "${!mount}$vault" 2>&1) || { echo "$said"; false; }
	diff <(echo "$said") - <<<""
done

mapfile -t files < <(find tree -type f -printf '/%P\n')
cp -a tree forged
echo forged >forged/deep/er/2
for mount in HERE THERE; do
	vault=/$TOOL-$mount
	eventually is_retained "${files[@]/#/$vault}"
	diff <(contents tree) <(contents "$HERE$vault")
	# A second run has nothing to do, except with copy2, which always writes.
	[[ $TOOL == python3 ]] || deposit tree "${!mount}$vault"
	[[ $TOOL != rsync ]] || same_tree tree "$HERE$vault"
	fails 'not permitted' deposit forged "${!mount}$vault"
	fails 'not permitted' rm -rf "${!mount}$vault"
	diff <(contents tree) <(contents "$HERE$vault")
done
