# What the scripts of TestAnArchiveOnARealCell share.
set -Eeuo pipefail
trap 'echo "${BASH_SOURCE##*/}:$LINENO: $BASH_COMMAND" >&2' ERR
export LC_ALL=C

needs() { type -P "$1" >/dev/null || { echo "this test needs $1"; exit 77; }; }

# fails TEXT COMMAND... checks that the command fails, and says TEXT.
fails() {
	local said
	if said=$("${@:2}" 2>&1); then echo "succeeded: ${*:2}"; return 1; fi
	[[ $said == *"$1"* ]] || { echo "${*:2}: $said"; return 1; }
}

# make_tree DIR makes a tree with one of everything.
make_tree() {
	mkdir -p "$1"/{deep/er/still,empty,"with space"}
	(
		cd "$1"
		head -c 3000000 /dev/urandom >deep/large
		echo text >"with space/née"
		echo tool >tool
		: >nothing
		truncate -s 1M sparse
		echo end >>sparse
		ln tool deep/er/same
		ln -s ../tool deep/link
		ln -s nowhere dangling
		mkfifo pipe
		mknod null c 1 3
		chown -h 1000:500 tool dangling deep
		chmod 4750 tool
		chmod 1777 empty
		chmod 555 deep/er
		touch -d '1965-03-04 05:06:07.123456789' deep/large
	)
}

# describe DIR prints all that a faithful copy keeps.
describe() (
	cd "$1"
	find . -type d -printf '%p %m %U:%G %T@\n' -o -printf '%p %y %m %U:%G %n %s %T@ %l\n' | sort
	find . -type f -exec sha256sum {} + | sort
)

same_tree() { diff <(describe "$1") <(describe "$2"); }

# eventually COMMAND... repeats a command until it succeeds, for far longer than it should need.
eventually() { for _ in {1..600}; do "$@" && return; sleep 0.1; done; "$@"; }

# is_retained PATH... checks that each is under compliance.
is_retained() { [[ $(ledgerline stat --json "$@" | grep -c '"retain_mode":"compliance"') == "$#" ]]; }

as_alice() { ledgerline --config "$ALICE" "$@"; }
