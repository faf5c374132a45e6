#!/bin/bash
# Makes one of the archives beside this script, with the programs of an old commit:
#
#   ./make.sh 1d15d76 rules-1.tgz 1
#   ./make.sh 01824be rules-2.tgz 1
#   ./make.sh 2a9e371 rules-3.tgz 2
#
# The last argument is the number of cells. An archive holds the backup, the store
# of contents, and what the old cluster said of every entry.
set -euo pipefail
commit=$1 archive=$(realpath "$2") cells=$3
here=$(dirname "$(realpath "$0")")
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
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
until bin/ledgerline stat / >/dev/null 2>&1 && { [ ! -e blob/assign.go ] || bin/ledgerline store >/dev/null 2>&1; }; do
	sleep 1
done
mkdir -p old/contents
bin/fill "$LEDGERLINE_CONFIG" "$work/old/contents" >old/entries.json
bin/ledgerline export old/backup.llb
bin/ledgerline fsck old/backup.llb
bin/ledgerline status | grep -i rules || true
find old/contents -type d -empty -delete
tar -czf "$archive" --owner=0 --group=0 -C old backup.llb entries.json contents
