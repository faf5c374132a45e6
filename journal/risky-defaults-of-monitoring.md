# Two risky defaults of monitoring

A review of the defaults named both. The options were weighed by reading, and none was measured.

## Every local user read the console and the metrics

The console of `up` shows an administrator's status: folders, process numbers and evidence. Any user of the machine could read it.

| Option | Verdict |
|---|---|
| A token in the address that `up` prints | It breaks bookmarks and scripts that know the port, and the token lands in logs that others may read. |
| Strangers get what a user's certificate would | It still tells somebody with no certificate when the cell is one fault from stopping, and why. |
| Ask the kernel who owns the other end of the connection, as profiles already do | **Chosen.** Root, the console's own user and whoever started it with `sudo` notice nothing. Anybody else runs `ledgerline console` with her own certificate. The answer is kept for each connection, since the list of sockets is long on a gateway's machine. |

**The metrics stay open to local users.** Prometheus runs as a user of its own, which we cannot know: a package's account, a container's, or the operator's login.
Admitting only system accounts would be a guess, and a token would stop every scraper that follows the manual at the moment of an upgrade, when alerts matter most.
What they give away is counts and times, with no name of a file, folder or client, and only on loopback. A cell that silently loses its alerts is less safe than that.

## An upgrade without `switch-rules`

A cell whose programs are new keeps the old rules' bugs until it is switched. `status` said so at the end of its line of versions, and the console not at all.

| Option | Verdict |
|---|---|
| Switch by itself, at once or after some days | The switch cannot be undone, and ends the way back to the last release. No timer knows that the operator has a backup and is content. |
| An alarm, and so `DEGRADED` | The upgrade itself waits for "healthy" between wardens, before the switch. A week of trial would also hide every real fault behind the same word. |
| A notice under the verdict | **Chosen.** It is in `status`, its JSON and the console, also on the other cells' pages. The alert `UpgradeUnfinished` fires after a day. |

So the default is unchanged, since the only other one destroys the way back. It can no longer be overlooked.
