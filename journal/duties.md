# Replies and timer reports as cumulative debts

**The problem.** A gateway could not prove that a seat had left it without a reply, so it sent a *probe*, which the seat had to
answer through the monitor. Probes were marked, and a liar that answered only those kept its seat. Timer reports were owed one by
one, and were forgiven whenever a link broke. Each excuse was needed by an honest executor, and each was a place for a liar to hide.

These are single runs on real processes, on a busy shared machine, under the first judge. Every copy of one variant lies.

| The liar | From the fault to three honest votes, before | After |
|---|---|---|
| answers only through the leader | still seated after 12 s | 4.4 s, before only direct replies paid |
| withholds timer reports, and breaks its links each second | still seated after 12 s | 2.2 s |
| withholds replies, and breaks its links every 300 ms | 5.3 s | 2.4 s |
| withholds half its replies; those of one gateway | 4.4 s; 4.2 s | 2.4 s; 2.4 s |
| lags by 45 ms, and withholds replies | 4.2 s | 2.7 s |

## Replies

Once two variants agree on a reply, every other holder and challenger owes it. Every 50 ms, and only while something is owed, the
gateway sends the leader a *receipt* with two rounds for each debtor: the last that it has paid through, and the last that is due.
A receipt stands for 250 ms, so a gateway that stops makes nobody late. A reply that never comes lapses after 1.5 s.

The hard part is the honest executor whose link lost its replies, or is cut without either end knowing yet.

| Option | |
|---|---|
| Forgive what a link may have lost | The old rule. A liar breaks its own link. |
| Let the debt lapse after 1 s, and relay later bundles | Each accident then costs half of what loses a seat, so two in ten seconds cost it. A liar whose votes are 0.49 s late never becomes late for its replies. |
| The executor relays whatever has no receipt after 250 ms | When a gateway pauses, every seat floods the leader. |
| **The leader asks for them again** | Chosen. An executor keeps its signed messages for 1 s, up to 32 MiB. The leader asks once, when two receipts show no progress on rounds that the executor has voted on, and relays the answer. |

So a slow or paused gateway causes no copies, and an honest debt is paid in about 0.2 s, even in a cell that is otherwise idle.

That gave a liar a new trick, which is to wait until it is asked. At first relayed copies paid unless the executor's own link had been up and silent
for 2 s, so that a gateway's bad link ejected nobody. A liar that kept its link down, or used it once in 2 s, then kept its seat. Now a reply that two
variants delivered directly is paid only directly. The executor sends what it is asked for both ways, and again when the link returns, so a brief break costs nothing.
An honest holder that stays cut off from one gateway is overtaken, with its data, if a challenger does better. A gateway that was itself short of links
takes relayed copies for 4 s more from any executor that it has not heard since, because after a partition links mend seconds apart.

While a holder's replies come only through the leader and another seat stops, the gateway asks within 100 ms for every new reply to be relayed at once.

A true reply is released without a look at its signature. Ten times a second the gateway checks one from each executor, since a
holder that never signs could bear no witness against another. A ballot that fails that check, or dissents without proof, is a
debt that a later true one does not pay.

## Reads that are spared

A seat that is 40 ms behind is still spared reads, since that [was measured to matter](ordering-and-reads.md). Sparing only seats
that are already late would have been simpler, but a variant that is slow at reads would then become late. Three things changed.

- A read is spared only when its gateway has answered it. Votes do not show that, since a liar may vote and withhold the reply.
  Each submission says how far its gateway has answered, in one number.
- The leader tells the gateway which bundles it spared whom. If that word may be lost or held up, the gateway reports no debt.
- One round in sixteen is spared nobody, so a liar cannot escape all reads by lagging.

## Timer reports

The first design had each host confirm each decision, for the leader to compare with its log. That is 150,000 pairs a second, and
proves nothing, since a liar can echo a decision. So the host checks its own variant, and reports one number: the last round that it
has executed, short of any that decided a timer which then failed to fire. That finds dead timers.
The mark is not signed. It is only its sender's word about itself, on a link that proves the sender.

The host allows a timer 100 ms of polls that left nothing behind. Without that, a slow round which followed a decision would
have held up the poll, and put a healthy seat in debt.

**To believe the mark was a mistake.** A liar that sent no reports and raised its mark kept its seat for good, where the last release
ejected it. That it could echo decisions is no reason to let it send nothing. So the leader now samples one decision at random, about
every 50 ms, and believes a holder's mark only up to the first sample whose report is missing.

- A sample is owed only if both other holders voted on its round without listing it as void. One of them is honest, so nobody is framed.
- A report of a later sample pays for all earlier ones, and on a new link a host sends its last 2,000 reports again. No message changed.
- A missing report is owed until it is paid, unless it may be lost for good: with a leader, a change of seats or a full tally, or with a link when
  hundreds were decided at once. It is then owed for only 400 ms. One accident puts nobody behind, but a liar stays in debt while timers keep expiring.

At first nothing was sent again, and every report that a link might have lost had those 400 ms. In the simulator, where about one timer expires
in a second, a liar that also broke its link each second then kept its seat (`--ruses`, seed 98).

The samples stand beside the mark. Alone they would miss a challenger's dead timers, and could not tell when a slow host has had its
chance to poll. They cost a copy of each report in its host, and a comparison for each report and open sample. That was not measured.
Nor was a cliff of several hundred thousand equal deadlines, which a variant that fires them in another order may owe for as long as it takes to report them.

## Upgrades

No converter was needed. The new words are fields that the last release ignores, and the one new message goes only to a gateway that
has sent one of them. Votes still list their void decisions, because an old leader would otherwise find the other seats late. A cell of the last
release was upgraded, rolled back and upgraded again under a light load, with no refusal and no ejection.

## Not measured

The cost at the rated load. By reading, it is a map entry for each fired timer in each host, a second of replies kept in memory,
and a sixteenth of the reads for a seat that lags. An idle cell sends no more messages than before.
