# P12 and K9: with one monitor away, one stopped clock stopped all time

## How it showed

One follower was down, and the other's clock stood still, or ran at a hundredth of its speed. The cell served, no lease or session ended, and writes were dated ever further in the past.

## Cause

Of two clocks, lease time follows the lesser, so that neither can end a lease early. Wall time runs on at the pace of lease time.

## Fix

This is only a part. A clock that reads the same for 200 round trips, each begun after the last had ended, has stopped, whatever the leader's clock does: messages take time.
It then has no say, and the other counts alone. That ends no lease early, since the one bad clock is known. An alarm is raised while just two clocks answer and are over 5 s apart.

## Cost

The second or so that this takes is lost to lease time. No format changes.

## Why a clock that crawls cannot be mended

Take two cells with one monitor away. In the first, clock A is right and B runs at a hundredth of its speed. In the second, B is right, and A runs a hundred times too fast, on a network that is a hundred times quicker by true time.
Every reading and every message is the same in both. A lease of 1 s must end within a few seconds of A in the first, and must not end before 100 s of A in the second.
So "no lease ends early, whatever one clock does" and "leases expire, whatever one clock does" cannot both hold with two clocks. The cell keeps the first, since an early end gives two holders.

We looked for a third source. A machine's timers, ticks and time of day all come from its one oscillator, so comparing a clock with them would find only the lab's way of slowing it.
Gateways share the monitors' machines, and an executor may lie. A least time for a round trip separates only speeds that are absurd, which is what the fix uses.

## Test

`TestOneStoppedClockOfTwoStopsNoTime`, `clock.TestTimeKeepsPaceBesideAStoppedClockWithAMonitorDown`, `clock.TestAClockThatAnswersManyProbesAtOnceHasNotStopped` and `monitor.TestTheOnlyTwoClocksRaiseAnAlarmIfTheyDisagree`.
`TestOneCrawlingClockOfTwoStopsNoTime` is expected to fail.

## Attacked

By reading, a good clock cannot be taken for stopped: each of the 200 readings answers a probe that was sent after the last had come, and a monitor reads its clock afresh for each.
A stopped clock that moves again counts again at once. Two bad clocks, one stopped and one racing, now end leases early while the third monitor is away, where they only stopped time. That is beyond the promise.

The first reproduction still fails, since its clock runs at a hundredth of its speed. The fix helps only a clock that stands exactly still.

Writes beside a crawling clock are [now refused](../time-in-doubt.md) once they would be dated a minute late. Leases still end late.
