# Waiting for the slowest executor

**The problem.** A full cell overtook healthy holders, and [patches](starvation.md) had not stopped it. With four variants of unequal speed, even a fill did.
We had the leader print its numbers ten times a second, on three machines of four cores offered 160,000 operations a second, and on three of one core offered 30,000.

| What they showed | What was done |
|---|---|
| **A flood reached the log before the pace was known.** Each new leader ordered 100,000 of cost, which was 20 s of work, and nothing could take it back. | Heavy names' bundles wait at the leader. The seats get as much as they did in the last 0.7 s. What waits too long is refused, and has certainly had no effect. |
| **The room that was made was no room.** It never went below the rating, and counted that as 2.5 of cost a request, so a fill had 2.5 times its rating. The pace stayed at its first guess while room was made. | One *brake* replaces room, spells, rests and the rule for a surplus. The rating counts requests. |
| **A queue was held against the third seat alone.** The first two could take 5 s over it, and the third had 0.5 s more. A challenger skipped it. | A holder has as long again as those two took from the *commit*. A challenger has no allowance. |
| **Each challenger took a third of a machine,** and made the next holder late. | While the brake is engaged, a holder that still votes has 1 s more before it is challenged, and before it is overtaken. |
| **A starved standby spent 11 s on one checkpoint,** and left the pool for 45 more that held next to nothing. | While the brake waits for a store, checkpoints are 2 s apart. |
| **One variant could not do the rating,** and the others could. | It runs a *race* against the variant in reserve. |

## The rules

The brake **engages** when the offers run 0.7 s ahead of the rating, when the two fastest seats are busy and *fall short* of it, or when the leader's own ticks are 1.8 times as long as they should be. It lets go 2 s after it last held anything back, and at once rather than refuse a load within the rating.

While it is engaged, an executor **trails** if it has in hand 0.15 s more work than the two fastest need, has owed anything for 0.2 s, or has a store that is over six checkpoints behind. Challengers and standbys count.
Heavy names then wait, so the cell goes at the pace of its slowest. That is within 10% of that pace in `TestAFullCellGoesAtThePaceOfItsSlowestSeat`.

To the leader an honest seat that is slow looks just like a liar that dawdles. So whatever protects the one is the other's throttle, and has to be bounded:

| The cell | Its floor, under which nobody can hold it for long |
|---|---|
| is offered no more than its rating, and two seats can do that | The brake is not engaged. |
| is offered more | 97% of the rating. |
| has two seats that fall short of the rating | A quarter of their pace. After 1 s, 2 s and so on up to every 10 s, the brake is off for 0.2 s, to see whether they still do. |
| has a starved leader | 1,100 of cost a second. |

Heavy names can be held to a quarter of the floor on a **loan** of 10 s, which only work above the floor and 3% of the time pay back. Light names go first, and lend nothing unless the cell falls short, and renewals are never braked.

A holder whose debts have averaged 80 ms under the brake runs a **race**. A standby of the variant in reserve executes beside it for 7 to 20 s, and takes the seat if its own debts were under half as old.
That is an order, like a move to a safer machine: three seats vote throughout, and nobody is ejected. So a full cell seats its three fastest variants, and is soon rid of a liar that trails.
The rest between races doubles up to 320 s.

## What failed

- **Refusing while a seat trailed, and admitting all when it did not.** The slowest was 0.2 s behind when the gate shut, and 0.5 to 1.1 s soon after. The bound is now a window on its work in hand.
- **Taking back only what the cell had done above its rating.** A seat that could do 85% of the rating used that up in a minute, and was overtaken.
- **Letting light names pass the brake.** One name at three gateways is always light at one of them, so 5,400 requests a second went on to a seat that could do 3,000.
- **Staying engaged for as long as anything was held.** A liar that began within 2 s of a fill's end kept the brake on, and 12,495 requests within the rating were refused. `TestALyingVariantIsOvertaken` found it.
- **Believing the second-fastest seat while another was hung.** That one was then the liar, whose lag of 0.4 s passed for a shortfall, and replies stopped for 2 s. No shortfall now begins while a seat is silent.
  The same test showed an older hole: of two stores that were heard, the liar's counted as the second-fastest, and could have all writes refused.
- **Taking a stall for a shortfall.** On one machine of 32 cores, three runs of three at exactly the rating refused 0.5 to 1.7 million requests, in spells of 10 s, with 12 cores idle. One sample of 0.2 s began a
  shortfall, and what the braked seats then did renewed it. Until the brake is engaged, a forecast now only keeps work at the leader. A queue must stand for 1 s, and a shortfall earns its length.
- **Taking ticks of 1.5 times their length for starvation.** Four cores reach that at 62% of their rating beside a challenger, and 3 ruses of 24 then caused refusals. It now only prolongs a shortfall.
- **Renewals on top of a starved cell's floor.** Together they were more than one seat could do, so they now use it up.
- **Races in a starved cell.** The challenger shared the holder's core, and so won by making it late.
- **A race tied up the variant in reserve**, so a liar in another seat was succeeded by its own copy. The model check found that. A race now ends when any seat is in trouble.
- **A grace of 1.5 s.** The model check found a lurching liar that then lasted over 5 s.

## What was seen

These are all the ten-minute runs, in order, on virtual machines (AMD EPYC) with 100,000 files. The code changed after each failure.
In 100 s the old code had overtaken seven holders when overloaded and five when starved, and answered about 50,000 a second when overloaded. The variants have also become faster since.

| Run | Result |
|---|---|
| Three machines of four cores, offered 160,000 a second | 2 of 2 passed, at 82,000 and 71,000 a second, with no unknown outcome and gaps of 135 ms at most. Each had one exchange, by a race. |
| Three machines of one core, offered 30,000 | **Failed**, with 3 overtaken and a standby 18 checkpoints behind. **Failed**, with 4 overtaken, one of them in the fill. The third overtook nobody, and no store was over 6 behind. |
| `TestACellThatCannotKeepUpStaysWhole`, on one machine | Starved: **failed** for the standby's stall, and then passed twice. Twice the load, and unequal seats: 2 of 2 each. No outcome was unknown. |

The third starved run answered 3,200 a second, with a gap of 0.85 s, and 0.06% of its requests ended as unknown. **`judge` gave it no verdict**, since one machine had measured its clock 120 ms off, so its figures are from the leader's log and the load's record.
One clean run after two failures does not show that the row holds there.
On the last code all 24 ruses lost their seats within 3.3 s, three times each, with no refusal.

## What remains

- A holder is still overtaken if it cannot do a load *within* the rating that two others do with time to spare, or if it stalls for 2 s. To brake for it would be the liar's throttle.
  The same holds once the loan is spent, if no faster variant is in reserve. The rating must be one that three variants can do.
- The brake takes over a second to engage. A seat that has a tenth of the others' speed when a flood begins, or when the leader changes, can be late by then.
- In a full cell a liar takes a second longer to overtake: 3.1 s, or 3.8 s if it lurches. If the variant in reserve lies, *and* an honest holder fails, *and* the cell is full, three honest votes can take about 6 s.
- A standby that lies about its store can hold a full cell to its floor for as long as the overload lasts. So can a liar's holder, if the variant in reserve has a finding or there is none.
- **The judge grew.** Without comments and blank lines, judging, seating and duties went from 1,645 lines to 1,710, and admission from 293 to 455. Nothing in the judge served only the old rules, but for 11 lines.
