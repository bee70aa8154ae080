# timing-2: a partial reboot stalls a quorum whose wall clocks are all right, and confirm-clock does not end it

**Found by** an independent model that tested the fixes. It is open, and has no test yet.

Caused by f86adf3; 0.5.0 resumes in 1.6 s, the control in 1.7 s. Breaks "nothing stops for good", and the remedy table in docs/clocks.md.

Chain time is over 1 s from the wall clocks (here 2 s: the clocks were corrected after the chain started; an offset of over 5 s is permanent by design).
One validator of four is down, and two others reboot. They propose the wall clock, and the third answers with its chain clock: `offsets_ms=[0, -1935, 0]`.
The log says to correct the wall clocks (they are right) or to run `confirm-clock` (no effect: a running validator ignores it). No block in 50 s.
By reading, only the slew of 1 ms/s ends it, and nothing does beyond 5 s. The journal's cost covers only "another has a wrong clock".

Suggested fix: let a confirmed validator count as a supporter (for example, a starting validator with `is_confirmed` accepts its wall clock once more than f samples support it; the running one then steps,
since its wall clock completes the quorum). At least make the log and the manual say: run confirm-clock AND restart the validators that still run.
