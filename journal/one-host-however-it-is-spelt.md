# One host or site, however it is spelt

## The problem

By reading, `deploy` compared hosts and sites as typed. `East` and `east` were two sites, so it could put a majority of the monitors in one, and warn of nothing. A host that was respelt counted as a new one, which gave its nodes new keys, and under a default name made it a new machine.

## The options

| Option | Against |
|---|---|
| Compare by a key wherever hosts or sites meet | About fifteen places, the monitors' seating among them, and the next one would be forgotten. |
| Rewrite every spelling | The hosts of a deployed cluster would all change at once, which `deploy` rightly refuses. |
| Settle the spellings as the file is read, against the deployed layout | The reader needs the layout. |

The last was built. A deployed machine keeps its name and its spelling, unless that cannot be dialled, since the edit is then its correction. Two that are deployed on one host get a warning, because a refusal would also end `--watch`.
Sites that were deployed under two spellings become one at the next `deploy`, which may then move nodes to make up for it.

Hosts go through IDNA and `netip`. `010.0.0.1` is octal to some programs and decimal to others, so it is refused. No resolver is asked: the administrator's may not know the names, or give other answers than the machines'.
For sites, to take two for one costs only a warning too many, so what parts their words is ignored. So is whether anything does: the first key kept `dc1` and `DC-1` apart. Accents do count, since they tell letters apart in many alphabets.

Of 29 variants of a cluster file, as editors and people save it, none was misread. Seven were refused with the line or the machine.
