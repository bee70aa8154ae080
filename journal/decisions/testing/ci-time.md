# CI time

**Subject:** What made a run from a fresh clone slow

**Status:** Current

`.ci/run` took 18 minutes from a fresh clone on 32 cores, against a goal of 15. The figures below come from a machine that other work kept at a
load of 50 to 270, so they compare options and do not predict an idle run.

| Cause | Evidence | Change |
|---|---|---|
| `cargo test` runs the 69 test binaries one after another, and many hold one or two cluster tests that mostly wait for ticks | In one nextest run, the binaries' longest tests add up to 436 s. The run took 95 s, with 16 tests at a time | nextest, with a test per two cores. Documentation tests then need their own step, which rebuilds nothing and took 9 s |
| The check without `Cargo.lock` shares no artifact with the other builds, but waited for them | It took 373 s beside clippy's 406 s | It runs concurrently, in its own target directory |
| Incremental compilation writes state that a fresh clone never reads | `rubicon-consensus` and its tests: 138 and 137 s of CPU time with it, and 116 s twice without, alternated | Off if `CI` is set |

`cargo doc` checks much of the dependency tree a second time, because without the development dependencies `tokio`, `rustix` and `getrandom` have
other features. Adding `--examples` should unify them. We kept the cost: this is the only step that compiles every library without those features, so it notices one that relies on them.

The Python checks still run one after the other. Each starts clusters, and two at once would compete on a 2-core machine.

The one run with these changes took 101 minutes of CPU time up to the end of the Rust tests. Its wall time, 25 minutes, reflects the load.
The first change alone saves about 340 s, which should bring an idle run to about 12 minutes. The explorer's newer browser tests add up to 2 more where Chromium is installed. An idle run has not been measured.

## With version 5

Each figure is one run on 32 cores. Other work kept the load between 10 and 50.

| Step | Seconds |
|---|---|
| From an edited constant in `rubicon-shard` to the result of that crate's 129 tests | 13 |
| `--profile fast`: 1,496 tests, 32 at a time, after the build | 69 |
| The command line's 155 tests in their one executable, with `cargo test` | 89 |
| `.ci/run` with built dependencies: clippy, documentation, the tests' build | 43, 31, 140 |
| Its 1,651 tests, 16 at a time | 282 |
| Its checks of the Python SDK, the TypeScript SDK and `checks/` | 182, 51, 85 |

The time from an edit to a result was not measured before the command line's 26 test executables were merged.
