#!/bin/bash
# Makes one of the archives beside this script, with the programs of an old commit:
#
#   ./make.sh 1d15d76 rules-1.tgz 1
#   ./make.sh 01824be rules-2.tgz 1
#   ./make.sh 2a9e371 rules-3.tgz 2
#   ./make.sh 01824be whole-cluster.tgz 2 whole
#
# The third argument is the number of cells. An archive holds the backup, the store
# of contents, and what the old cluster said of every entry. With "whole", the cluster also
# has files that were written through a mount, a revocation and a retained root, and the
# archive holds its folder, with keys that nothing else has ever used, but without the logs and the
# second cell's bulky data. That needs root.
set -euo pipefail
commit=$1 archive=$(realpath "$2") cells=$3 whole=${4:-}
here=$(dirname "$(realpath "$0")")
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
git -C "$here/../../.." archive "$commit" | tar -x -C "$work"
cd "$work"

mkdir cmd/fill
cp "$here/fill.go" cmd/fill
open='blob.Open(ctx, where, config)'
if [ -e blob/assign.go ]; then
	open='blob.Open(ctx, c, where)'
fi
cat >cmd/fill/store.go <<END
package main

import ("context"; "ledgerline/blob"; "ledgerline/client")

func openStore(ctx context.Context, c *client.Client, config *client.Config, where string) (*blob.Store, error) { return $open }
END
go build -o bin/ ./cmd/...

bin/ledgerline up --dir old --cells "$cells" --standbys 0 --gateways 1 >up.log 2>&1 &
export LEDGERLINE_CONFIG=$work/old/client.toml
until bin/ledgerline stat / >/dev/null 2>&1 && { [ ! -e blob/assign.go ] || bin/ledgerline store show >/dev/null 2>&1; }; do
	sleep 1
done
mkdir -p old/contents
if [ -n "$whole" ]; then
	mkdir mounted
	bin/ledgerline mount mounted &
	until mountpoint -q mounted; do
		sleep 1
	done
	mkdir -p mounted/c/sealing
	bin/ledgerline retain --default 36500d --mode compliance /c/sealing
	echo sealed >mounted/c/sealing/deed
	seq 10000 >mounted/c/long
	echo first >mounted/c/appended
	echo second >>mounted/c/appended
	ln mounted/c/appended mounted/c/linked
	echo draft >mounted/c/draft
	mv mounted/c/draft mounted/c/held
	bin/ledgerline hold inquiry /c/held
	echo cut short >mounted/c/truncated
	truncate -s 3 mounted/c/truncated
	truncate -s 100 mounted/c/hollow
	bin/ledgerline cert issue mallory --dir old --out old/mallory --uid 1000 --gid 1000
	bin/ledgerline cert revoke old/mallory/certificate.pem
	bin/ledgerline retain --until 2200-01-01T00:00:00Z --mode compliance /
fi
bin/fill "$LEDGERLINE_CONFIG" "$work/old/contents" ${whole:+mounted} >old/entries.json
bin/ledgerline export old/backup.llb
bin/ledgerline fsck old/backup.llb
bin/ledgerline status | grep -i rules || true
if [ -n "$whole" ]; then
	umount mounted
	kill %1
	wait
	tar -czf "$archive" --owner=0 --group=0 --exclude=./logs --exclude='./data/cell-1/*/*' -C old .
	exit
fi
find old/contents -type d -empty -delete
tar -czf "$archive" --owner=0 --group=0 -C old backup.llb entries.json contents
