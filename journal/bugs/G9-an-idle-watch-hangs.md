# G9: an idle `watch` hung on a dead connection

## Who found it

Independent testing of the client and the commands on 5b613b91.

## How it showed

Behind a firewall that forgets quiet connections, it neither printed a change nor failed.

## Cause

It waited without limit on a stream whose connection nothing checked.

## Fix

It reads the feed itself if the stream has not begun within 2 s, and otherwise after 15 s.

## Cost

A read and a new stream every 15 s for each idle watcher of the Go client.

## Test

`client.TestAnIdleWatcherDoesNotRelyOnASilentStream`.

## Attacked

The change was read, and its script passed with and without the trigger.
