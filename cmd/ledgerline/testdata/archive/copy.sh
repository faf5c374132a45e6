# cp and tar keep everything, as another mount sees it.
make_tree tree
cp -a tree "$HERE/copied"
same_tree tree "$THERE/copied"
test "$(stat -c %t:%T "$THERE/copied/null")" = 1:3

mkdir "$HERE/unpacked"
tar -C "$THERE/copied" --format=posix -cf - . | tar -C "$HERE/unpacked" -xpf -
same_tree tree "$THERE/unpacked"

find "$HERE/copied" -delete
test ! -e "$THERE/copied"
