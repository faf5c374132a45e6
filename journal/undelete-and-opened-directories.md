# `undelete` and directories that were opened since

## The problem

[Y13a](bugs/Y13a-a-directory-that-was-opened-since.md): a file of mode 0644 that a directory had kept private came back after that was opened. [Rules 8](rules-8.md) give each directory the time of its last opening, and nothing of how it was before.

## The design

Contents may go into a directory if some *witness* shows that as many could reach them. A witness is a directory that they were in at a record's time, whose way has not been opened since, and which is no harder to reach.
It is the directory of the record, or that of the name itself if the file is known to have had the name then. Without one the file is for its owner alone.

The way of a record leads through the generations that it was in, and through live directories only from the first that was never removed. A directory that `undelete` makes is a new inode, and so is on no older record's way.
That is why a second or resumed run keeps its modes without any mark. The new directory is compared with the old by their modes, as it always was.

## What was weighed

All by argument, unless a figure is given.

| Option | Verdict |
|---|---|
| Judge by the live directories of the path. | Each run would count its own finishing `chmod` as an opening. |
| Refuse, and point to `--to`. | One `chmod g+w` on a project's top would end every `undelete` beneath it for a week. |
| Narrow only the top of a removed tree. | One `chmod` would give all modes back. But that directory's owner need not be the files', and may be one whom the old gate kept out. |
| Fail the run for a narrowed file. | The file is back, and a second run would have nothing to do. So it is a warning, which gives the former mode. |
| A flag that keeps the modes | Not needed. Behind a directory that admits only root or the owner nobody gains, so the modes stay there. Opening that later is the user's own act. |
| Judge each name of a file by itself. | Links share a mode, and the first name makes the copy. So the worst name decides, and an earlier run's wider copy is left alone and never linked to. |
| Narrow a live file, and give it its former contents. | A reader who has it open keeps her access. It comes back as a new file. |
| Trust a link that a user cannot find. | Its directory may have been opened. She is refused if the file was private. An administrator asks the cell for its places. |

## What the tests found

The seeded test used to stop checking privacy once a directory's mode had changed. It now goes on, and moves directories too. With 500 seeds:

- A directory of mode 1777 came back as 1700, which is the mode of an unfinished one (at least 4 seeds). Narrowing now drops the sticky bit.
- A name that was refused its former contents still counted as the worst, and narrowed the others (1 seed).
- Files came back to owners whom their directories had kept out. That is what "for its owner" means, so the test allows it after an opening.

## What is left

- Names and symlinks' targets showed in the opened directory, [until they were refused](bugs/OPS14-undelete-showed-private-names.md). The names of removed directories show in a user's `trash`: she needs them to reach her own files.
- An opening in the same round as a removal counts as later.
- A file that is removed from a directory which `undelete`, `put` or `cp -a` is still filling counts as private, since it was.
- The warning follows the write, so a run that is killed between them narrows those files in silence.
