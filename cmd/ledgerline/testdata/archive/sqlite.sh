# Two mounts move money between the accounts of one SQLite database, which stays sound.
needs sqlite3
sqlite3 "$HERE/bank" 'create table accounts (id integer primary key, balance); create table moves (note);
	insert into accounts values (0, 0), (1, 0), (2, 0)'
transfers() {
	echo .timeout 120000
	for i in {1..25}; do
		echo "begin immediate; update accounts set balance = balance - $i where id = $((i % 3));
			insert into moves values (randomblob(3000));
			update accounts set balance = balance + $i where id = $(((i + 1) % 3)); commit;
			select sum(balance) from accounts;"
	done
}
transfers | sqlite3 -bail "$HERE/bank" >sums-here &
first=$!
transfers | sqlite3 -bail "$THERE/bank" >sums-there
wait $first
test "$(sort -u sums-here sums-there)" = 0
test "$(sqlite3 "$THERE/bank" 'pragma integrity_check; select count(*) from moves')" = $'ok\n50'
