# known-5: misleading states in the explorer

**Found by** a model that used the explorer in a browser, with the indexer paused.

| Symptom | Cause | Fix |
|---|---|---|
| An open page turned `settled` into `unknown` | Each update replaced the result, even one without evidence | The page keeps the result, in grey |
| Five tabs showed "No data from the gateway" | By the source: history requests of 10 s took the browser's six connections | Hidden tabs do not poll, and no history is requested while no indexer is reachable |
| A refused payment did not say so | The gateway forgot the refusal | An HTTP status has `last_refusal` |
| A partly bounced batch looked wholly bounced | The headline was the bare status | It says "partly bounced", with the counts |
| U+200D, U+2062, U+3164 and tag characters were not escaped | A hand-written list | Unicode's format and default-ignorable classes |

**Cost.** Composed emoji in a reference show their joiners as escapes.

**Tests.** `clients/python/tests/test_explorer.py` covers each row. For the second, it checks only that a hidden tab sends no request; we did not repeat the run with five tabs.
