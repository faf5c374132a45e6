# git works, which takes mapped reads, links, exclusive creation and renames.
needs git
export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=Ada GIT_{AUTHOR,COMMITTER}_EMAIL=ada@example.org
git init -q --template= "$HERE/repository"
for edition in first second; do
	echo $edition >"$HERE/repository/book"
	git -C "$HERE/repository" add book
	git -C "$HERE/repository" commit -qm $edition
done
git -C "$HERE/repository" repack -adq
git -C "$THERE/repository" fsck --strict
test -z "$(git -C "$THERE/repository" status --porcelain)"
git clone -q "$THERE/repository" clone
test "$(git -C clone show HEAD~:book)" = first
