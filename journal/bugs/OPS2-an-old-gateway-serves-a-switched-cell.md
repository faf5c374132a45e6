# OPS2: an old gateway serves a switched cell

**Found by** independent testing of the operator's tools on 1270936f.

**How it showed.** A machine came back with the last release's programs. Its gateway served, and answered `INVALID` to the new flags. Clients took that for the old rules, and `undelete` opened private files to everybody.

**Cause.** A gateway has no folder that would tell it the rules, and checked a view only for rules that were too old. Clients read any `INVALID` as "older rules".

**Fix.**
- A gateway ends when a view names rules that it lacks. Released ones do not, so the leader knows them by their link protocol, sends them no view, orders nothing of theirs, and raises an alarm (`monitor/oldgateways.go`). Without views they send their clients away.
- Such a gateway still answers `INVALID` by itself. So after that answer to a newer request, the client asks the gateway for the rules (`client/rules.go`). Only if it hears the leader, and names older rules, is the error `client.ErrOlderRules`. Every fallback tests for that. If it hears no leader, the request counts as refused, and goes elsewhere.

**Cost.** One short connection and one `Status` for each link on which a newer request gets `INVALID`.

**Tests.** `monitor.TestAGatewayThatLacksTheRulesIsToldNothingAndOrdersNothing`, `client.TestInvalidIsNotTakenForOlderRules` and `client.TestARequestThatMeetsTheSwitchIsSentAgain`.
